package consumer

import (
	"errors"
	"time"

	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A listener's connection is silent for minutes, so it cannot tell a frozen edge from a
// lack of records. It therefore keeps a lookout: a second connection, to another edge,
// that waits for the same next record. When the lookout sees one, the first edge has
// no more reason to hold its answer back, and is left if that answer is late.
// Only a consumer that cannot be woken needs one: see sleep.go.
const (
	// Lookout is the lookout's number among a consumer's connections.
	Lookout = Tracks

	// A consumer whose keep-alive is at most lookoutAbove finds a frozen edge soon enough by itself.
	lookoutAbove = 14 * time.Second
	// lookoutDelay spares a consumer that only catches up and stops.
	lookoutDelay = 2 * time.Second
	// lookoutRest follows each record that it sees, so that few are sent twice.
	lookoutRest = 8 * time.Second
	// With a keep-alive of quietKeepAlive or more, the lookout asks only every lookoutWait. The
	// edge's TCP keep-alives, which are far smaller, then keep it in the memory of any NAT.
	quietKeepAlive = 3 * time.Minute
	lookoutWait    = 25 * time.Minute
)

var errNoLookout = errors.New("the lookout is not needed")

type lookout struct {
	*track                // nil while there is none
	startAt time.Duration // 0 until the first connection has caught up
}

// poll starts, moves and stops the lookout, as the main track goes on.
func (o *lookout) poll(now time.Duration, main *track) (effects Effects, deadline time.Duration) {
	config := main.config
	if config.KeepAlive <= lookoutAbove || config.Edges < 2 || config.Replica != 0 {
		return effects, Never
	}
	if !main.greeted || main.err != nil || main.sealed || main.sleeper != nil && main.sleeper.Usable(now) {
		// Its link may have died too, and the main track may now take its edge.
		// The host has the connection until it is told to hang up, even if the lookout has left it.
		if o.track != nil && (o.connected || o.effects.HangUp != nil) {
			effects.HangUp = errNoLookout
		}
		*o = lookout{}
		return effects, Never
	}
	if o.startAt == 0 && main.atEnd {
		o.startAt = now + lookoutDelay
	}
	switch {
	case o.startAt == 0:
		return effects, Never
	case now < o.startAt:
		return effects, o.startAt
	case o.track == nil:
		if config.KeepAlive >= quietKeepAlive {
			config.KeepAlive = lookoutWait
		}
		config.Name, config.SkipReleased = "", false
		config.SetStart(wire.Place{})
		o.track = &track{config: config, looksOut: true}
		o.start()
	}
	if o.expected == 0 {
		o.follow(main)
	}
	o.timeouts = main.timeouts // they share a link, so its own say only that its edge is down
	return o.track.poll(now)
}

// follow has the lookout wait for the record that the main track awaits.
func (o *lookout) follow(main *track) {
	if main.at.After >= o.at.After {
		o.at = main.at
	}
	o.since, o.made, o.resumed, o.atEnd = main.since, main.made, main.resumed, true
}

// report tells the main track what the lookout has seen.
func (o *lookout) report(now time.Duration, main *track) {
	if o.track == nil || len(o.batches) == 0 && o.err == nil {
		return
	}
	rest := o.err != nil // only the main track's errors count
	for _, batch := range o.batches {
		var first wire.Record
		if _, err := first.NextStamped(batch.Data); err != nil || batch.Count == 0 {
			continue
		}
		rest = true
		if first.Commit > main.at.After && main.expected != 0 {
			main.awaited = min(main.awaited, now)
		}
	}
	if rest {
		o.at, o.resume = cursor.Reader{}, max(o.resume, now+lookoutRest)
	}
	o.batches, o.err, o.expected = nil, nil, 0
}
