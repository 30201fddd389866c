package topiclog

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// The ledger knows a released record's topic, but its gateway decides its share. Most topics have one gateway,
// so from format 8 on the ledger notes which, and the other shares' readers are not told of that topic's losses.
// Only reads go by this, and no logged command does.

// maxAuthored bounds the topics whose authors are noted. A search could not look at more, and with more gateways no share is idle.
const maxAuthored = maxSearch

// An author is who has written to a topic: nobody, a wire.ShareMark plus 1, or severalAuthors.
type author uint32

const severalAuthors author = 1<<16 + 1

type authors struct {
	since   wire.Commit // they are those of the records above here; 0 until one is noted
	byTopic []author    // a deleted topic's entry counts for the next of its number too
}

// noteAuthor follows a new record. It is for the goroutine that applies.
func (l *ledger) noteAuthor(topic flat.Ref, at wire.Commit, mark wire.ShareMark) {
	a, by := &l.authors, author(mark)+1
	if int(topic) < len(a.byTopic) && (a.byTopic[topic] == by || a.byTopic[topic] == severalAuthors) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if a.since == 0 {
		a.since = max(at-1, 1)
	}
	a.byTopic = append(a.byTopic, make([]author, max(0, int(topic)+1-len(a.byTopic)))...)
	if a.byTopic[topic] != 0 {
		by = severalAuthors
	}
	a.byTopic[topic] = by
}

// excludes reports whether a share certainly has none of a topic's records from a commit number on.
func (a *authors) excludes(share wire.Share, topic flat.Ref, from wire.Commit) bool {
	if from <= a.since || int(topic) >= len(a.byTopic) {
		return false
	}
	by := a.byTopic[topic]
	return by != 0 && by != severalAuthors && !share.MayHave(wire.ShareMark(by-1))
}

// AuthorsSection is loaded after ReleaseSection, and is left out while no author is noted.
//
//	| since | count | author for each topic number |
var AuthorsSection = checkpoint.Section[*State]{
	Name: "authors", Since: rule.TopicAuthors,
	Capture: func(st *State) checkpoint.Image {
		a := st.release.ledger.authors
		if a.since == 0 {
			return checkpoint.Image{}
		}
		a.byTopic = slices.Clone(a.byTopic)
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Uints(uint64(a.since), uint64(len(a.byTopic)))
			for _, by := range a.byTopic {
				e.Uint(uint64(by))
			}
		}}
	},
	Load: func(st *State, d *flat.Decoder) {
		a := authors{since: wire.Commit(d.AtMost("the commit number before the first author", uint64(st.entry.Commit)))}
		for range d.List("authors", maxAuthored) {
			a.byTopic = append(a.byTopic, author(d.AtMost("an author", uint64(severalAuthors))))
		}
		if st.release.ledger == nil || a.since == 0 {
			d.Fail("authors without a ledger, or without a beginning")
			return
		}
		st.release.ledger.authors = a
	},
}
