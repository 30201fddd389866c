package moving

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// answerTimeout bounds the wait for one answer, which may need a commit.
	answerTimeout = 5 * time.Second
	// retryPause follows a refusal or a failure.
	retryPause = 200 * time.Millisecond
	// returnAfter is how long a mover copies from another replica before it tries its own old machine again.
	returnAfter = 5 * time.Second
)

var errShutOut = errors.New("the old machine is shut out")

// A Book says where the replicas are, as config.Book does.
type Book interface {
	Len() int
	Address(index, failures int) string
	Learn(text []byte) (moved []int, err error)
}

// A Mover is a replica's new machine, until it takes over.
type Mover struct {
	Index int
	Since uint64 // of the move: see config.Residence
	// Address is where the peers will dial this machine. It must accept their connections meanwhile.
	Address string
	Rate    int64 // bytes a second
	Book    Book
	Clock   Clock
	Disk    vsr.Disk
	// Dial connects to the replica at an address, as one that is moving.
	Dial func(ctx context.Context, replica int, address string) (net.Conn, error)
	// Tell is given a phrase whenever there is news, such as "copying the log".
	Tell func(doing string)

	held    vsr.Recovered
	peers   []peer
	source  int
	turned  time.Time // when it last took another source
	primary int
	paced   bool      // this try has copied some of a checkpoint
	hurry   int       // how often the pace of checkpoints has been doubled
	due     time.Time // when the pace allows the piece after those that it has taken
}

type peer struct {
	conn       net.Conn // nil while there is none
	line       line
	unanswered int // requests on conn
	failures   int
}

// A setback is a failure that is not of this machine's disk. The mover tries again.
type setback struct{ error }

// Run copies the log until the old machine has been shut out, and returns what the disk then holds.
func (m *Mover) Run(ctx context.Context, found vsr.Recovered) (vsr.Recovered, error) {
	m.held, m.peers, m.source, m.primary = found, make([]peer, m.Book.Len()), m.Index, -1
	defer func() {
		for i := range m.peers {
			m.hangUp(i)
		}
	}()
	for {
		err := m.attempt(ctx)
		if errors.Is(err, errShutOut) {
			return m.held, nil
		}
		if _, passing := errors.AsType[setback](err); !passing {
			return m.held, err
		}
		m.Tell("waiting: " + err.Error())
		if err := m.Clock.Sleep(ctx, retryPause); err != nil {
			return m.held, err
		}
	}
}

// attempt ends with errShutOut, or with why it has not got so far.
func (m *Mover) attempt(ctx context.Context) error {
	state, err := m.chooseSource(ctx)
	if err == nil {
		err = m.catchUp(ctx, state)
	}
	if err == nil {
		_, err = m.ask(ctx, m.primary, request{Want: wantTakeOver, Address: m.Address})
	}
	if err == nil {
		err = setback{errors.New("the primary has yet to shut the old machine out")}
	}
	return err
}

// chooseSource finds a backup that serves, and keeps to the last one while it does.
// The primary's network is the group's scarcest.
func (m *Mover) chooseSource(ctx context.Context) (State, error) {
	why := errors.New("no backup serves")
	for range m.peers {
		a, err := m.ask(ctx, m.source, request{})
		switch {
		case errors.Is(err, errShutOut):
			return State{}, err
		case err != nil:
			why = fmt.Errorf("no backup serves (%w)", err)
		case a.Serving && a.Primary >= 0 && a.Primary != m.source:
			m.primary = a.Primary
			return a.State, nil
		}
		m.nextSource()
	}
	return State{}, setback{why}
}

func (m *Mover) nextSource() { m.source, m.turned = (m.source+1)%len(m.peers), m.Clock.Now() }

// reviewSource leaves one that has become the primary, and returns to the old machine when
// it can. Otherwise a few changes of primary would leave all of a group's movers on one backup.
func (m *Mover) reviewSource(primary int) {
	switch {
	case m.source == primary:
		m.nextSource()
	case primary != m.Index && m.Clock.Now().Sub(m.turned) > returnAfter:
		m.source = m.Index
	}
}

// ask returns errShutOut as soon as any replica says so, and a setback for any other failure.
func (m *Mover) ask(ctx context.Context, replica int, r request) (answer, error) {
	if err := m.send(ctx, replica, r); err != nil {
		return answer{}, err
	}
	return m.receive(replica)
}

func (m *Mover) send(ctx context.Context, replica int, r request) (err error) {
	p := &m.peers[replica]
	if p.conn == nil {
		if p.conn, err = m.Dial(ctx, replica, m.Book.Address(replica, p.failures)); err != nil {
			p.conn, p.failures = nil, p.failures+1
			return setback{fmt.Errorf("replica %d: %w", replica, err)}
		}
		p.line = newLine(p.conn)
	}
	r.Since = m.Since
	p.unanswered++
	return m.use(replica, func() error { return p.line.Encode(&r) })
}

// read returns the answer to the oldest request that has had none.
func (m *Mover) read(replica int) (a answer, err error) {
	p := &m.peers[replica]
	p.unanswered--
	err = m.use(replica, func() error { return p.line.Decode(&a) })
	return a, err
}

// use bounds the time of one transfer on a connection, and hangs up if that fails.
func (m *Mover) use(replica int, transfer func() error) error {
	if err := errors.Join(m.peers[replica].conn.SetDeadline(m.Clock.Now().Add(answerTimeout)), transfer()); err != nil {
		m.hangUp(replica)
		return setback{fmt.Errorf("replica %d: %w", replica, err)}
	}
	return nil
}

// receive reads an answer, and heeds what it says of the group.
func (m *Mover) receive(replica int) (answer, error) {
	a, err := m.read(replica)
	if err != nil {
		return answer{}, err
	}
	moved, err := m.Book.Learn(a.Book)
	for _, i := range moved {
		m.hangUp(i)
	}
	switch {
	case err != nil:
		return a, err
	case a.ShutOut:
		return a, errShutOut
	case a.Refusal != "":
		return a, setback{errors.New(a.Refusal)}
	}
	return a, nil
}

func (m *Mover) hangUp(replica int) {
	if p := &m.peers[replica]; p.conn != nil {
		_ = p.conn.Close()
		p.conn, p.unanswered = nil, 0
	}
}
