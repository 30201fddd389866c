// Package uplink is the side of an edge that faces the replicas, without I/O.
// It follows the primary, packs commands into batches, sends them again after a
// failover, and hands back each command's answer. It knows nothing of clients.
//
// An Uplink is not safe for concurrent use. Times are on the host's monotonic clock.
package uplink

import (
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Clients is the other side of the edge. Its methods may call Add.
type Clients interface {
	// Expect gives the waiters that are about to be answered. It must not keep them.
	Expect(waiters []any)
	// Answered gives the outcome of a command, with the waiter and the body that
	// Add was given. The answer is nil for a command that has none. Neither it nor
	// the body may be kept.
	// If the command was resent, another copy may be in the log whatever the answer says.
	Answered(now time.Duration, waiter any, body []byte, answer wire.Message, resent bool)
	// BatchAnswered follows the last answer of each batch.
	BatchAnswered(now time.Duration)
	// PrimaryHeard gives each State of the primary.
	PrimaryHeard(now time.Duration, state *wire.State)
	// Revoked gives each revocation that a replica reports, perhaps repeatedly.
	Revoked(now time.Duration, r wire.Revocation)
}

// Config describes an Uplink.
type Config struct {
	Replicas int     // of the current lineup
	Lineups  Lineups // zero in a group that has never been resized
	// FirstID numbers the first batch. It should be random, so that an answer
	// meant for an earlier run of this edge matches no batch.
	FirstID uint64
	// MaxBatchBytes is the size at which a batch is full.
	MaxBatchBytes int
	// Grant, if set, replaces the primary's.
	Grant int
	// AlwaysCopy has batches copied to the backups even at ease, so that a light simulated load tests copies.
	AlwaysCopy bool
}

// An Uplink is one edge's way to the replicas.
type Uplink struct {
	// Summoner, if set, is the MQTT door.
	Summoner Summoner

	clients Clients
	lineups Lineups
	cluster cluster
	batches batches
	paths   paths
	delays  delays

	grant         wire.Grant // the latest
	fixedGrant    int
	queue         queue
	demand        demand
	trip          time.Duration // the usual time from sending a batch of WriteClass to its answer
	slowest       slowest
	sentAt        time.Duration // when batches were last sent
	shortage      spell         // of capacity; see worthCopying
	strainedUntil time.Duration // see Strained
	alwaysCopy    bool
	wasBusy       bool // batches were unanswered then

	answers []answer // scratch space
	waiters []any    // likewise
	stats   Stats
}

// New returns an uplink that has not heard from any replica.
func New(config Config, clients Clients) *Uplink {
	config.Lineups.Current.Size = uint8(config.Replicas)
	return &Uplink{
		lineups: config.Lineups,
		clients: clients, fixedGrant: config.Grant, alwaysCopy: config.AlwaysCopy, paths: newPaths(config.Replicas),
		cluster: cluster{replicas: make([]replica, config.Replicas), primary: NoReplica},
		batches: batches{firstID: config.FirstID, maxBytes: min(config.MaxBatchBytes, wire.MaxBatch)},
	}
}

// Frame takes a frame from a replica's link. After an error the host closes the
// link and calls Down.
func (u *Uplink) Frame(now time.Duration, from int, frame wire.Frame) error {
	switch frame.Type() {
	case wire.TypeAnswers:
		var m wire.Answers
		if err := m.Decode(frame.Body()); err != nil {
			return err
		}
		return u.answered(now, &m)
	case wire.TypeState:
		var m wire.State
		if err := m.Decode(frame.Body()); err != nil {
			return err
		}
		if listed := len(u.cluster.replicas); m.Replicas != 0 && int(m.Replicas) != listed {
			return fmt.Errorf("%w: it lists %d, and its cluster has %d", ErrWrongSize, listed, m.Replicas)
		}
		u.state(now, from, &m)
	case wire.TypeGrant:
		var m wire.Grant
		if err := m.Decode(frame.Body()); err != nil {
			return err
		}
		if from == u.cluster.primary {
			u.grant = m // an answer follows, which makes room if this has
		}
	case wire.TypeTurn:
		var m wire.Turn
		if err := m.Decode(frame.Body()); err != nil {
			return err
		}
		u.batches.pacing.cadence.told(&m)
	case wire.TypeCopyCount:
		var m wire.CopyCount
		if err := m.Decode(frame.Body()); err != nil {
			return err
		}
		u.cluster.replicas[from].copier.count(now, &m)
	case wire.TypePathReport:
		var m wire.PathReport
		if err := m.Decode(frame.Body()); err != nil {
			return err
		}
		if m.Answers {
			u.delays.answered(now, from, &u.paths.to[from].link)
		}
		u.paths.reported(now, from, &m)
	case wire.TypeSummons:
		return u.summon(frame.Body())
	case wire.TypeRevoked:
		var m wire.Revoked
		if err := m.Decode(frame.Body()); err != nil {
			return err
		}
		for _, r := range m.List {
			u.clients.Revoked(now, r)
		}
	default:
		return fmt.Errorf("%w: a replica cannot send frame type %d on this link", wire.ErrMalformed, frame.Type())
	}
	return nil
}

// Down reports that a replica's link has ended, so that what was sent on it may
// be lost. A new link needs no announcement: its first State is one.
func (u *Uplink) Down(index int) {
	u.paths.to[index].linkEnded(u.paths.now)
	u.cluster.replicas[index] = replica{}
	u.followPrimary()
}
