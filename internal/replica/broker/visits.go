package broker

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A visit command has the sweep visit some topics out of turn, from format 8 on.
//
//	| a varint for each topic: how far its number is above the last |
const kindVisit = wire.KindBroker + 102

// Visits are the numbers of topics.
type Visits = []flat.Ref

// AppendVisits sorts some topics, and appends the command that visits each once.
func AppendVisits(dst []byte, topics Visits) []byte {
	var body []byte
	var last flat.Ref
	slices.Sort(topics)
	for _, ref := range slices.Compact(topics) {
		body, last = binary.AppendUvarint(body, uint64(ref-last)), ref
	}
	return (&wire.Command{Kind: kindVisit, Body: body}).Append(dst)
}

func (b *Broker) visit(body []byte) error {
	var topics Visits
	for last := uint64(0); len(body) > 0; {
		step, size := binary.Uvarint(body)
		if size <= 0 || step == 0 || step > math.MaxUint32-last {
			b.entry.Malformed++
			return fmt.Errorf("%w: a list of topics is cut short or out of order", wire.ErrMalformed)
		}
		last, body = last+step, body[size:]
		topics = append(topics, flat.Ref(last))
	}
	b.topicLog.VisitSoon(topics)
	return nil
}

// PlanVisits is topiclog.State.PlanVisits.
func (b *Broker) PlanVisits(s Stretch, room int) (records int, visits Visits) {
	return b.topicLog.PlanVisits(s, room)
}

// Remaining is topiclog.State.Remaining.
func (b *Broker) Remaining(s Stretch) (places []int) { return b.topicLog.Remaining(s) }
