package budget

import (
	"strconv"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/health"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Each sort of command stops at a share of the reserve. Ordinary writes stop where it begins, and remedies never.
const (
	// From RoutineShare on, a command is refused unless it is a priority credential's or a reader needs it to go on.
	RoutineShare = 0.3
	// From PriorityShare on, priority credentials are refused too.
	PriorityShare = 0.6
	// From deliveryShare on, so are the commands that gateways need in order to read priority writes.
	deliveryShare = 0.7

	// The later shares count only within a file system's reserve. Passing a budget harms nobody,
	// and a budget that has been lowered may be far behind the log.

	// From consumersShare on, consumers' commands are refused, except
	// those of the consumer whose unread record is the oldest.
	consumersShare = 0.8
	// From operatorsShare on, operators' changes are refused unless they are remedies. The steps of the reader that holds the log then need its allowance.
	operatorsShare = 0.9
)

// LeastGain is how many times its own size a command must free to be a remedy. Releasing
// the records takes further entries, and the log is trimmed only by whole segments.
const LeastGain = 4

// lastGain replaces LeastGain in the last part of a file system's reserve,
// where all the commits that free one segment must fit in what is left.
const lastGain = 32

// A Ration decides which commands one primary logs. The zero Ration is ready for use.
type Ration struct {
	holders holders

	// Readers need the reserve for steps that free nothing by themselves, and that a broken one may repeat without end.
	credentials allowances
	consumers   allowance // of all that do not hold the log, so that they leave room for priority writes
	turns       allowance // see takesTurn
	returned    int64     // what finished turns have given back
}

// Renew makes every allowance whole. It is for the end of a shortage.
func (r *Ration) Renew() {
	r.credentials, r.consumers, r.turns, r.returned = allowances{}, allowance{}, allowance{}, 0
}

// Holders lists the credentials that are refused for what they hold, largest first.
func (r *Ration) Holders(s *Standing, unreleased []broker.Sample) []Holder {
	r.holders.count(unreleased)
	return r.holders.refused(s.Space)
}

// AdmitsWrite reports whether a submit or a close is logged, whatever else it may achieve.
func (r *Ration) AdmitsWrite(s *Standing, unreleased []broker.Sample, cmd *wire.Command) bool {
	r.holders.count(unreleased)
	room := !s.Full && s.Room > 0 || cmd.Priority && s.Overdraft < PriorityShare
	return room && (cmd.Kind == wire.KindClose || !r.holders.tooMuch(r.holders.byName[string(cmd.Name)], s.Space))
}

// AdmitsChange reports whether an operator's change is logged. The Standing counts its bytes.
func AdmitsChange(s *Standing, commands []byte) bool {
	return !s.reaches(operatorsShare) || broker.IsRemedy(commands)
}

// Admits reports whether a client's command is logged for the use that it has apart from its writes, and charges it if so.
func (r *Ration) Admits(s *Standing, cmd *wire.Command, a *broker.Appraisal) bool {
	cost := int64(cmd.Size() + vsr.HeaderSize)
	own := func() *allowance { return r.credentials.of(string(cmd.Name)) }
	allowed := func() bool { return own().spend(s.Now, cost, allowanceSize(s.Reserve, cmd.Gateway)) }
	if s.Full && cmd.Gateway && cmd.Kind == wire.KindPosition && (a.Use == broker.Frees || a.Use == broker.Acknowledges) {
		*r.ofReader(wire.ReaderOf(wire.KeyOf(string(cmd.Name)))) = allowance{} // it is not stuck, though at QoS 2 each command is handed over twice
	}
	if a.Relieves && s.Full {
		r.endTurn(s, own())
	}
	switch {
	case a.Use == broker.NoUse:
		return false
	case a.Use == broker.Frees && a.Passes >= LeastGain*cost && (s.Leeway != health.Spent || a.Passes >= lastGain*cost):
		if s.Full {
			*own() = allowance{hasTurn: own().hasTurn}
		}
		return true
	case s.Leeway == health.Spent:
		return false
	case s.Overdraft < RoutineShare || cmd.Priority && s.Overdraft < PriorityShare:
		return true
	case a.Optional && !a.Strides:
		return false // its reader goes on, and will offer a higher number
	case cmd.Kind == wire.KindHandOver && a.Use == broker.Unblocks && !s.reaches(consumersShare):
		return r.chargeReaders(s, wire.HandOver(cmd.Body), cost)
	}
	early := func() bool { return a.Early && r.takesTurn(s, own(), cmd.Gateway) && allowed() }
	switch a.Use {
	case broker.Frees:
		// Its reader waits for it. With records smaller than a commit, the log must then grow before it can shrink.
		return !s.reaches(operatorsShare) || allowed()
	case broker.Unblocks:
		return allowed()
	case broker.Begins, broker.Advances:
		return r.admitsConsumers(s) && (a.Strides || allowed()) && r.consumers.spend(s.Now, cost, s.Reserve/8) || early()
	case broker.Delivers:
		return s.Overdraft < deliveryShare && allowed() || early()
	case broker.Acknowledges:
		return s.Overdraft < deliveryShare || early()
	}
	return false
}

// takesTurn reports whether a reader of early records (see broker.Appraisal) may go on where others are refused. Such a reader
// may be the only one that can free the disk, but a whole fleet may have a kept record each. So they share an allowance,
// which pays once for all that a reader's own allows it: those that begin can finish, and a broken one takes no other's turn.
func (r *Ration) takesTurn(s *Standing, own *allowance, gateway bool) bool {
	size := allowanceSize(s.Reserve, gateway)
	if !own.hasTurn && gateway && r.returned >= size {
		own.hasTurn, r.returned = true, r.returned-size
	}
	own.hasTurn = own.hasTurn || r.turns.spend(s.Now, size, s.Reserve/8)
	return own.hasTurn
}

// endTurn passes on the turn of a gateway that has done its part in freeing the log, since all the others must do theirs too.
// Within a file system's reserve it passes on only what the gateway has not spent.
func (r *Ration) endTurn(s *Standing, own *allowance) {
	if !own.hasTurn {
		return
	}
	switch own.hasTurn = false; {
	case s.Leeway == health.Ample:
		r.returned += allowanceSize(s.Reserve, true)
	case own.pauses == 0:
		r.returned += max(0, allowanceSize(s.Reserve, true)-own.spent)
	}
}

// chargeReaders divides the cost of an edge's hand-over among its gateways, and reports whether any of them had an allowance left.
func (r *Ration) chargeReaders(s *Standing, list wire.HandOver, cost int64) (allowed bool) {
	for i := range list.Len() {
		allowed = r.ofReader(list.At(i).Reader).spend(s.Now, cost/int64(list.Len()), allowanceSize(s.Reserve, true)) || allowed
	}
	return allowed
}

func (r *Ration) ofReader(reader uint64) *allowance {
	return r.credentials.of("\x00" + strconv.FormatUint(reader, 16)) // no credential has such a name
}

func (r *Ration) admitsConsumers(s *Standing) bool {
	return !s.reaches(consumersShare) && r.consumers.has(s.Now)
}

// WouldAdmit reports whether a consumer could connect now.
func (r *Ration) WouldAdmit(s *Standing, c broker.AbsentConsumer) bool {
	if s.Leeway == health.Spent {
		return false
	}
	return s.Overdraft < RoutineShare || r.credentials.of(c.Name).has(s.Now) && (c.HoldsLog || r.admitsConsumers(s))
}

// allowanceSize is larger for a consumer, which may have to open hundreds of shares.
func allowanceSize(reserve int64, gateway bool) int64 {
	most := int64(64 << 10)
	if gateway {
		most = 4 << 10
	}
	return min(most, reserve/32)
}
