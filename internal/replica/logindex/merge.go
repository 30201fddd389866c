package logindex

import (
	"math"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// merge returns one run in memory for at most fanIn that follow each other, or nil
// if one of them is damaged. Its data has room for so many more bytes.
func merge(fs vfs.FS, runs []*run, room int) *run {
	w := writer{run: &run{stretch: runs[len(runs)-1].stretch}}
	w.run.from, w.run.level, w.run.logBytes = runs[0].from, runs[0].level+1, 0
	var t tournament
	for i, r := range runs {
		w.run.logBytes, room = w.run.logBytes+r.logBytes, room+pagesBytes(r.pages)
		t.cursors[i] = cursor{fs: fs, run: r}
		defer t.cursors[i].close()
	}
	// Growing tens of megabytes would copy them several times, and each copy holds up the garbage collector's pauses.
	w.run.data = make([]byte, 0, room+room/8)
	var ops []vsr.Op
	for winner := t.start(len(runs)); winner.code() != exhausted; {
		w.beginItem(t.cursors[winner.cursor()].topic, winner.shared())
		for more := true; more; more = winner.code() == sameTopic {
			c := &t.cursors[winner.cursor()]
			ops = appendOps(ops, c.run.from, c.ops, len(ops)+len(c.ops))
			winner = t.replace(winner.cursor())
		}
		w.endItem(ops)
		ops = ops[:0]
	}
	for i := range runs {
		if c := &t.cursors[i]; c.err != nil {
			c.run.damaged.Store(true)
			return nil
		}
	}
	return w.run
}

// A tournament yields the items of consecutive runs in order of their topics, and then of their runs. It is a tree of losers with
// offset-value codes. Topics tend to begin alike, and a run already says how far each is like the one before. So most matches compare two integers.
type tournament struct {
	cursors [fanIn]cursor
	losers  [fanIn]entrant // a binary tree from 1 on, whose leaves are the cursors
}

// An entrant is a cursor, and how its topic differs from one that is no greater: the topic that beat it, or for a winner the last winner's.
// Of two entrants that are coded against one topic, the lesser wins, unless their codes are equal.
//
//	| code 3: 256 less the bytes shared 2, and the next byte 1 | cursor 1 |
type entrant uint32

const sameTopic, exhausted = 0, math.MaxUint32 >> 8

func (e entrant) code() uint32 { return uint32(e >> 8) }
func (e entrant) cursor() int  { return int(e % fanIn) }

// shared is 0 for the same topic, which begins an item only if it is empty.
func (e entrant) shared() int { return int(uint8(-(e >> 16))) }

// entrantFor codes a cursor's topic against a lesser or equal one, with which it shares so many bytes.
func entrantFor(cursor int, topic []byte, shared int) entrant {
	if shared == len(topic) {
		return sameTopic<<8 | entrant(cursor)
	}
	return entrant(256-shared)<<16 | entrant(topic[shared])<<8 | entrant(cursor)
}

// start returns the first winner among so many cursors.
func (t *tournament) start(cursors int) entrant {
	var winners [2 * fanIn]entrant
	for i := range fanIn {
		winners[fanIn+i] = exhausted<<8 | entrant(i)
		if i < cursors {
			winners[fanIn+i] = t.advance(i)
		}
	}
	for node := fanIn - 1; node > 0; node-- {
		winners[node], t.losers[node] = t.play(winners[2*node], winners[2*node+1])
	}
	return winners[1]
}

// replace moves on the cursor of the last winner, and returns the next winner.
func (t *tournament) replace(cursor int) entrant {
	winner := t.advance(cursor)
	for node := (fanIn + cursor) / 2; node > 0; node /= 2 {
		if rival := t.losers[node]; rival.code() != winner.code() {
			winner, t.losers[node] = min(winner, rival), max(winner, rival)
		} else {
			winner, t.losers[node] = t.play(winner, rival)
		}
	}
	return winner
}

func (t *tournament) advance(cursor int) entrant {
	if c := &t.cursors[cursor]; c.next() {
		return entrantFor(cursor, c.topic, c.shared)
	}
	return exhausted<<8 | entrant(cursor)
}

// play takes two entrants that are coded against one topic, and codes the loser against the winner. If their codes differ, its own does that already.
func (t *tournament) play(a, b entrant) (winner, loser entrant) {
	winner, loser = min(a, b), max(a, b)
	if a.code() != b.code() || a.code() == sameTopic || a.code() == exhausted {
		return winner, loser
	}
	first, second, shared := t.cursors[winner.cursor()].topic, t.cursors[loser.cursor()].topic, a.shared()+1
	shared += sharedBytes(first[shared:], second[shared:])
	if shared < len(first) && (shared == len(second) || second[shared] < first[shared]) {
		winner, loser, second = loser, winner, first
	}
	return winner, entrantFor(loser.cursor(), second, shared)
}
