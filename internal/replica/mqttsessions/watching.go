package mqttsessions

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/presence"
)

// This file joins the sessions to package presence, which knows when their connections end.

// clientOf returns a client of the running command's credential.
func (r *run) clientOf(id uint64) presence.Client {
	return presence.Client{Name: string(r.Command.Name), ID: id, Gateway: r.Command.Gateway}
}

func seconds(count uint32) time.Duration { return time.Duration(count) * time.Second }

// watch follows a granted CONNECT.
func (r *run) watch() {
	if r.command.Rejoins {
		return
	}
	client := r.clientOf(r.command.Client)
	if !r.Format.Has(rule.MQTTRolesApart) {
		r.Presence.Forget(inOtherRole(client))
	}
	r.Presence.Connect(client, wire.SessionID(r.At), r.Submit.Nonce, r.command.Lease, r.command.Will)
}

// noteEviction is for a session that gives way to the running command's client.
func (r *run) noteEviction(s *session) {
	client := r.clientOf(s.client)
	if r.isOtherRoles(s) {
		client = inOtherRole(client)
	}
	r.Presence.SessionEnded(client)
	if !r.Format.Has(rule.MQTTRolesApart) {
		r.Presence.SessionEnded(inOtherRole(client))
	}
}

// Renew runs a wire.KindMQTTLease.
func (t *Table) Renew(host Host, at wire.Commit, m *wire.MQTTRenewal) wire.Answer {
	r := t.begin(host, Request{At: at})
	a := wire.Answer{Result: wire.OK, Commit: at}
	for _, e := range m.Ended {
		client := presence.Client{Name: e.Name, ID: e.Client, Gateway: e.Gateway}
		if host.Disowns(e.Name, e.Gateway) {
			a.Result = wire.RetryLater // its edge has heard of the split by then
			continue
		}
		r.cut(client, t.Presence.End(client, e.Nonce, presence.Ending{Goodbye: e.Goodbye, Least: presence.MoveTime, Most: seconds(e.Expiry)}), e.Expiry)
	}
	switch {
	case m.Resigns:
		t.Presence.Resign(m.Lease)
	case m.Lease != 0:
		a.Session = wire.SessionID(t.Presence.Renew(m.Lease, at))
	}
	if m.Asks {
		a.MQTT = t.Presence.Offer(&r)
	}
	host.Fold(uint64(a.Session), uint64(len(a.MQTT)))
	return a
}

// Watch follows each entry's commands, and ends the connections of edges that are gone.
func (t *Table) Watch(host Host, elapsed time.Duration) {
	r := t.begin(host, Request{})
	if r.DiskFull {
		elapsed = 0
	}
	t.Presence.Advance(&r, elapsed)
}

// Disowns implements presence.Host.
func (r *run) Disowns(name string, gateway bool) bool { return r.host.Disowns(name, gateway) }

// Expiry implements presence.Host.
func (r *run) Expiry(c presence.Client, connection wire.SessionID) time.Duration {
	if ref := r.find(new(wire.KeyOf(c.Name)), connection); ref != 0 && r.table.At(ref).term.expiry != 0 && r.Format.Has(rule.MQTTWillDelayCut) {
		return seconds(r.table.At(ref).term.expiry)
	}
	return math.MaxInt64
}

// willFits reports whether a CONNECT's will could be stored now. From format 6 on it is then stored, even if the limits are reached meanwhile.
func (r *run) willFits() bool {
	var will wire.MQTTWill
	return !r.Format.Has(rule.MQTTWillsAlwaysStored) || len(r.command.Will) == 0 || will.Decode(r.command.Will) != nil ||
		r.host.HasRoomFor(&wire.Write{Topic: will.Topic, Payload: will.Payload, Extras: wire.Extras{Headers: will.Headers}})
}

// Cut implements presence.Host.
func (r *run) Cut(c presence.Client, connection wire.SessionID) { r.cut(c, connection, 0) }

// cut fences a connection that has ended without its last command, and starts its session's interval. An expiry of 0 leaves that as it is.
func (r *run) cut(c presence.Client, connection wire.SessionID, expiry uint32) {
	r.Command = &wire.Command{Key: wire.KeyOf(c.Name), Name: []byte(c.Name), Gateway: c.Gateway}
	r.host.Fold(uint64(connection), uint64(r.Commit))
	ref := r.find(&r.Command.Key, connection)
	if ref == 0 || r.table.At(ref).ended {
		return
	}
	s := r.table.Edit(ref)
	s.cut, s.term.left = true, true
	if expiry != 0 {
		s.term.expiry = expiry % math.MaxUint32
	}
	r.watchExpiry(s)
	r.summonMembers(s)
	r.use(ref)
}

// storeWill runs a command that has wire.MQTTCommand.StoresWill.
func (r *run) storeWill(a *wire.Answer) wire.Result {
	if len(r.Submit.Writes) != 1 {
		return wire.Invalid
	}
	will, found := r.Presence.TakeWill(r.clientOf(r.command.Client), r.Submit.Session)
	if !found || r.host.IsRevoked(&r.Command.Key, &will) {
		return wire.SessionEnded
	}
	if r.Format.Has(rule.MQTTWillsAlwaysStored) {
		r.host.ForceTopic(r.Submit.Writes[0].Topic)
	}
	r.replies[0] = r.publish(&session{connection: r.Submit.Session}, 0)
	a.Replies = r.replies[:1]
	return wire.OK
}

// StoresWill reports whether a submit is such a command.
func (t *Table) StoresWill(format wire.Format, s *wire.Submit) bool {
	return s.First == wire.MQTTWillRequest && t.command.DecodeIn(format, s) == nil && t.command.StoresWill
}
