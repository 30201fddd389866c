package broker

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/topiclog"
	"corvale.example/harrowgate/session"
)

// Appraise appraises each command, and changes nothing. A position holds the oldest part
// of the log if it lies within about reach bytes of the oldest record that holds it.
func (b *Broker) Appraise(commands []byte, reach int64) []Appraisal {
	return b.appraise(commands, b.topicLog.Appraiser(reach))
}

// Screen finds the same commands to be of NoUse as Appraise does, and may give any other SomeUse.
// That is all that a disk with room needs to know, and it is much quicker.
func (b *Broker) Screen(commands []byte) []Appraisal {
	return b.appraise(commands, b.topicLog.Screener())
}

func (b *Broker) appraise(commands []byte, readers topiclog.Appraiser) (list []Appraisal) {
	list = make([]Appraisal, 0, 1+len(commands)/64)
	for b.ahead.over(commands); b.next(); {
		cmd, a := &b.entry.Command, Appraisal{Use: SomeUse}
		var p wire.Position
		var c wire.Close
		switch {
		case b.entry.WellFormed:
			a = b.appraiseSubmit(readers)
		case cmd.Kind == wire.KindFleet || cmd.Kind == wire.KindHandOver:
			a.Use = b.appraiseFleet(readers.Screens())
		case cmd.Kind == wire.KindMQTTLease:
			a.Use = b.appraiseMQTTLease()
		case cmd.Kind == wire.KindKafka:
			a = readers.Kafka()
		case cmd.Kind == wire.KindBarrier || cmd.Kind == wire.KindMQTTPositions || cmd.Kind == wire.KindMQTTRetained:
			a.Use = NoUse // the primary answers it without the log
		case cmd.Kind == wire.KindPosition && readers.Screens() && b.topicLog.RaisesPosition():
		case cmd.Kind == wire.KindPosition && b.topicLog.DecodePosition(&p) == nil:
			a = readers.Position(&p)
		case cmd.Kind == wire.KindClose && c.Decode(cmd.Body) == nil && c.Session <= wire.SessionID(b.entry.Commit) && !b.isLive(c.Session):
			a.Use = NoUse
		}
		if a.Use == Begins {
			readers.NotePositions(&a)
		}
		list = append(list, a)
	}
	return list
}

func (b *Broker) appraiseSubmit(readers topiclog.Appraiser) Appraisal {
	w, a := b.entry.Step, Appraisal{Use: NoUse}
	switch s := &w.Submit; {
	case s.MQTT == nil && b.needsRenewal():
		a.Use = SomeUse
	case s.MQTT == nil:
		id := s.Session
		if id == 0 {
			id = b.table.PeekRegister(b.entry.Commit, *w.Registration(new(session.Registration))).Session
		}
		if used, leased := b.table.LeaseUsed(w.Command.Key, id); leased && used >= b.limits.Current().Lease/3 {
			a.Waning = id
		}
	case !b.table.Frozen() && b.mqtt.StoresWill(b.entry.Format, s):
		a.Use = SomeUse
	case b.mqtt.RevisesOutbox(b.entry.Format, s):
		return b.appraiseOutbox(readers)
	case len(s.Writes) == 0:
		if _, _, known := b.settleMQTT(); !known {
			return readers.Reader()
		}
	}
	return a
}

// appraiseOutbox rates a step of a delivery at QoS 2. Every record needs such steps, so they count as the advance that they lead to.
// A gateway's positions may be in another group.
func (b *Broker) appraiseOutbox(readers topiclog.Appraiser) Appraisal {
	a := readers.Reader()
	switch {
	case a.Use == Unblocks:
		a.Use = Frees
	case b.entry.Command.Gateway:
		a.Use = Acknowledges
	}
	return a
}
