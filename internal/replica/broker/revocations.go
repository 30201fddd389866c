package broker

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// This file joins package revocations to the gateways' holds and to their fleet commands.

// AppendRevokeKey is [AppendRevoke] by key. With an empty name the certificates are refused all
// the same, but a follower keeps its prefixes, and the ticket keys stay.
func AppendRevokeKey(dst []byte, r wire.Revocation, name string) []byte {
	cmd := named(kindRevoke, name, le.AppendUint64(nil, r.IssuedBefore))
	cmd.Key = r.Key
	return cmd.Append(dst)
}

// revoke runs an operator's revocation.
func (b *Broker) revoke(v wire.Revocation, name []byte) error {
	named, err := b.revocations.Revoke(v, name, b.dates.Date())
	if named {
		b.endHold(v, name)
	}
	return err
}

// revokeChecked runs a revocation whose time needs no check.
func (b *Broker) revokeChecked(v wire.Revocation, name []byte) error {
	named, err := b.revocations.Adopt(v, name)
	if named {
		b.endHold(v, name)
	}
	return err
}

func (b *Broker) endHold(v wire.Revocation, name []byte) {
	b.topicLog.EndHold(name, v.IssuedBefore)
	b.fates.StartReview()
}

// nameAdopted ends the hold of a gateway whose revocation has come from another group, which knows only its key.
// A certificate that outlives the revocation was issued after its time, and with this group's consent.
// So the log has every such certificate, unless it has been in doubt since that time.
func (b *Broker) nameAdopted(v wire.Revocation) {
	name, follows := b.topicLog.Register().NameOf(v.Key)
	if follows && !b.lineage.Frozen() && v.IssuedBefore > b.lineage.DoubtedUntil() && v.IssuedBefore == b.revocations.Before(&v.Key) {
		if b.revocations.NoteName(v.Key, []byte(name)) {
			b.endHold(v, []byte(name))
		}
	}
}

// Revocations is revocations.Table.List.
func (b *Broker) Revocations() Revocations { return b.revocations.List() }

// RevokedBefore returns the time before which a name's certificates are refused, or 0. Any goroutine may call it.
func (b *Broker) RevokedBefore(key wire.Key, now time.Time) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.revocations.InForce(key, now)
}

// Unnamed is revocations.Table.IsUnnamed.
func (b *Broker) Unnamed(name string) bool { return b.revocations.IsUnnamed(wire.KeyOf(name)) }

// Tickets is revocations.Table.Tickets.
func (b *Broker) Tickets() Tickets { return b.revocations.Tickets() }
