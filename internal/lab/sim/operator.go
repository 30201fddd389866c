package sim

import (
	"bytes"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// command has the primary, if there is one, commit an operator's command.
func (w *World) command(command []byte) {
	if m := w.primary(); m != nil {
		m.run(func() { m.node.Commit(command, 1, func(wire.Commit, error) {}) })
	}
}

// revoke shuts out a gateway's devices, which go on trying for a while. Then one
// with a new certificate takes their place.
func (w *World) revoke() { w.revokeNow(pick(w.rand, w.devices...).cred) }

func (w *World) revokeNow(cred *credential) {
	command, _ := w.revocationOf(cred.name)
	w.command(command)
}

// revocationOf returns the command that revokes a name's certificates from before now. Every group notes that it was asked for.
func (w *World) revocationOf(name string) (command []byte, before uint64) {
	before = uint64(w.wall().UnixNano())
	for _, g := range w.cluster.groups {
		if cred := g.oracle.credential(name); cred != nil {
			cred.revocations = append(cred.revocations, before)
		}
	}
	return broker.AppendRevoke(nil, name, before), before
}

// learnRevocations follows an entry.
func (o *oracle) learnRevocations() {
	if len(o.reference.Revocations()) == 0 {
		return
	}
	for _, cred := range o.credentials {
		if o.ownerOf(cred.name) == o {
			o.noteRevoked(cred, o.revokedBefore(cred.name))
		}
	}
}

// learnRestoredRevocations follows an entry after a restore. The copies may hold a revocation that the lost history dropped.
func (o *oracle) learnRestoredRevocations(e vsr.Entry) {
	for _, cred := range o.credentials {
		for _, before := range cred.revocations {
			if holdsCommand(e, broker.AppendRevoke(nil, cred.name, before)) {
				o.noteRevoked(cred, before)
				o.revokedSinceRestore[cred.name] = max(o.revokedSinceRestore[cred.name], before)
			}
		}
	}
}

// holdsCommand reports whether an entry has an operator's command, whatever broker.Knowing has added to that.
func holdsCommand(e vsr.Entry, command []byte) bool {
	var cmd wire.Command
	for rest := e.Body(); e.Kind == vsr.KindBatch && len(rest) > 0; {
		var err error
		if rest, err = cmd.Next(rest); err != nil {
			return false
		}
		if cmd.Heard = 0; bytes.Equal(cmd.Append(nil), command) {
			return true
		}
	}
	return false
}

// noteRevoked has the devices replaced that a new revocation shuts out.
func (o *oracle) noteRevoked(cred *credential, before uint64) {
	w := o.w
	if w.cluster.owners != nil {
		w = w.cluster.first() // which has the devices
	}
	if before <= cred.revokedBefore {
		return
	}
	cred.revokedBefore, cred.shared = before, true
	w.count("revoked", 1)
	w.self.after(2*w.while(), func() {
		for _, d := range w.devices {
			if d.cred == cred && d.issued < before && !d.gone {
				w.replace(d)
			}
		}
	})
}

func (o *oracle) revokedBefore(name string) uint64 {
	if o.lost != nil {
		return o.revokedSinceRestore[name]
	}
	return o.reference.RevokedBefore(wire.KeyOf(name), o.w.wall())
}

// limitRetention lets unread records go for a while, by age or by size.
func (w *World) limitRetention() {
	limits := pick(w.rand, broker.Limits{MaxAge: pick(w.rand, 300*ms, time.Second, 3*time.Second)}, broker.Limits{MaxBytes: 16 << 10})
	w.command(broker.AppendConfigure(nil, limits, broker.FieldMaxAge|broker.FieldMaxBytes))
	w.self.after(2*w.while(), func() {
		w.command(broker.AppendConfigure(nil, broker.Limits{}, broker.FieldMaxAge|broker.FieldMaxBytes))
	})
}

// overLimit reports whether the operator's limits, as entry e left them, let a record go unread.
func (o *oracle) overLimit(e vsr.Entry, limits *broker.Limits, wr *write) bool {
	return limits.MaxAge > 0 && e.Time-wr.logTime >= limits.MaxAge || limits.MaxBytes > 0 && o.bytes > limits.MaxBytes
}

// scheduleUpgrade restarts a replica of an older format as one that knows the latest.
func (m *machine) scheduleUpgrade() {
	w := m.w
	m.format = wire.LatestFormat
	if w.plan.UpgradeBy > 0 {
		m.format = wire.OldestFormat
		w.self.after(w.upTo(w.plan.UpgradeBy), m.upgrade)
	}
}

// upgrade waits for the cluster's birth, since that takes the format of its first primary.
func (m *machine) upgrade() {
	if !m.w.oracle.reference.Admission().Configured {
		m.w.self.after(100*ms, m.upgrade)
		return
	}
	m.w.bounce(m, func(m *machine) { m.format = wire.LatestFormat })
}

// checkFormat requires that no replica of any group is left behind.
func (o *oracle) checkFormat(e vsr.Entry, before wire.Format) {
	if wire.Format(e.Format) <= before {
		return
	}
	for _, g := range o.w.cluster.groups {
		for _, m := range g.machines {
			if m.format < wire.Format(e.Format) {
				o.w.failf("op %d is in format %d, which replica %d of group %d does not understand", e.Op, e.Format, m.index, g.index)
			}
		}
	}
	if before >= wire.OldestFormat && len(o.w.cluster.groups) > 1 {
		o.w.count("format raised after a split", 1)
	}
	if len(o.records) > 0 && !o.w.healed {
		o.w.count("format raised under faults", 1)
	}
}
