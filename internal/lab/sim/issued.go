package sim

import (
	"bytes"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// becomeLateGateway makes the follower a gateway that was issued to follow its prefix, and
// first connects long after an auditor may have read its records. The operator's tool tells
// the cluster of it until that has been committed.
func (f *follower) becomeLateGateway() {
	w := f.w
	if w.plan.Group.Several() {
		return // a gateway may then follow only commands
	}
	f.identity.Role, f.identity.Follow, f.config.StretchBytes = edge.Gateway, []string{f.config.Prefix}, 0
	f.busyUntil = w.plan.Length/2 + w.upTo(w.plan.Length)
	command := broker.AppendFollow(nil, 0, broker.RegisterMark{Size: 1}, []broker.Follower{{Name: f.identity.Name, Issued: 1, Prefixes: f.identity.Follow}})
	w.self.every(100*ms, func() {
		if !w.oracle.toldOfFollower() && w.oracle.reference.Format() >= wire.Format3 {
			w.command(command)
		}
	})
}

func (o *oracle) toldOfFollower() bool { return o.reference.Stats().Register.Size > 0 }

// awaitedPrefix returns the prefix of a gateway that the cluster knows of, and that has no position.
func (o *oracle) awaitedPrefix() []byte {
	for _, f := range o.w.consumers {
		if f.identity.Role == edge.Gateway && o.positions[f.config.Name] == 0 && o.toldOfFollower() {
			return []byte(f.config.Prefix)
		}
	}
	return nil
}

func awaits(prefix []byte, wr *write) bool { return prefix != nil && bytes.HasPrefix(wr.Topic, prefix) }
