package healing

import (
	"encoding/json"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
)

// A NodeLog is the Log of a running replica. Its methods are called as the node's are, one at a time.
type NodeLog struct {
	Node   *replica.Node
	Index  int
	Budget int64 // of its disk
	// Locate returns a Member with what only the node's host knows: its Name, Host, Unreached, Moving and Arrived.
	Locate func(index int) Member
	// Decided is told of each decision that this replica has logged, once that is applied.
	Decided func(Seat)
}

// Directory implements Log.
func (l NodeLog) Directory() directory.Directory {
	d, _ := l.Node.PrimaryDirectory()
	return d
}

// View implements Log.
func (l NodeLog) View() View {
	status := l.Node.Status()
	v := View{Self: l.Index, Leads: status.IsPrimary && l.Node.Format() >= wire.OldestFormat, Date: l.Node.Date(), Changing: l.Node.Lineups().Next.Number != 0}
	v.Governed, v.Bytes, v.Format = status.Primary >= 0, min(status.DiskUsed, l.Budget), l.Node.Format()
	for i, peer := range status.Peers {
		m := l.Locate(i)
		m.Present = i == l.Index || peer.Live && peer.Member && !peer.Stalled && !status.Excused.Has(i)
		m.Heard, m.Idle = peer.Live, peer.Idle
		if !peer.Live { // Away is as of the node's last tick
			m.Away = peer.Away
		}
		m.RevokedBefore = l.Node.Revocations().RevokedBefore(wire.KeyOf(m.Name))
		v.Members = append(v.Members, m)
	}
	return v
}

// AskIfLeading implements Log.
func (l NodeLog) AskIfLeading() func() bool { return l.Node.AskIfLeading() }

// Commit implements Log. The audit trail has the primary's name in an operator's place.
func (l NodeLog) Commit(d Decision, done func(error)) {
	var revoked []wire.Revocation
	if d.Seat.Stage == Seated {
		revoked = append(revoked, wire.Revocation{Key: wire.KeyOf(d.Seat.Replica), IssuedBefore: d.Seat.Since})
	}
	by, count := l.Locate(l.Index).Name, len(d.Facts)+len(revoked)
	record, _ := json.Marshal(map[string]any{"operator": by, "change": map[string]Seat{"heal": d.Seat}})
	commands := broker.AppendAudit(broker.AppendAdopt(nil, d.Facts, revoked), by, count, record)
	l.Node.Commit(commands, count+1, func(_ wire.Commit, err error) {
		if err == nil {
			l.Decided(d.Seat)
		}
		done(err)
	})
}
