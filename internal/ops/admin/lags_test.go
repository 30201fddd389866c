package admin

import (
	"fmt"
	"testing"
	"time"
	"unicode/utf8"

	"corvale.example/harrowgate/internal/replica/broker"
)

func TestTheSeriesOfLagsAreBoundedAndDistinct(t *testing.T) {
	var lags []broker.Lag
	for i := range 250 {
		lags = append(lags, broker.Lag{Name: string([]byte{byte(255 - i)}), Time: time.Duration(1000-i) * time.Second})
	}
	metrics, series := lagMetrics(lags), map[string]float64{}
	for _, m := range metrics {
		if id := fmt.Sprint(m.Name, m.Labels); utf8.ValidString(id) {
			series[id] = m.Value
		}
	}
	if others := series["consumer_lag_secondsmap[consumer:]"]; len(metrics) != 303 || len(series) != 303 || others != 900 {
		t.Errorf("%d readings make %d valid series, and the unnamed consumers lag by %v s", len(metrics), len(series), others)
	}
}
