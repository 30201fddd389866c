// Package commanding sends, watches and cancels fleet commands by way of any function that
// has a request answered. The Go client and an edge's HTTPS interface both use it.
package commanding

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An Asker has a request answered by the first group. It repeats one that is answered with RetryLater, or fails.
type Asker func(context.Context, *wire.FleetRequest) (*wire.FleetAnswer, error)

// A RefusalError is an answer other than OK.
type RefusalError struct {
	Result wire.Result
	Reason string
}

func (r *RefusalError) Error() string { return r.Reason }

func (ask Asker) call(ctx context.Context, m *wire.FleetRequest) (*wire.FleetAnswer, error) {
	if err := wire.CheckCommandID(m.ID); err != nil {
		return nil, err
	}
	a, err := ask(ctx, m)
	if err == nil && a.Result != wire.OK {
		err = &RefusalError{a.Result, fmt.Sprintf("command %s: %s", m.ID, a.Data)}
	}
	return a, err
}

// SentBy returns an Asker whose ids mean only one credential's commands. It is not for Send.
func (ask Asker) SentBy(sender string) Asker {
	return func(ctx context.Context, m *wire.FleetRequest) (*wire.FleetAnswer, error) {
		if err := pki.CheckName(sender); err != nil {
			return nil, fmt.Errorf("the sender: %w", err)
		}
		m.SentBy = []byte(sender)
		return ask(ctx, m)
	}
}

// A Status counts a command's recipients by their fates.
type Status struct {
	ID         string `json:"id"`
	Recipients int    `json:"recipients"` // the sum of the six fates
	// Pending recipients have yet to confirm the command, which has not ended.
	Pending int `json:"pending"`
	// Delivered ones were given the payload, and their named positions have passed it.
	Delivered int `json:"delivered"`
	// Expired and Cancelled ones were never given the payload, and never will be.
	Expired   int `json:"expired"`
	Cancelled int `json:"cancelled"`
	// MayHaveHad ones may have been given it, and the cluster has no proof of that.
	MayHaveHad int `json:"may_have_had"`
	// Missed ones have not been given the payload of a live command, and are revoked or have skipped the record, or the record is gone.
	Missed int `json:"missed"`
	// Unsent is how many of all these the sender has not stored. The cluster does not know their names.
	Unsent int `json:"unsent"`
	// State is "live" until it is "cancelled" or "expired".
	State string `json:"state"`
	// ExpiresInMillis is the life that a live command has left, or 0 if it has no expiry.
	ExpiresInMillis uint64 `json:"expires_in_ms,omitempty"`
	// Sender is the name of the credential that has sent the command. A send leaves it empty.
	Sender string `json:"sender,omitempty"`
	// Unknown is set only by a send, if it has met recipients for which the cluster knows no gateway that may read the command.
	Unknown *wire.UnknownRecipients `json:"unknown,omitempty"`
}

func statusOf(id string, a *wire.FleetAnswer) Status {
	s := Status{
		ID: id, Recipients: int(a.Total), Unsent: int(a.Total - a.Stored), State: "live",
		Pending: int(a.Counts[wire.FatePending]), Delivered: int(a.Counts[wire.FateDelivered]), Expired: int(a.Counts[wire.FateExpired]),
		Cancelled: int(a.Counts[wire.FateCancelled]), MayHaveHad: int(a.Counts[wire.FateMayHaveHad]), Missed: int(a.Counts[wire.FateMissed]),
	}
	switch {
	case a.Cancelled:
		s.State = "cancelled"
	case a.Expired:
		s.State = "expired"
	case a.Expiry != 0:
		s.ExpiresInMillis = a.Expiry - a.Clock
	}
	return s
}

// The age of a reading of the clock is lost from a command's life. So one that took longer than slowReading is made once more.
const slowReading = 250 * time.Millisecond

// Send stores the parts that the cluster lacks, so many at a time. Expiry is given a reading of the cluster's
// expiry clock, and returns the command's expiry or 0. A command that the cluster knows keeps the one that it has.
func (ask Asker) Send(ctx context.Context, p *Plan, window int, expiry func(clock uint64) uint64) (Status, error) {
	var mu sync.Mutex
	var unknown wire.UnknownRecipients
	noting := Asker(func(ctx context.Context, m *wire.FleetRequest) (*wire.FleetAnswer, error) {
		a, err := ask(ctx, m)
		if err == nil && m.Op == wire.FleetSend && a.Result == wire.OK {
			mu.Lock()
			defer mu.Unlock()
			unknown.AddData(a.Data)
		}
		return a, err
	})
	status, err := noting.sendParts(ctx, p, window, expiry)
	if status.Sender = ""; err == nil && unknown.Count > 0 {
		status.Unknown = &unknown
	}
	return status, err
}

// readClock reads the cluster's expiry clock, which comes with the status of any id.
// The rest of that answer may be about another sender's command.
func (ask Asker) readClock(ctx context.Context, id []byte) (uint64, error) {
	a, err := ask.call(ctx, &wire.FleetRequest{Op: wire.FleetStatus, ID: id})
	if err != nil && (a == nil || a.Clock == 0 && a.Result != wire.NotFound) {
		return 0, err
	}
	return a.Clock, nil
}

func (ask Asker) sendParts(ctx context.Context, p *Plan, window int, expiry func(clock uint64) uint64) (Status, error) {
	began := time.Now()
	clock, err := ask.readClock(ctx, p.ID)
	if err == nil && time.Since(began) > slowReading {
		clock, err = ask.readClock(ctx, p.ID)
	}
	if err != nil {
		return Status{}, err
	}
	send := func(ctx context.Context, part wire.FleetPart, expiry uint64) (*wire.FleetAnswer, error) {
		part.Expiry = expiry
		return ask.call(ctx, &wire.FleetRequest{Op: wire.FleetSend, ID: p.ID, Part: part})
	}
	first, err := send(ctx, p.Parts[0], expiry(clock))
	if err != nil {
		return Status{}, err
	}
	if first.Stored == first.Total {
		return statusOf(string(p.ID), first), nil
	}
	rest, sending := errgroup.WithContext(ctx)
	rest.SetLimit(window)
	for i := 1; i < len(p.Parts) && sending.Err() == nil; i++ {
		rest.Go(func() error {
			_, err := send(sending, p.Parts[i], first.Expiry)
			return err
		})
	}
	if err := rest.Wait(); err != nil {
		return Status{}, err
	}
	if err := ctx.Err(); err != nil {
		return Status{}, err
	}
	return ask.Status(ctx, string(p.ID))
}

// Status describes a command.
func (ask Asker) Status(ctx context.Context, id string) (Status, error) {
	return ask.operate(ctx, &wire.FleetRequest{Op: wire.FleetStatus, ID: []byte(id)})
}

// Cancel ends a command. From then on only the recipients that are in Reached can have had it.
func (ask Asker) Cancel(ctx context.Context, id string) (Status, error) {
	return ask.operate(ctx, &wire.FleetRequest{Op: wire.FleetCancel, ID: []byte(id)})
}

// CancelFailed is Cancel after a Send that has failed. It spares another sender's command that only has the same id.
func (ask Asker) CancelFailed(ctx context.Context, id string, digest [16]byte) (Status, error) {
	return ask.operate(ctx, &wire.FleetRequest{Op: wire.FleetCancel, ID: []byte(id), Page: wire.MarkOf(digest)})
}

// Reached is the fates of the recipients that had a command, or may have. Once it has ended, no recipient enters or leaves them.
const Reached wire.Fates = 1<<wire.FateDelivered | 1<<wire.FateMayHaveHad

func (ask Asker) operate(ctx context.Context, m *wire.FleetRequest) (Status, error) {
	a, err := ask.call(ctx, m)
	if err != nil {
		return Status{}, err
	}
	status := statusOf(string(m.ID), a)
	status.Sender = string(a.Data)
	return status, nil
}

// List returns the names of the stored recipients that have some fates, under the name of each of those fates.
// Each recipient is looked at once, but not all at the same moment.
func (ask Asker) List(ctx context.Context, id string, fates wire.Fates) (map[string][]string, error) {
	var names [wire.FateCount][]string
	for page, more := uint32(0), true; more; more = page != 0 {
		a, err := ask.call(ctx, &wire.FleetRequest{Op: wire.FleetStatus, ID: []byte(id), List: fates, Page: page})
		if err != nil {
			return nil, err
		}
		for name, fate := range a.Recipients() {
			if fate >= wire.FateCount {
				return nil, fmt.Errorf("%w: a recipient has %v", wire.ErrMalformed, fate)
			}
			names[fate] = append(names[fate], string(name))
		}
		page = a.NextPage
	}
	lists := map[string][]string{}
	for fate := range wire.FateCount {
		if fates.Has(fate) {
			lists[fate.String()] = append([]string{}, names[fate]...)
		}
	}
	return lists, nil
}

// ParseFates reads names of fates, of which "all" stands for every one.
func ParseFates(names []string) (fates wire.Fates, _ error) {
	for _, name := range names {
		if name == "all" {
			return 1<<wire.FateCount - 1, nil
		}
		fate, err := wire.ParseFate(name)
		if err != nil {
			return 0, err
		}
		fates |= wire.FatesOf(fate)
	}
	return fates, nil
}
