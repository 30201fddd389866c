//go:build linux

package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	writeEvery = 20 * time.Millisecond
	// Each of so many sleeping gateways gets an urgent command in each urgentEvery.
	urgentGateways, urgentEvery = 40, 2 * time.Second
	urgent                      = groups // their series
)

// probes time one writer in each group, and urgent commands from their sending until they are heard. Their links add no delay.
type probes struct {
	cluster *local.Cluster
	stop    context.CancelFunc

	mu     sync.Mutex
	series [groups + 1][]*probe
}

// A probe that fails is never done.
type probe struct{ due, done time.Time }

func startProbes(ctx context.Context, c *local.Cluster) (*probes, error) {
	p := &probes{cluster: c}
	ctx, p.stop = context.WithCancel(ctx)
	for group := range groups {
		credential, err := p.issue(pki.Identity{Name: fmt.Sprint("probe@group-", group), Topics: []string{"probes/"}})
		if err != nil {
			return nil, err
		}
		writer, err := client.New(client.Config{Edges: c.Gateways(), Credential: credential})
		if err != nil {
			return nil, err
		}
		go p.repeat(ctx, group, 0, writeEvery, func(done func()) {
			_ = writer.PublishAsync(context.Background(), client.Write{Topic: "probes/x", Payload: []byte("x")}, func(_ client.Result, err error) {
				if err == nil {
					done()
				}
			})
		})
	}
	return p, p.startUrgent(ctx)
}

func (p *probes) startUrgent(ctx context.Context) error {
	credential, err := p.issue(pki.Identity{Name: "urgent@group-0", Topics: []string{"commands/"}})
	if err != nil {
		return err
	}
	commander, err := client.NewCommander(client.CommanderConfig{Edges: p.cluster.Gateways(), Credential: credential})
	if err != nil {
		return err
	}
	for i := range urgentGateways {
		name := fmt.Sprint("breaker-", i)
		prefix := "commands/" + name + "/"
		if credential, err = p.issue(pki.Identity{Name: name, Topics: []string{"probes/"}, Follow: []string{prefix}}); err != nil {
			return err
		}
		listener, err := client.NewConsumer(client.ConsumerConfig{Edges: p.cluster.Gateways(), Credential: credential, Prefix: prefix})
		if err != nil {
			return err
		}
		if _, err := listener.Next(ctx); err != nil {
			return err
		}
		// The first waits until the listener has left its TLS connection.
		go p.repeat(ctx, urgent, 2*urgentEvery+urgentEvery*time.Duration(i)/urgentGateways, urgentEvery, func(done func()) {
			_, err := commander.Send(context.Background(), client.Command{ID: client.NewCommandID(), Topic: "commands/{name}/open", Recipients: []string{name}})
			for heard := false; err == nil && !heard; {
				var batch client.Batch
				if batch, err = listener.Next(context.Background()); len(batch.Records) > 0 {
					heard = true
					done()
				}
			}
		})
	}
	return nil
}

func (p *probes) issue(identity pki.Identity) (*client.Credential, error) {
	identity.Role = pki.RoleGateway
	issued, err := p.cluster.Authority.Issue(identity)
	if err != nil {
		return nil, err
	}
	return client.ParseCredential(issued.PEM())
}

// repeat times each run of an action from when it was due.
func (p *probes) repeat(ctx context.Context, series int, first, every time.Duration, act func(done func())) {
	for due := time.Now().Add(first); ctx.Err() == nil; due = due.Add(every) {
		time.Sleep(time.Until(due))
		one := &probe{due: due}
		p.mu.Lock()
		p.series[series] = append(p.series[series], one)
		p.mu.Unlock()
		act(func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			one.done = time.Now()
		})
	}
}

// between returns the sorted times of the probes that were due in a span.
func (p *probes) between(series int, from, until time.Time) (took []time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, one := range p.series[series] {
		switch {
		case one.due.Before(from) || one.due.After(until):
		case one.done.IsZero():
			took = append(took, time.Since(one.due))
		default:
			took = append(took, one.done.Sub(one.due))
		}
	}
	slices.Sort(took)
	return took
}
