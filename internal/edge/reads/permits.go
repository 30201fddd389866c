package reads

import (
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway is given a fleet command's payload only once the log has permitted that. So a cancellation
// needs no word from any edge: a gateway that it does not name can get no permit afterwards.
//
// An answer with such a record waits for its permits in place of a barrier, and its expiries are judged by the clock that
// comes with them. All readers share the requests, of which one is under way at a time.
type permits struct {
	waiting []*applicant // oldest first
	wanted  []application
	asked   []application // empty unless a request is under way
	askedAt time.Duration
}

// packetOverhead is more than an MQTT packet needs beside a command's header, payload and topic, which escapes can make three times as long.
const packetOverhead = 64

// An applicant is an answer that waits for permits.
type applicant struct {
	answer  *Answer
	reader  *reader
	needs   int
	permits []wire.Permit // so far, in the order of its fleet commands
	doubted uint64        // the commands that expire by then are applied for as wire.Handing.Unsure
}

// An application is one record of an applicant.
type application struct {
	*applicant
	record wire.Handing
}

// applyForPermits reports whether a gateway's answer has fleet commands, and has it wait if so.
func (c *Core) applyForPermits(r *reader, a *Answer) bool {
	c.dropUnmatchedCommands(r, a)
	p, needs := &c.permits, 0
	eachRecord(a, func(record *wire.Record) { needs += int(wire.Flag(record.IsFleetCommand(), 1)) })
	if own, _ := a.client.sink.(*lead); needs > 0 && own != nil && !own.fresh { // the record that it was owed is gone
		c.giveUpJudging(r, a)
		a.release()
	} else if needs > 0 {
		own := &applicant{answer: a, reader: r, needs: needs}
		p.waiting, a.unjudged = append(p.waiting, own), true
		p.apply(own)
	}
	return needs > 0
}

// dropUnmatchedCommands takes out of an answer the fleet commands that its reader's MQTT filter does not match.
// The gateway will not be sent those, and a permit would tell the log that it may have had them.
func (c *Core) dropUnmatchedCommands(r *reader, a *Answer) {
	if len(r.Filter) == 0 {
		return
	}
	frame, count := make([]byte, wire.DeliveryHeadSize, wire.DeliveryHeadSize+a.bytes+wire.DeliveryTailSize), uint32(0)
	whole := eachRecord(a, func(record *wire.Record) {
		if !record.IsFleetCommand() || mqtt.Matches(string(r.Filter), record.Topic) {
			frame, count = record.AppendStamped(frame), count+1
		}
	})
	if whole && count < a.Count {
		c.replaceRecords(a, frame, count)
	}
}

func (p *permits) apply(own *applicant) {
	r := own.reader
	eachRecord(own.answer, func(record *wire.Record) {
		if record.IsFleetCommand() {
			unsure := r.MaxPacket != 0 && packetOverhead+3*len(record.Topic)+len(record.Headers)+len(record.Payload) > r.MaxPacket ||
				record.Expiry != 0 && record.Expiry <= own.doubted
			p.wanted = append(p.wanted, application{own, wire.Handing{Commit: record.Commit, Reader: r.Reader, Unsure: unsure, Listed: r.Listed}})
		}
	})
}

// outlivesPermit reports whether a command that the log has permitted has expired by a later time, of which the log has not been told.
func (own *applicant) outlivesPermit(clock uint64) (found bool) {
	permits := own.permits
	eachRecord(own.answer, func(record *wire.Record) {
		if record.IsFleetCommand() {
			found = found || permits[0] == wire.PermitGranted && own.doubted < record.Expiry && record.Expiry <= clock
			permits = permits[1:]
		}
	})
	return found
}

// usePermits hands over an answer that has all its permits. If it would put a notice in place of a
// permitted command, it first applies again to say so, or the log would count that command as delivered.
func (c *Core) usePermits(own *applicant, clock uint64) {
	if own.outlivesPermit(clock) {
		own.permits, own.doubted = nil, clock
		c.permits.apply(own)
		return
	}
	c.judge(own.reader, own.answer, clock, own.permits...)
	own.answer.release()
}

func (c *Core) askPermits() {
	p := &c.permits
	if len(p.asked) > 0 || len(p.wanted) == 0 {
		return
	}
	var list wire.HandOver
	for ; len(p.wanted) > 0 && list.Len() < wire.MaxHandOvers; p.wanted[0], p.wanted = (application{}), p.wanted[1:] {
		if next := p.wanted[0]; next.answer.unjudged {
			p.asked, list = append(p.asked, next), list.Add(next.record)
		}
	}
	if len(p.asked) > 0 {
		p.askedAt = c.now
		c.wakeRate.permits.begin(c.now)
		c.host.HandOver(list)
	}
}

// Permitted gives the answer to the HandOver that the host was last asked for.
func (c *Core) Permitted(now time.Duration, m *wire.FleetAnswer) {
	defer c.begin(now)()
	c.wakeRate.permits.end(now)
	c.giveUpOnPermits()
	p := &c.permits
	latest := (&expiry{sentAt: p.askedAt, clock: m.Clock}).latest(now)
	// A slow request must not end a command's life much too early, so the reader of such a command asks again.
	sure := max(m.Clock, c.expiry.earliest(now)) + uint64(longestJudging.Milliseconds())
	for i, asked := range p.asked {
		switch a := asked.answer; {
		case !a.unjudged:
		case m.Result != wire.OK || len(m.Data) != len(p.asked), latest > sure && expiresWithin(a, sure, latest):
			c.giveUpJudging(asked.reader, a)
			a.release()
		default:
			if asked.permits = append(asked.permits, wire.Permit(m.Data[i])); len(asked.permits) == asked.needs {
				c.usePermits(asked.applicant, latest)
			}
		}
	}
	clear(p.asked)
	p.asked = p.asked[:0]
}

// permitPatience allows for the request that is under way, and then the answer's own, however slow commits are.
// But dropStalled must never meet an answer that its door has yet to get.
func (c *Core) permitPatience() time.Duration {
	if c.lacksRoom() {
		return longestJudging
	}
	return max(longestJudging, c.replicas.AnswerWait*3/2)
}

// giveUpOnPermits refuses the answers that have waited too long.
func (c *Core) giveUpOnPermits() {
	p := &c.permits
	for ; len(p.waiting) > 0; p.waiting[0], p.waiting = nil, p.waiting[1:] {
		oldest := p.waiting[0]
		if a := oldest.answer; a.unjudged {
			if !c.replicas.CutOff && c.now-a.since < c.permitPatience() {
				break
			}
			c.giveUpJudging(oldest.reader, a)
			a.release()
		}
	}
	for len(p.wanted) > 0 && !p.wanted[0].answer.unjudged {
		p.wanted[0], p.wanted = application{}, p.wanted[1:]
	}
}

// release gives an answer that has waited to its door.
func (a *Answer) release() {
	a.unjudged = false
	a.client.sink.Deliver(a)
}
