package kafkadoor

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// patience is how long a request waits for the cluster before it gets an error that clients retry.
	patience   = 5 * time.Second
	retryPause = 50 * time.Millisecond
	// maxErrands bounds the door's commands that await a primary's answer. One more is not sent.
	maxErrands = 8192
	// maxAtOnce bounds the goroutines of one step of a request.
	maxAtOnce = 64
)

// errand has start send a group's primary a command, and waits for the result that it passes to done.
// It returns zero if the group has no primary, or ctx ends.
func errand[T any](ctx context.Context, c *conn, group int, start func(now time.Duration, core *edge.Core, done func(T))) (result T) {
	g, err := c.enter(group)
	results := make(chan T, 1)
	now := g.Hub.Lock()
	// A revocation ends ctx with the hub locked, so a command has been checked against all that the edge has heard.
	ready := err == nil && ctx.Err() == nil && g.Hub.Core.Uplink.Ready(now) == nil && c.door.errands.Load() < maxErrands
	if ready {
		c.door.errands.Add(1)
		start(now, g.Hub.Core, func(result T) {
			c.door.errands.Add(-1)
			results <- result
		})
	}
	g.Hub.Unlock()
	if ready {
		select {
		case result = <-results:
		case <-ctx.Done():
		}
	}
	return result
}

// try sends a request once. Without an answer the result is wire.RetryLater, and the request may still run.
func (c *conn) try(ctx context.Context, group int, m *wire.KafkaRequest) *wire.KafkaAnswer {
	cmd := wire.Command{Kind: wire.KindKafka, Key: wire.KeyOf(c.identity.Name), Name: []byte(c.identity.Name)}
	a := errand(ctx, c, group, func(now time.Duration, core *edge.Core, done func(*wire.KafkaAnswer)) {
		sent := *m
		if sent.AwaitsParent = core.Uplink.Format().Has(rule.KafkaFollowsParent); !sent.AwaitsParent && sent.Op >= wire.KafkaNextHeir {
			done(nil)
			return
		}
		cmd.Heard, cmd.Body = core.Uplink.Heard(), sent.AppendBody(nil)
		core.Errand(now, &cmd, func(m wire.Message) {
			a, _ := m.(*wire.KafkaAnswer)
			done(a)
		})
	})
	return cmp.Or(a, &wire.KafkaAnswer{Result: wire.RetryLater})
}

// call repeats a request until it is decided, or ctx ends.
func (c *conn) call(ctx context.Context, group int, m *wire.KafkaRequest) *wire.KafkaAnswer {
	for {
		if a := c.try(ctx, group, m); a.Result != wire.RetryLater || !pause(ctx, retryPause) {
			return a
		}
	}
}

// head returns a commit number at or above every write that a group has acknowledged, or 0 if ctx ends first.
func (c *conn) head(ctx context.Context, group int) wire.Commit {
	for {
		a := errand(ctx, c, group, func(now time.Duration, core *edge.Core, done func(reads.Confirmation)) { core.Barrier(now, done) })
		if a.Commit != 0 || !pause(ctx, retryPause) {
			return a.Commit
		}
	}
}

// about returns a request that concerns all of the credential's consumer groups.
func (c *conn) about(s source, op wire.KafkaOp, items ...wire.KafkaItem) *wire.KafkaRequest {
	return &wire.KafkaRequest{Op: op, Shares: s.topic.Shares, Prefix: s.topic.Prefix, Items: items, Client: c.client}
}

func (p partition) self() partition { return p }

// bySource divides what concerns partitions by their sources, and orders each list by share.
func bySource[T interface{ self() partition }](all []T) (lists [][]T) {
	index := map[source]int{}
	for _, one := range slices.SortedFunc(slices.Values(all), func(a, b T) int { return cmp.Compare(a.self().share, b.self().share) }) {
		at, known := index[one.self().source]
		if !known {
			at, index[one.self().source], lists = len(lists), len(lists), append(lists, nil)
		}
		lists[at] = append(lists[at], one)
	}
	return lists
}

// each calls f for all elements side by side.
func each[T any](all []T, f func(T)) {
	if len(all) == 1 {
		f(all[0])
		return
	}
	var running errgroup.Group
	running.SetLimit(maxAtOnce)
	for _, one := range all {
		running.Go(func() error { f(one); return nil })
	}
	_ = running.Wait()
}
