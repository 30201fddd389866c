package postgres

import (
	"errors"
	"time"
)

// The bounds on pace.rows, at the start, after a timeout, and for good.
const (
	firstRows   = 1 << 4
	timeoutRows = 1 << 9
	maxRows     = 1 << 22
)

// A pace fits transactions to the database's speed. The time that sending takes does not show that speed,
// since the server may run its triggers and constraints only after the last row.
type pace struct {
	rows     int           // a transaction takes no further batch once it has so many
	quick    time.Duration // rows is doubled after a full transaction that took less
	patience time.Duration // for a transaction's watchdog
}

func newPace(timeout time.Duration) pace {
	return pace{rows: firstRows, quick: timeout / 8, patience: timeout}
}

// stored follows a transaction that has committed.
func (p *pace) stored(rows int, took, timeout time.Duration) {
	if took < p.quick && rows >= p.rows {
		p.rows = min(maxRows, 2*p.rows)
	}
	// A timeout is forgotten slowly, since its cause may have passed.
	p.quick, p.patience = min(p.quick+p.quick/64+time.Millisecond, timeout/8), timeout
}

// failed follows a transaction that has failed while it stored rows. After a timeout the next is smaller, or else gets more time.
func (p *pace) failed(err error, took time.Duration, divisible bool) {
	silent := errors.Is(err, errSilent)
	switch {
	case divisible && (silent || hasCode(err, queryCanceled, transactionTimeout)):
		p.rows, p.quick = max(1, min(p.rows/4, timeoutRows)), min(p.quick, took/4)
	case silent:
		p.patience *= 2
	}
}
