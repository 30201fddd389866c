package store

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A reader may take several sorts of step for each record, and several readers' steps alternate. Each command
// then differs little from an earlier one of its series, though not from the last entry. A short frame
// names those earlier commands by picks, one for each of its own:
//
//	pick: | commands back × 4 + 2 if another pick follows + 1 if a length follows | length |
//
// Both are varints. The picked command is cut to that length, or filled up with zeros.

const (
	// maxPickDistance is how many of a series' last commands can be picked.
	maxPickDistance = 4096
	// maxCandidates is how many of its own sender's commands a command is compared with, or else of other senders'.
	maxCandidates = 6
)

// Economize says whether space is short. The store then shortens all readers' steps, and not only runs of commits.
// That takes the log's goroutine a few microseconds for each step.
func (s *Store) Economize(short bool) { s.thrifty.Store(short) }

// takes reports whether an entry holds only readers' steps. So damage to a record takes no other entry, and damage
// to another entry takes no record. Nor does an entry that enlarges the checkpoints look cheap on a full disk.
func (s *series) takes(e *vsr.Entry) bool {
	if _, limit := s.limits(e); e.Length > limit || e.Kind != vsr.KindBatch || !wire.Format(e.Format).Has(rule.ShortFrames) {
		return false
	}
	var cmd wire.Command
	var err error
	for rest := e.Body(); len(rest) > 0; {
		if rest, err = cmd.Next(rest); err != nil || !isAdvance(&cmd) && (!s.takesSteps(e) || !isOtherStep(&cmd)) {
			return false
		}
	}
	return true
}

func isAdvance(cmd *wire.Command) bool {
	var p wire.Position
	return cmd.Kind == wire.KindPosition && cmd.DecodePosition(&p) == nil && p.Op == wire.PositionAdvance
}

// isOtherStep reports whether a command is one that a reader may need for each record, beside an advance.
func isOtherStep(cmd *wire.Command) bool {
	switch cmd.Kind {
	case wire.KindHandOver:
		return true
	case wire.KindSubmit: // an MQTT check stores how far deliveries at QoS 2 have come
		var writes [wire.MaxWindow]wire.Write
		s := wire.Submit{Writes: writes[:0]}
		return cmd.DecodeSubmit(&s) == nil && len(s.Writes) == 0 && wire.IsMQTTCheck(s.MQTT)
	case wire.KindKafka:
		var k wire.KafkaRequest
		return k.Decode(cmd.Body) == nil && !k.Take && (k.Op == wire.KafkaCommit || k.Op == wire.KafkaFetched)
	}
	return false
}

// recentSteps is the commands of a series.
type recentSteps struct {
	bytes []byte
	list  []step
}

type step struct {
	end    int32  // in recentSteps.bytes
	sender uint32 // a hash of the credential's name, with the kind as its lowest byte
}

func (r *recentSteps) reset() { r.bytes, r.list = r.bytes[:0], r.list[:0] }

// firstCommand divides commands after the first. Bytes that are no command count as one.
func firstCommand(commands []byte) (first []byte, sender uint32, rest []byte) {
	var cmd wire.Command
	rest, err := cmd.Next(commands)
	if err != nil {
		return commands, 0, nil
	}
	return commands[:len(commands)-len(rest)], uint32(xxh3.Hash(cmd.Name))<<8 | uint32(cmd.Kind), rest
}

func (r *recentSteps) add(commands []byte) {
	for len(commands) > 0 {
		command, sender, rest := firstCommand(commands)
		r.bytes, commands = append(r.bytes, command...), rest
		r.list = append(r.list, step{int32(len(r.bytes)), sender})
	}
}

func (r *recentSteps) reach() int { return min(len(r.list), maxPickDistance) }

// back returns a command within reach. The last is 0 back.
func (r *recentSteps) back(distance int) []byte {
	i, start := len(r.list)-1-distance, int32(0)
	if i > 0 {
		start = r.list[i-1].end
	}
	return r.bytes[start:r.list[i].end]
}

// pick returns a base that differs little from some commands. The series must have one.
func (r *recentSteps) pick(commands []byte) (b base) {
	for len(commands) > 0 {
		command, sender, rest := firstCommand(commands)
		distance, found := r.nearest(command, sender, math.MaxUint32)
		if !found {
			distance, _ = r.nearest(command, sender, math.MaxUint8)
		}
		resized := len(r.back(distance)) != len(command)
		b.picks = binary.AppendUvarint(b.picks, uint64(distance)*4+uint64(wire.Flag(len(rest) > 0, 2)|wire.Flag(resized, 1)))
		if resized {
			b.picks = binary.AppendUvarint(b.picks, uint64(len(command)))
		}
		b.take(r.back(distance), len(command))
		commands = rest
	}
	return b
}

// nearest returns how far back the command lies that differs least from another, of the last few whose senders agree with its own under a mask.
func (r *recentSteps) nearest(command []byte, sender, mask uint32) (distance int, found bool) {
	fewest, list := math.MaxInt, r.list[len(r.list)-r.reach():]
	for i, tried := len(list)-1, 0; i >= 0 && tried < maxCandidates; i-- {
		if (list[i].sender^sender)&mask != 0 {
			continue
		}
		tried++
		if differing := countDiffering(command, r.back(len(list)-1-i)); differing < fewest {
			distance, fewest, found = len(list)-1-i, differing, true
		}
	}
	return distance, found
}

func countDiffering(a, b []byte) int {
	shared := min(len(a), len(b))
	count := max(len(a), len(b)) - shared
	for i := range shared {
		if a[i] != b[i] {
			count++
		}
	}
	return count
}

// readPicks reads what pick wrote.
func (r *recentSteps) readPicks(c *wire.Cursor) (b base, ok bool) {
	for more := true; more; {
		pick := c.Varint()
		if pick/4 >= uint64(r.reach()) {
			return base{}, false
		}
		command := r.back(int(pick / 4))
		length := uint64(len(command))
		if more = pick&2 != 0; pick&1 != 0 {
			length = c.Varint()
		}
		if length > uint64(maxSeriesBody-len(b.body)) {
			return base{}, false
		}
		b.take(command, int(length))
	}
	return b, true
}

func (b *base) take(command []byte, length int) {
	command = command[:min(len(command), length)]
	b.body, b.commands = append(append(b.body, command...), make([]byte, length-len(command))...), b.commands+1
}
