package client

import (
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/gateway/outbox"
)

// An Outcome is what became of a write.
type Outcome uint8

// The outcomes. The zero value is none of them.
const (
	Ran        Outcome = iota + 1 // it took effect exactly once
	DidNotRun                     // it has not taken effect and never will; publishing it again is safe
	MayHaveRun                    // it takes effect at most once; publishing it again may double it
)

func (o Outcome) String() string {
	switch o {
	case Ran:
		return "ran"
	case DidNotRun:
		return "did not run"
	case MayHaveRun:
		return "may have run"
	}
	return "no outcome"
}

// Causes of an [Error], for errors.Is.
var (
	ErrInvalid  = errors.New("invalid write")
	ErrRefused  = errors.New("refused")
	ErrUnknown  = errors.New("the cluster cannot tell what became of it")
	ErrRejected = errors.New("the cluster does not accept this client")
	ErrClosed   = errors.New("the client is closed")
	ErrBusy     = errors.New("the cluster said to retry later: it has no free slot or disk, or the credential is in use elsewhere")
	// ErrLate is the [ErrRefused] of a write whose deadline passed before it could run.
	ErrLate = fmt.Errorf("%w: its deadline has passed", ErrRefused)
	// ErrTimeUnknown is the [ErrRefused] of a write whose deadline may not have passed, but cannot be judged:
	// the cluster has lost count of the time since it was set, or this machine has, by a reboot while offline.
	ErrTimeUnknown = fmt.Errorf("%w: the time is unknown, so its deadline cannot be judged", ErrRefused)
	// ErrOldCluster is the [ErrRefused] of a write with headers or an expiry while the cluster's upgrade is not finished.
	// A [Transport] that does not offer the protocol "harrowgate/5" gets it for an expiry too.
	ErrOldCluster = fmt.Errorf("%w: headers and expiries need cluster format 5, and the cluster has yet to turn to it", ErrRefused)
	// ErrOutboxDamaged is the cause for a write that its outbox has lost, and for an outbox that cannot be opened.
	ErrOutboxDamaged = outbox.ErrDamaged
)

// An Error is the end of a write that was not acknowledged.
type Error struct {
	Outcome Outcome // DidNotRun or MayHaveRun
	Err     error
}

func (e *Error) Error() string { return "write " + e.Outcome.String() + ": " + e.Err.Error() }

func (e *Error) Unwrap() error { return e.Err }

// OutcomeOf says what the error from a publish means for the write.
func OutcomeOf(err error) Outcome {
	if err == nil {
		return Ran
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Outcome
	}
	return MayHaveRun
}

// explain adds to a context's error what was holding things up, if anything.
func explain(err, trouble error) error {
	if trouble == nil {
		return err
	}
	return fmt.Errorf("%w (%s)", err, trouble.Error())
}
