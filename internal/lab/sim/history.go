package sim

import (
	"bytes"
	"encoding/binary"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// learn adds a committed entry to the history, and checks the table's decisions
// in it. It returns the credentials that closed their sessions.
func (o *oracle) learn(e vsr.Entry, answers []byte) map[*credential]bool {
	gaveUp := map[*credential]bool{}
	var cmd wire.Command
	for commands := e.Body(); len(commands) > 0; {
		var frame wire.Frame
		var err error
		if commands, err = cmd.Next(commands); err == nil && cmd.Kind < wire.KindBroker {
			frame, answers, err = wire.NextAnswer(answers)
		}
		if err != nil {
			o.w.failf("op %d or its answers are malformed: %v", e.Op, err)
		}
		cred := o.credential(string(cmd.Name))
		var submit wire.Submit
		var closing wire.Close
		var answer wire.Answer
		switch {
		case cmd.Kind >= wire.KindBroker || o.disowns(e, &cmd, frame):
		case cmd.Kind == wire.KindKafka && o.w.cluster.kafka != nil:
			o.w.cluster.kafka.learn(o.w, &cmd, frame)
		case cmd.Kind == wire.KindKafka:
			o.w.kafka.learn(e, &cmd, frame)
		case cmd.Kind == wire.KindFleet || cmd.Kind == wire.KindHandOver:
			o.w.controlRoom.learn(e, len(e.Body())-len(commands), &cmd, frame)
		case cred == nil:
			o.learnMQTT(e, &cmd, frame)
			o.learnHolder(e, &cmd, frame)
			o.checkAdvance(e, &cmd, frame)
		case cmd.Kind == wire.KindClose && closing.Decode(cmd.Body) == nil:
			gaveUp[cred] = gaveUp[cred] || cred.live != nil && cred.live.number == closing.Session
			if cred.owed != nil && cred.owed.number == closing.Session {
				cred.owed = nil
			}
			if cred.ousted != nil && cred.ousted.number == closing.Session {
				cred.ousted = nil
			}
		case cmd.DecodeSubmit(&submit) != nil || frame == nil || answer.Decode(frame.Body()) != nil:
			o.w.failf("op %d holds a submit or gives an answer that is malformed", e.Op)
		case answer.Result == wire.OK || answer.Result == wire.Registered:
			before := cred.live
			s := o.learnSession(e, cred, &submit, &answer)
			if s != before {
				gaveUp[cred] = false
			}
			o.learnWrites(e, s, &submit, &answer)
			if answer.Ended {
				cred.live = nil
			}
		default:
			o.learnRefusal(e, cred, &submit, &answer)
		}
	}
	return gaveUp
}

// learnSession checks that a nonce makes one session, once (P3), and that an
// ended session never comes back (P4).
func (o *oracle) learnSession(e vsr.Entry, cred *credential, submit *wire.Submit, answer *wire.Answer) *sessionHistory {
	s := o.sessions[answer.Session]
	if s == nil {
		if submit.Session != 0 || answer.Session < wire.SessionID(e.First()) || answer.Session > wire.SessionID(e.Last) || cred.byNonce[submit.Nonce] != nil {
			o.w.failf("P3: op %d gives %s session %d, which no new registration made", e.Op, cred.name, answer.Session)
		}
		s = &sessionHistory{number: answer.Session, cred: cred, nonce: submit.Nonce, window: uint64(submit.Window)}
		o.checkNotLate(cred, submit, s.number)
		o.learnTenure(e, s, submit, answer)
		o.sessions[s.number], cred.byNonce[submit.Nonce], cred.live = s, s, s
	}
	if s != cred.live || submit.Session != 0 && submit.Session != s.number || submit.Session == 0 && cred.byNonce[submit.Nonce] != s {
		o.w.failf("P4: op %d runs a request of %s in session %d, which has ended or is not the one named", e.Op, cred.name, s.number)
	}
	if s.yielded != (answer.Yielded || answer.Ended) {
		o.w.failf("P5: op %d changes whether session %d has a lease", e.Op, s.number)
	}
	s.active = e.Time
	return s
}

// learnWrites checks that requests run once (P2) and in order (P6).
func (o *oracle) learnWrites(e vsr.Entry, s *sessionHistory, submit *wire.Submit, answer *wire.Answer) {
	if n := len(answer.Replies); n != len(submit.Writes) && (n != 1 || !answer.Ended) {
		o.w.failf("op %d answers %d writes with %d replies", e.Op, len(submit.Writes), len(answer.Replies))
	}
	for i, reply := range answer.Replies {
		n, done := submit.First+wire.RequestNum(i), wire.RequestNum(len(s.replies))
		o.w.count("verdict: "+reply.Result.String(), 1)
		if reply.Result != wire.Applied && (reply.Result != wire.Refused || n <= done) {
			if n <= done && n+wire.RequestNum(s.window) > done && reply.Commit != s.replies[n-1].Commit {
				o.w.failf("P2: a retry of request %d of session %d got %v, not its original reply", n, s.number, reply.Result)
			}
			continue
		}
		if n != done+1 {
			o.w.failf("P6: request %d of session %d ran after request %d", n, s.number, done)
		}
		s.replies = append(s.replies, reply)
		logged := &submit.Writes[i]
		wr := o.writes[binary.LittleEndian.Uint32(logged.Payload)]
		o.checkDeadline(e, wr, logged, reply)
		if reply.Result == wire.Applied {
			o.addRecord(e, wr, s, n, reply)
			wr.loggedTag = logged.Tag
			if logged.Tag != wr.Tag {
				o.w.failf("write %d has tag %d, and its record %d", wr.index, wr.Tag, logged.Tag)
			}
		}
	}
}

func (o *oracle) addRecord(e vsr.Entry, wr *write, s *sessionHistory, request wire.RequestNum, reply wire.Reply) {
	topic := string(wr.Topic)
	switch last, any := o.lastWrite[wr.device.id]; {
	case wr.commit != 0:
		o.w.failf("P7: write %d took effect at %d and again at %d", wr.index, wr.commit, reply.Commit)
	case wr.not:
		o.w.failf("P7: write %d took effect after its gateway was told that it had not", wr.index)
	case wr.device.issued < s.cred.revokedBefore && wire.Format(e.Format) >= wire.Format2:
		o.w.failf("write %d took effect after its certificate was revoked", wr.index)
	case wr.device.fenced:
		o.w.failf("write %d took effect after its gateway's successor had been told the last tag", wr.index)
	case any && last > wr.index:
		o.w.failf("P6: write %d of device %d took effect after its write %d", wr.index, wr.device.id, last)
	case topic == topics[len(topics)-1]:
		o.w.failf("write %d took effect outside its credential's topics", wr.index)
	case reply.Commit <= o.lastRecord() || reply.Offset != o.nextOffset(topic, reply.Offset):
		o.w.failf("write %d has commit %d and offset %d, out of sequence", wr.index, reply.Commit, reply.Offset)
	}
	wr.commit, wr.offset, wr.session, wr.request = reply.Commit, reply.Offset, s.number, request
	o.records, o.lastWrite[wr.device.id] = append(o.records, wr), wr.index
	wr.at, wr.logTime = o.w.now, e.Time
	o.offsets[topic]++
}

// checkEvictions checks that the table is within its limit, and that a session
// left it only by its credential's or an operator's doing, after its lease, or
// because it had yielded (P5).
func (o *oracle) checkEvictions(e vsr.Entry, gaveUp map[*credential]bool, before *broker.Stats) {
	after := o.reference.Stats()
	ended := after.Table.Counts.EndedByOperator - before.Table.Counts.EndedByOperator
	yields := after.Table.Counts.Yielded - before.Table.Counts.Yielded
	limit, lease, live := max(before.Limits.Sessions, after.Limits.Sessions), min(before.Limits.Lease, after.Limits.Lease), 0
	for _, c := range o.changes { // one entry may change a limit more than once
		if bytes.Contains(e.Body(), c.command) {
			between := before.Limits.With(c.limits, c.field)
			limit, lease = max(limit, between.Sessions), min(lease, between.Lease)
		}
	}
	for _, cred := range o.credentials {
		s := cred.live
		switch {
		case s == nil || o.ownerOf(cred.name) != o:
		case o.reference.Inspect(cred.name).Live != nil:
			live++
		case gaveUp[cred]:
			cred.live = nil
		case s.yielded && yields > 0:
			cred.live = nil
			yields--
			o.w.count("table: slot yielded", 1)
		case e.Time-s.active < lease && ended > 0:
			cred.live = nil
			ended--
		case e.Time-s.active < lease:
			o.w.failf("P5: session %d was evicted %v after its last request", s.number, e.Time-s.active)
		default:
			cred.live = nil
			o.w.count("table: eviction", 1)
		}
	}
	// A lowered limit evicts nobody, but the table must not grow while above it.
	if live > max(limit, before.Table.Sessions) {
		o.w.failf("the table holds %d sessions, and its limit is %d", live, limit)
	}
}
