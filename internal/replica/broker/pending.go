package broker

import (
	"bytes"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// pending holds the verdicts of applied entries until a later entry carries
// them. It is replicated state, so every entry's verdicts are at all times in
// the log or in the checkpoint and the log after it.
//
// Its items, oldest first, are also the body of a verdicts command:
//
//	| op 8 | length 4 | verdicts |
type pending struct {
	items   []byte
	logged  vsr.Op // no entry up to this one is pending
	carrier vsr.Op // the entry that last carried any, which may be partly applied; not replicated
	// voided lists the verdicts commands that readers must ignore. It is
	// replaced, never changed. It is empty unless replicas have disagreed.
	voided []span
}

// A span is a run of commit numbers in which no verdicts were accepted.
type span struct {
	first, last wire.Commit
	logged      vsr.Op // pending.logged throughout
}

const itemHeadSize = 12

// nextItem splits off the first item. Its op is 0 if it is cut short.
func nextItem(items []byte) (op vsr.Op, verdicts, rest []byte) {
	c := wire.NewCursor(items)
	op, verdicts = vsr.Op(c.U64()), c.Bytes(int(c.U32()))
	if c.Short() {
		return 0, nil, nil
	}
	return op, verdicts, c.Rest()
}

// itemsAfter skips the items up to op.
func itemsAfter(items []byte, op vsr.Op) []byte {
	for len(items) > 0 {
		first, _, rest := nextItem(items)
		if first > op {
			break
		}
		items = rest
	}
	return items
}

func (p *pending) add(op vsr.Op, verdicts []byte) {
	p.items = append(le.AppendUint32(le.AppendUint64(p.items, uint64(op)), uint32(len(verdicts))), verdicts...)
}

// AppendVerdicts appends a command that carries the pending verdicts of the
// entries after op after, and returns the last op that it includes. It adds at
// most maxBytes, and nothing if none are pending or the oldest does not fit;
// then it returns after. Any goroutine may call it.
//
// The primary calls it for every entry that it proposes, with 0 at the start
// of its view and from then on with the op last returned. The command uses one
// commit number. Verdicts take about five bytes a record.
func (b *Broker) AppendVerdicts(dst []byte, after vsr.Op, maxBytes int) (_ []byte, through vsr.Op) {
	b.mu.Lock()
	defer b.mu.Unlock()
	items, cmd := itemsAfter(b.pending.items, after), wire.Command{Kind: kindVerdicts}
	for through = after; len(cmd.Body) < len(items); {
		op, _, rest := nextItem(items[len(cmd.Body):])
		if cmd.Size()+len(items)-len(cmd.Body)-len(rest) > maxBytes {
			break
		}
		cmd.Body, through = items[:len(items)-len(rest)], op
	}
	if through == after {
		return dst, after
	}
	return cmd.Append(dst), through
}

// logVerdicts runs a verdicts command. Items that are already logged are skipped.
// The others must be the oldest pending ones, byte for byte, or the command is void.
func (b *Broker) logVerdicts(at wire.Commit, items []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := &b.pending
	items = itemsAfter(items, p.logged)
	if !bytes.HasPrefix(p.items, items) {
		b.mismatches++
		b.entry.Fold(uint64(at), b.mismatches)
		p.void(at, b.Floor())
		return ErrVerdictsDiffer
	}
	accepted := 0
	for accepted < len(items) {
		op, verdicts, _ := nextItem(items[accepted:])
		if op == 0 {
			break
		}
		p.logged, accepted = op, accepted+itemHeadSize+len(verdicts)
	}
	p.items, p.carrier = p.items[:copy(p.items, p.items[accepted:])], b.entry.Op
	return nil
}

func (p *pending) void(at, floor wire.Commit) {
	p.voided = slices.DeleteFunc(slices.Clone(p.voided), func(s span) bool { return s.last <= floor })
	if n := len(p.voided); n > 0 && p.voided[n-1].logged == p.logged {
		p.voided[n-1].last = at
	} else {
		p.voided = append(p.voided, span{at, at, p.logged})
	}
}
