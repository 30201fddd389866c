package moving

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"corvale.example/harrowgate/internal/replica/clock"
	"corvale.example/harrowgate/internal/replica/lineup"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// answerTimeout bounds the wait for one answer, which may need a commit.
	answerTimeout = 5 * time.Second
	// retryPause follows a refusal or a failure.
	retryPause = 200 * time.Millisecond
	// returnAfter is how long a follower copies from another replica before it tries its home again.
	returnAfter = 5 * time.Second
)

var (
	// errReached ends a follower's work: its replica can go on without it.
	errReached = errors.New("the follower has reached its goal")
	// ErrLeftBehind means that the sources have released entries which the node lacks. The host stops the node, and calls Copy again.
	ErrLeftBehind = errors.New("the other replicas have released entries that this one has yet to copy")
)

// A Book says where the replicas are, as config.Book does.
type Book interface {
	Len() int
	Address(index, failures int) string
	Learn(text []byte) (moved []int, err error)
}

// A Goal is what a Follower follows for: a [Move] or a [Fork].
type Goal interface {
	// sign adds to a request what every source needs to know.
	sign(*request)
	// judge returns errReached, or why the goal will never be reached, if an answer shows either.
	judge(*answer) error
	// stranded is called when the sources fail. It returns errReached if they are no longer needed.
	// The node is nil during Copy.
	stranded(ctx context.Context, f *Follower, node Node) error
	// pursue is called whenever the node has all that its source had a moment ago. It returns the pause before the next round.
	pursue(ctx context.Context, f *Follower, node Node) (time.Duration, error)
}

// A Node is the replica that a Follower feeds. It stores and applies the log, and has no vote yet.
// replica.Succession describes the methods.
type Node interface {
	Inherit(entries []vsr.Entry) (head vsr.Header, done vsr.Op)
	Offer() lineup.Offer
	Lineups() lineup.State
	Elected() bool
	BeginLate(vsr.Fork)
	// HearClock passes on a source's count of the cluster's clock.
	HearClock(clock.Count)
}

// A Follower copies a group's committed log, first to a disk and then to a running node. Nobody counts on it meanwhile.
type Follower struct {
	Goal   Goal
	Lineup vsr.Lineup // its own
	Home   int        // the source that it prefers
	Roams  bool       // its group has lost replicas: it only begins at Home, and keeps to the sources that work
	Rate   int64      // bytes a second
	// Leftover is set if the disk is from before the replica's move: see disown.
	Leftover *Leftover
	// QuietRate, if it is set, is the rate while the group takes no writes: see rateBeside.
	QuietRate int64
	Book      Book // of the sources
	Clock     Clock
	Disk      Disk
	Budget    int64 // of that disk
	// Dial connects to the source at an address, as a follower.
	Dial func(ctx context.Context, replica int, address string) (net.Conn, error)
	// Tell is given a phrase whenever there is news, such as "copying the log".
	Tell func(doing string)
	// Gained, if it is set, is called when the copy lacks fewer entries than ever before, and whenever its node has applied them all.
	Gained func()

	// standIn, while it is set, is dialled in the place of every source.
	standIn func(ctx context.Context) (net.Conn, error)

	haste    haste
	held     vsr.Recovered
	peers    []peer
	source   int
	turned   time.Time // when it last took another source
	primary  int
	away     vsr.Set   // by the last answer from a source with a primary, if it Roams and no connection has failed since
	failed   vsr.Set   // the sources that have not given a piece, since it was last level
	trimmed  vsr.Op    // the disk holds nothing before this
	linked   bool      // it has appended entries, so its log is of the sources' history
	paced    bool      // this try has copied some of a checkpoint
	hurry    int       // how often the pace of checkpoints has been doubled
	unfilled vsr.Op    // old entries that it lacked when it last stored new ones
	least    vsr.Op    // one more than the fewest entries that it has lacked, or 0
	due      time.Time // when the pace allows the piece after those that it has taken
}

type peer struct {
	conn       net.Conn // nil while there is none
	line       line
	unanswered int // requests on conn
	failures   int
}

// A setback is a failure that is not of this machine's disk. The follower tries again.
type setback struct{ error }

func isSetback(err error) bool {
	_, is := errors.AsType[setback](err)
	return is
}

// Copy fills the disk until a node can go on from it, and returns what it then holds.
func (f *Follower) Copy(ctx context.Context, found vsr.Recovered) (vsr.Recovered, error) {
	if had := found.Meta.View; had != 0 && had.Lineup() != f.Lineup {
		return found, nil // the node refuses it, and says why
	}
	f.held = found
	err := f.repeat(ctx, nil, func() (time.Duration, error) {
		state, err := f.chooseSource(ctx)
		if err == nil && f.Leftover != nil {
			err = f.disown(state)
		}
		if err == nil {
			err = f.catchUp(ctx, state)
		}
		return 0, cmp.Or(err, errReached)
	})
	return f.held, err
}

// Follow feeds a node that runs on that disk, until the goal is reached.
func (f *Follower) Follow(ctx context.Context, node Node) error {
	f.unfilled = 0
	refused := 0 // requests in a row, for entries that their sources have released
	return f.repeat(ctx, node, func() (time.Duration, error) {
		f.held.Head, _ = node.Inherit(nil)
		state, err := f.copyTail(ctx, func(entries []vsr.Entry, _ *State) (vsr.Header, error) {
			refused = 0
			return f.feed(ctx, node, entries)
		}, never)
		if err == nil {
			f.primary = state.Primary
			node.HearClock(state.Clock)
			return f.Goal.pursue(ctx, f, node)
		}
		if isSetback(err) && state.Serving && f.held.Head.Op+1 < state.Keep {
			if refused++; refused > len(f.peers) {
				return 0, ErrLeftBehind
			}
		}
		return 0, err
	})
}

// lacks notes how many entries are yet to be copied or applied.
func (f *Follower) lacks(entries vsr.Op) {
	if f.Gained != nil && (f.least == 0 || entries+1 < f.least || entries == 0) {
		f.least = entries + 1
		f.Gained()
	}
}

// feed gives a node a piece, and waits while its disk is behind. Fetching the rest again would count against the pace twice.
// It gives up on a node that takes nothing, since that may be getting the log from a primary by now.
func (f *Follower) feed(ctx context.Context, node Node, entries []vsr.Entry) (vsr.Header, error) {
	for last, gained := f.held.Head.Op, f.Clock.Now(); ; {
		head, _ := node.Inherit(entries)
		if head.Op > last {
			last, gained = head.Op, f.Clock.Now()
		}
		if head.Op >= entries[len(entries)-1].Op || f.Clock.Now().Sub(gained) > mostLag {
			return head, nil
		}
		if err := f.Clock.Sleep(ctx, pollPause); err != nil {
			return head, err
		}
	}
}

// repeat runs rounds until one reaches the goal, or fails by more than a setback.
func (f *Follower) repeat(ctx context.Context, node Node, round func() (pause time.Duration, err error)) error {
	f.peers, f.source, f.primary, f.haste = make([]peer, f.Book.Len()), f.Home, -1, haste{}
	defer func() {
		if f.Roams {
			f.Home = f.source
		}
		f.turnTo(nil)
	}()
	for !f.Leftover.Claimed() {
		pause, err := round()
		if isSetback(err) {
			f.Tell("waiting: " + err.Error())
			pause, err = f.haste.afterSetback(len(f.peers)), f.Goal.stranded(ctx, f, node)
		} else {
			f.haste.setbacks = 0
		}
		if err == nil {
			err = f.Clock.Sleep(ctx, pause)
		}
		if errors.Is(err, errReached) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// chooseSource finds a backup that serves, and keeps to the last one while it does.
// The primary's network is the group's scarcest.
func (f *Follower) chooseSource(ctx context.Context) (State, error) {
	why := errors.New("no backup serves")
	for range f.peers {
		a, err := f.ask(ctx, f.source, request{})
		switch {
		case isSetback(err):
			why = fmt.Errorf("no backup serves (%w)", err)
		case err != nil:
			return State{}, err
		case a.Serving && a.Primary != f.source && (a.Primary >= 0 || a.Ended):
			return a.State, nil
		}
		f.nextSource()
	}
	return State{}, setback{why}
}

// nextSource passes over those that are known to be away. While it waited for one, the others might release the entries that it needs.
func (f *Follower) nextSource() {
	f.source, f.turned = (f.source+1)%len(f.peers), f.Clock.Now()
	for skipped := 1; f.away.Has(f.source) && skipped < len(f.peers); skipped++ {
		f.source = (f.source + 1) % len(f.peers)
	}
}

// reviewSource leaves one that has become the primary, and returns to the follower's home when
// it can. Otherwise a few changes of primary would leave all of a group's followers on one backup.
// In haste even the primary will do, so that no majority of a new lineup waits for the fork at one source.
//
// It never leaves a source that gives pieces for one that has failed to, since the log would grow faster than it copied.
func (f *Follower) reviewSource(primary int) {
	switch {
	case f.source == primary && !f.haste.on:
		for i := 1; i < len(f.peers) && f.source == primary; i++ {
			if backup := (primary + i) % len(f.peers); !(f.failed | f.away).Has(backup) {
				f.source, f.turned = backup, f.Clock.Now()
			}
		}
	case !f.Roams && !f.failed.Has(f.Home) && (primary != f.Home || f.haste.on) && f.Clock.Now().Sub(f.turned) > returnAfter:
		f.source = f.Home
	}
}

// ask returns what the goal makes of the answer, and a setback for any other failure.
func (f *Follower) ask(ctx context.Context, replica int, r request) (answer, error) {
	if err := f.send(ctx, replica, r); err != nil {
		return answer{}, err
	}
	return f.receive(replica)
}

func (f *Follower) send(ctx context.Context, replica int, r request) (err error) {
	p := &f.peers[replica]
	if p.conn == nil {
		ctx, cancel := context.WithTimeout(ctx, f.haste.patience())
		defer cancel()
		if p.conn, err = f.dial(ctx, replica); err != nil {
			p.conn, p.failures, f.away = nil, p.failures+1, 0
			return setback{fmt.Errorf("replica %d: %w", replica, err)}
		}
		p.line = newLine(p.conn)
	}
	f.Goal.sign(&r)
	p.unanswered++
	return f.use(replica, func() error { return p.line.Encode(&r) })
}

func (f *Follower) dial(ctx context.Context, replica int) (net.Conn, error) {
	if f.standIn != nil {
		return f.standIn(ctx)
	}
	return f.Dial(ctx, replica, f.Book.Address(replica, f.peers[replica].failures))
}

// turnTo hangs up on all sources, and sets or ends a stand-in.
func (f *Follower) turnTo(standIn func(context.Context) (net.Conn, error)) {
	f.standIn = standIn
	for i := range f.peers {
		f.hangUp(i)
	}
}

// read returns the answer to the oldest request that has had none.
func (f *Follower) read(replica int) (a answer, err error) {
	p := &f.peers[replica]
	p.unanswered--
	began := f.Clock.Now()
	if err = f.use(replica, func() error { return p.line.Decode(&a) }); err == nil {
		f.haste.answered(f.Clock.Now().Sub(began))
	}
	return a, err
}

// use bounds the time of one transfer on a connection, and hangs up if that fails.
func (f *Follower) use(replica int, transfer func() error) error {
	if err := errors.Join(f.peers[replica].conn.SetDeadline(f.Clock.Now().Add(f.haste.patience())), transfer()); err != nil {
		f.hangUp(replica)
		f.away = 0
		return setback{fmt.Errorf("replica %d: %w", replica, err)}
	}
	return nil
}

// receive reads an answer, and heeds what it says of the group.
func (f *Follower) receive(replica int) (answer, error) {
	a, err := f.read(replica)
	if err != nil {
		return answer{}, err
	}
	if f.Roams && a.Primary >= 0 {
		f.away = a.Away
	}
	var moved []int
	if f.standIn == nil { // whose book is of another lineup
		moved, err = f.Book.Learn(a.Book)
	}
	for _, i := range moved {
		f.hangUp(i)
	}
	if err = cmp.Or(err, f.Goal.judge(&a)); err == nil && a.Refusal != "" {
		err = setback{errors.New(a.Refusal)}
	}
	return a, err
}

func (f *Follower) hangUp(replica int) {
	if p := &f.peers[replica]; p.conn != nil {
		_ = p.conn.Close()
		p.conn, p.unanswered = nil, 0
	}
}
