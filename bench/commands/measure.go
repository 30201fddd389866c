//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

const probeEvery = 20 * time.Millisecond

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
	for group := range groups {
		if took := p.between(group, a.at, b.at); len(took) > 0 {
			text += fmt.Sprintf("; writes to group %d: p50 %d ms, p99 %d ms", group, took[len(took)/2].Milliseconds(), took[len(took)*99/100].Milliseconds())
		}
	}
	return text
}

// probes are one gateway for each group.
type probes struct {
	stop context.CancelFunc

	mu     sync.Mutex
	writes [groups][]*write
}

type write struct{ due, done time.Time }

func startProbes(ctx context.Context, c *local.Cluster) (*probes, error) {
	p := new(probes)
	ctx, p.stop = context.WithCancel(ctx)
	for group := range groups {
		issued, err := c.Authority.Issue(pki.Identity{Name: fmt.Sprint("probe@group-", group), Role: pki.RoleGateway, Topics: []string{"probes/"}})
		if err != nil {
			return nil, err
		}
		credential, err := client.ParseCredential(issued.PEM())
		if err != nil {
			return nil, err
		}
		writer, err := client.New(client.Config{Edges: c.Gateways(), Credential: credential})
		if err != nil {
			return nil, err
		}
		go p.run(ctx, group, writer)
	}
	return p, nil
}

func (p *probes) run(ctx context.Context, group int, writer *client.Client) {
	for due := time.Now(); ctx.Err() == nil; due = due.Add(probeEvery) {
		time.Sleep(time.Until(due))
		w := &write{due: due}
		p.mu.Lock()
		p.writes[group] = append(p.writes[group], w)
		p.mu.Unlock()
		// One that fails counts as unanswered.
		_ = writer.PublishAsync(context.Background(), client.Write{Topic: "probes/x", Payload: []byte("x")}, func(_ client.Result, err error) {
			p.mu.Lock()
			defer p.mu.Unlock()
			if err == nil {
				w.done = time.Now()
			}
		})
	}
}

// between returns the sorted times of the writes that were due in a span.
func (p *probes) between(group int, from, until time.Time) (took []time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range p.writes[group] {
		switch {
		case w.due.Before(from) || w.due.After(until):
		case w.done.IsZero():
			took = append(took, time.Since(w.due))
		default:
			took = append(took, w.done.Sub(w.due))
		}
	}
	slices.Sort(took)
	return took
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
