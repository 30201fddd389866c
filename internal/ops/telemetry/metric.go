package telemetry

import (
	"maps"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"corvale.example/harrowgate/internal/proto/pki"
)

// Prefix begins the name of every metric of ours.
const Prefix = "harrowgate_"

// A Metric is one reading.
type Metric struct {
	Name  string // without Prefix
	Help  string
	Value float64
	// Labels tell apart the readings that share a name.
	Labels map[string]string

	kind prometheus.ValueType
}

// Gauge is a reading that may rise or fall.
func Gauge[N ~int | ~int64 | ~uint32 | ~uint64 | ~float64](name, help string, value N) Metric {
	return Metric{Name: name, Help: help, Value: float64(value), kind: prometheus.GaugeValue}
}

// Counter is a reading that only rises. Its name ends in _total.
func Counter(name, help string, value uint64) Metric {
	return Metric{Name: name, Help: help, Value: float64(value), kind: prometheus.CounterValue}
}

// Flag is a gauge of 0 or 1.
func Flag(name, help string, on bool) Metric {
	if on {
		return Gauge(name, help, 1)
	}
	return Gauge(name, help, 0)
}

func newCollector(own *pki.Credential, severalGroups func() bool, read func() ([]Metric, error)) prometheus.Collector {
	info := prometheus.NewDesc(Prefix+"node_info", "The node's name, role and version.", nil,
		prometheus.Labels{"name": own.Name, "role": string(own.Role), "version": Version()})
	return unchecked(func(out chan<- prometheus.Metric) {
		metrics, err := read()
		if err != nil {
			metrics = nil
		}
		metrics = append(metrics,
			Flag("healthy", "Whether the node described itself in time.", err == nil),
			Counter("log_lines_dropped_total", "Lines that were not logged, because standard error did not take them.", droppedLines.Load()),
			Gauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.", own.Current().Expires.Unix()))
		for _, m := range metrics {
			if severalGroups() {
				labels := map[string]string{"group": strconv.Itoa(own.Group.Index)}
				maps.Copy(labels, m.Labels)
				m.Labels = labels
			}
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc(Prefix+m.Name, m.Help, nil, m.Labels), m.kind, m.Value)
		}
		out <- prometheus.MustNewConstMetric(info, prometheus.GaugeValue, 1)
	})
}

// unchecked is a collector that is not run until the first scrape.
type unchecked func(chan<- prometheus.Metric)

func (unchecked) Describe(chan<- *prometheus.Desc) {}

func (u unchecked) Collect(out chan<- prometheus.Metric) { u(out) }
