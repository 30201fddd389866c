package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	pathGiveUp     = "/v1/backup/give-up"
	pathTryEntries = "/v1/backup/try-entries"
)

// A GiveUpBackend is a [BackupBackend] whose group can give up archived entries.
type GiveUpBackend interface {
	// GiveUp returns ErrNotPrimary on any replica but the primary. It takes an encoded archived.GiveUp.
	GiveUp(ctx context.Context, encoded []byte) error
	// TryEntries reads the first few of some archived entries from their store, as a reader would.
	TryEntries(ctx context.Context, first, last vsr.Op) (Tried, error)
}

// TryTime is how long a replica may wait for the store in one TryEntries, so that a silent store is not taken for a silent replica.
const TryTime = workTimeout * 3 / 4

// Tried is what a replica has found of the first few of some entries. With neither Readable nor Failure, they are lost.
type Tried struct {
	Next     vsr.Op `json:"next"`     // the first entry that it says nothing of
	Readable bool   `json:"readable"` // it has read that one
	Reached  bool   `json:"reached"`  // the store has handed it some object
	// Failure is why the store did not say whether it has them.
	Failure string `json:"failure,omitempty"`
	// Hidden is why no replica can read them, though their own objects may be intact: their index is lost, or the store denies them.
	Hidden string `json:"hidden,omitempty"`
}

func (s *server) routeGiveUps(mux *http.ServeMux) {
	backend, ok := s.backend.(GiveUpBackend)
	if !ok {
		return
	}
	mux.Handle("POST "+pathGiveUp, handle(s, func(ctx context.Context, c call[[]byte]) (struct{}, error) {
		return struct{}{}, backend.GiveUp(ctx, c.body)
	}))
	mux.Handle("POST "+pathTryEntries, handle(s, func(ctx context.Context, c call[[2]vsr.Op]) (Tried, error) {
		return backend.TryEntries(ctx, c.body[0], c.body[1])
	}))
}

// gonePatience is how long a store that is called gone may answer no replica before it is asked no more.
const gonePatience = 10 * time.Second

// A LossCheck asks a group's replicas about every block of the entries that are to be given up.
// Most must find each missing or damaged. Only a store that is called gone, and that no replica reaches at all, is spared that.
type LossCheck struct {
	client *Client
	silent []error // of each replica that has timed out, and is asked no more

	// These are of the store that is called gone.
	reached bool
	doubt   error // why some entries may be intact there
	silence time.Duration
}

// CheckLosses returns a new one.
func (c *Client) CheckLosses() *LossCheck {
	return &LossCheck{client: c, silent: make([]error, len(c.replicas.homes))}
}

// Confirm takes entries of one volume. Unless its store is called gone, the caller has itself looked there for their objects.
func (k *LossCheck) Confirm(ctx context.Context, first, last vsr.Op, calledGone bool) error {
	for first <= last && (!calledGone || k.reached || k.silence < gonePatience) {
		var absent, doubts []error
		began, next := time.Now(), last+1
		for index, a := range k.ask(ctx, first, last) {
			k.reached = k.reached || calledGone && a.Value.Reached
			switch {
			case a.Err != nil:
				absent = append(absent, fmt.Errorf("replica %d: %w", index, a.Err))
			case a.Value.Readable:
				return fmt.Errorf("replica %d can read entry %d, so it does not see the store as this machine does", index, a.Value.Next)
			case a.Value.Failure != "" || calledGone && a.Value.Hidden != "":
				doubts = append(doubts, fmt.Errorf("replica %d: %s", index, cmp.Or(a.Value.Failure, a.Value.Hidden)))
			default:
				next = min(next, a.Value.Next)
			}
		}
		if minority := len(k.silent) / 2; len(absent)+len(doubts) > minority {
			unconfirmed := fmt.Errorf("most replicas have not confirmed the loss of entry %d:\n%w", first, errors.Join(append(doubts, absent...)...))
			if !calledGone || len(absent) > minority {
				return unconfirmed
			}
			k.doubt, k.silence = cmp.Or(k.doubt, unconfirmed), k.silence+time.Since(began)
		}
		if k.reached && k.doubt != nil {
			return fmt.Errorf("the store of --gone is not gone, so mend it, or give it as --from. It answers, and %w", k.doubt)
		}
		first = max(next, first+1)
	}
	return nil
}

func (k *LossCheck) ask(ctx context.Context, first, last vsr.Op) []Answer[Tried] {
	answers := make([]Answer[Tried], len(k.silent))
	var asking sync.WaitGroup
	for i := range answers {
		if a := &answers[i]; k.silent[i] != nil {
			a.Err = k.silent[i]
		} else {
			asking.Go(func() {
				began := time.Now()
				if a.Value, a.Err = ask[Tried](ctx, k.client.replicas, i, workTimeout, pathTryEntries, [2]vsr.Op{first, last}); time.Since(began) >= workTimeout {
					k.silent[i] = a.Err
				}
			})
		}
	}
	asking.Wait()
	return answers
}

// GiveUp commits one. It may be repeated.
func (c *Client) GiveUp(ctx context.Context, g *archived.GiveUp) error {
	_, err := askPrimary[struct{}](ctx, c, pathGiveUp, g.Append(nil))
	return err
}
