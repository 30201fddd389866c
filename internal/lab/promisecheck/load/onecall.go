package load

import (
	"context"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

// A put is a write in one HTTPS call, with what its repeats must keep.
type put struct {
	history.Put
	nonce, finished string
	since           uint64
}

// runOneCall writes by PUT /v1/writes, and repeats its calls at once, after a
// lease, and after its next write.
func runOneCall(ctx context.Context, a *author) error {
	config, err := raw.LoadTLS(a.pem("gateway", a.name))
	if err != nil {
		return err
	}
	https := raw.NewHTTPS(config, a.log)
	defer https.Close()
	settle := func(p put) history.Put {
		for {
			got := https.Put(ctx, pick(a.random, a.cluster.HTTPS), p.nonce, p.finished, p.since, p.Put)
			if got.Answered != 0 && got.Result != "retry_later" || !rig.Sleep(ctx, 100*time.Millisecond) {
				return got
			}
		}
	}
	var seen, outdated uint64
	for seen == 0 && rig.Sleep(ctx, 100*time.Millisecond) {
		seen, _ = https.Since(ctx, pick(a.random, a.cluster.HTTPS)) // it is asked again
	}
	for last := (put{}); a.rest(ctx, 100*time.Millisecond); {
		p := put{history.Put{Credential: a.name, Write: a.write(0)}, a.nonce(), last.nonce, seen}
		if outdated != 0 && a.chance(5) {
			p.since = outdated
		}
		got := settle(p)
		seen = max(seen, got.Commit)
		if got.Result == "stale" && (got.Through == nil || *got.Through == 0) {
			continue
		}
		switch roll := a.random.IntN(100); {
		case roll < 20:
			settle(p)
		case roll < 24:
			a.outlast(ctx)
			settle(p)
		case roll < 34:
			other := p
			other.Write, other.Reused = a.write(0), true
			a.rest(ctx, 200*time.Millisecond)
			settle(other)
		case roll < 50 && last.nonce != "":
			settle(last)
		}
		last, outdated = p, p.since
	}
	return nil
}
