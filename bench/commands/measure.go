//go:build linux

package main

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"corvale.example/harrowgate/internal/lab/local"
)

// A sample is what has been spent by some moment.
type sample struct {
	at                 time.Time
	edges, firstGroup  time.Duration // of processor time
	datagrams, dropped float64       // in this network namespace
}

func takeSample(c *local.Cluster) sample {
	s := sample{at: time.Now()}
	for i, u := range c.Usage() {
		if i < replicas {
			s.firstGroup += u.CPU
		} else if i >= len(c.Replicas) {
			s.edges += u.CPU
		}
	}
	if self, err := procfs.Self(); err == nil {
		if counts, err := self.Snmp(); err == nil {
			s.datagrams, s.dropped = *counts.Udp.OutDatagrams, *counts.Udp.RcvbufErrors
		}
	}
	return s
}

func describe(a, b sample, p *probes) string {
	text := fmt.Sprintf("in %.1f s the edges took %.1f s, group 0 %.1f s; %.0f datagrams, %.0f dropped", b.at.Sub(a.at).Seconds(),
		(b.edges - a.edges).Seconds(), (b.firstGroup - a.firstGroup).Seconds(), b.datagrams-a.datagrams, b.dropped-a.dropped)
	for series, name := range [...]string{"writes to group 0", "writes to group 1", "urgent commands"} {
		if took := p.between(series, a.at, b.at); len(took) > 0 {
			text += fmt.Sprintf("; %s: p50 %d ms, p99 %d, worst %d", name, took[len(took)/2].Milliseconds(), took[len(took)*99/100].Milliseconds(), took[len(took)-1].Milliseconds())
		}
	}
	return text
}

func saveProfile(metrics, file string) {
	time.Sleep(time.Second)
	response, err := http.Get("http://" + metrics + "/debug/pprof/profile?seconds=4")
	if err != nil {
		log.Print(err)
		return
	}
	defer func() { _ = response.Body.Close() }()
	if data, err := io.ReadAll(response.Body); err != nil || os.WriteFile(file, data, 0o600) != nil {
		log.Print("the profile was not saved")
	}
}
