package load

import (
	"context"
	"fmt"
	"strings"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

// discarded is a prefix apart from the run's, since a discard takes the evidence that other rules need.
func (r *run) discarded() string { return r.name + "-discarded/" }

// discard writes to one prefix after another, discards it, and writes to it again. The command has too
// little patience for a fault, and is repeated, so that one which was abandoned may yet arrive.
func (r *run) discard(ctx, load context.Context) error {
	credential, err := client.LoadCredential(r.pem("discarded", r.gatewayName("discarded-", 0)))
	if err != nil {
		return err
	}
	gateway, err := client.New(client.Config{Edges: r.cluster.Edges, Credential: credential})
	if err != nil {
		return err
	}
	defer gateway.Kill()
	write := func(prefix, round string) (ids []string, err error) {
		ctx, cancel := context.WithTimeout(ctx, r.Settle)
		defer cancel()
		for i := 0; err == nil && i < 3; i++ {
			ids = append(ids, fmt.Sprint(round, i))
			_, err = gateway.Publish(ctx, fmt.Sprint(prefix, i%2), []byte(ids[i]))
		}
		return ids, err
	}
	const most = 500 // half of what the log may hold
	for i := 0; i < most && rig.Sleep(load, time.Second); i++ {
		d := history.Discard{Prefix: fmt.Sprint(r.discarded(), i, "/")}
		if d.Before, err = write(d.Prefix, "before "); err != nil {
			return err
		}
		if err := r.insistOnDiscard(ctx, d.Prefix); err != nil {
			return err
		}
		if d.After, err = write(d.Prefix, "after "); err != nil {
			return err
		}
		r.discards = append(r.discards, d)
	}
	return nil
}

// insistOnDiscard also ends if a repeat finds nothing left, since an earlier try has then done the work.
func (r *run) insistOnDiscard(ctx context.Context, prefix string) error {
	tries := 0
	return r.insist(ctx, func(ctx context.Context) error {
		tries++
		err := r.cluster.Command(ctx, nil, "topics", prefix, "--delete", "--discard", "--timeout", "500ms")
		if err != nil && tries > 1 && strings.Contains(err.Error(), "no topic begins with") {
			return nil
		}
		return err
	})
}

// readDiscards records what each replica has of those prefixes.
func (r *run) readDiscards(ctx context.Context, reader *raw.HTTPS) {
	for _, d := range r.discards {
		for replica := range r.cluster.Replicas {
			r.problem("reading "+d.Prefix, r.insist(ctx, func(ctx context.Context) error {
				reading, err := reader.Read(ctx, r.anHTTPS(), d.Prefix, replica, history.Reading{})
				if err == nil {
					d.Read = append(d.Read, r.log.IDs(reading.Records))
				}
				return err
			}))
		}
		r.log.Add(history.Event{Discard: &d})
	}
}
