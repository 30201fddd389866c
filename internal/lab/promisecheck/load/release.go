package load

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
)

// The topics of a run, after its own prefix. No named position ever passes the rare ones.
const (
	allowedTopics = "ok/"
	ownTopics     = "ok/g"
	mqttTopics    = "ok/g-mqtt/"
	sharedTopics  = "ok/é &"
	rareTopics    = "ok/rare/"
)

// release has the cluster drop the run's log, which has been read all but for the rare
// topics. It rebuilds every replica, and then records what each still has, and what the sleeper gets.
func (r *run) release(ctx context.Context, reader *raw.HTTPS) error {
	credential, err := client.LoadCredential(r.pem("gateway", r.spare(0)))
	if err != nil {
		return err
	}
	filler, err := client.New(client.Config{Edges: r.cluster.Edges, Credential: credential})
	if err != nil {
		return err
	}
	defer filler.Kill()
	prefix, end := r.header.Prefix, r.newest.Load()
	if _, err := r.sleeper.call(ctx, http.MethodDelete); err != nil {
		return err
	}
	if err := r.deleteShares(ctx); err != nil {
		return err
	}
	payload := make([]byte, client.MaxPayload)
	limited, cancel := context.WithTimeout(ctx, r.Settle)
	defer cancel()
	for gone := false; !gone; {
		if limited.Err() != nil {
			return errors.New("a few unread records still hold it")
		}
		var last client.Result
		for range 16 {
			rand.Read(payload)
			if result, err := filler.Publish(limited, prefix+ownTopics+"-filler", payload); err == nil {
				last = result
			}
		}
		for i, read := range []string{ownTopics, sharedTopics} {
			target := fmt.Sprintf("%s-read-%d?prefix=%s", r.name, i, url.QueryEscape(prefix+read))
			// The next round makes up for one that fails.
			_, _ = reader.Position(limited, r.anHTTPS(), http.MethodPost, target)
			_, _ = reader.Position(limited, r.anHTTPS(), http.MethodPut, target+"&"+reader.Groups.At("commit", last.Commit))
		}
		reading, _ := reader.Read(limited, r.anHTTPS(), prefix, -1, history.Reading{Prefix: sharedTopics, After: end - min(end-1, 1000)})
		gone = reading.Truncated
	}
	err = r.Rebuild(ctx)
	for replica := range r.cluster.Replicas {
		for _, ask := range []history.Reading{{Prefix: rareTopics}, {Prefix: rareTopics, After: 1}, {Prefix: sharedTopics}, {Prefix: sharedTopics, After: 1}} {
			ask.Released, ask.Unread = true, ask.Prefix == rareTopics
			err = errors.Join(err, r.insist(ctx, func(ctx context.Context) error {
				reading, err := reader.Read(ctx, r.anHTTPS(), prefix, replica, ask)
				if err == nil {
					r.log.Add(history.Event{Reading: &reading})
				}
				return err
			}))
		}
	}
	return errors.Join(err, r.listenLate(ctx), r.sleeper.wake(ctx, end))
}
