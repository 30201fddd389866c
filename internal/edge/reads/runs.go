package reads

import (
	"sort"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Every edge gets every fleet command, and few of its recipients will ask this one. So a stem keeps a wire.Run as it came,
// and only notes each recipient on the Board. A record is made of it when somebody reads that.

// A keptRun takes keptRunOverhead and its backlinks, beside its bytes in a chunk.
type keptRun struct {
	wire.Run
	// backlinks are those of the prefixes that end after Topic.Before. Whoever follows a shorter one is served by a scan.
	backlinks backlinks
}

const keptRunOverhead, backlinkSize = 384, 24

func lastOf(run *wire.Run) wire.Commit { return run.Shared.Commit + wire.Commit(run.Count-1) }

// runScratch is space for the prefixes of one run.
type runScratch struct {
	hashes []uint64
	topic  []byte
}

// shareRun is shareRecord for each record of a run.
func (c *Core) shareRun(run *wire.Run, to *sharing) {
	f, start := &c.feed, run.Topic.Before
	byRecord := f.subscriptions.HasLonger(start)
	f.subscriptions.Each(start, func(s *subscription) {
		if s.keepsRun = s.active && s.stem != nil && run.Count > 1 && !s.isRead(c.now); s.keepsRun {
			c.keepRun(s, run, to)
		} else {
			byRecord = true
		}
	})
	for i, entries := 0, run.Entries; byRecord && i < run.Count; i++ {
		middle, offset, rest := entries.Next()
		entries, f.scratch.topic = rest, run.Topic.AppendTopic(f.scratch.topic[:0], middle)
		var r wire.Record
		var kept record
		f.subscriptions.Each(f.scratch.topic, func(s *subscription) {
			if s.keepsRun && len(s.prefix) <= len(start) || !s.active {
				return
			}
			if kept.bytes == nil {
				kept = recordOf(run, i, middle, offset, &r)
				to.bytes += cap(kept.bytes)
			}
			c.shareRecord(s, &r, kept, to)
		})
	}
}

// recordOf makes record i of a run, given its entry, and decodes it too.
func recordOf(run *wire.Run, i int, middle []byte, offset uint64, r *wire.Record) record {
	bytes := run.AppendStamped(make([]byte, 0, run.Shared.StampedSize()+len(middle)), i, middle, offset)
	_, _ = r.NextStamped(bytes) // the feed has checked the run
	return keep(r, bytes)
}

// keepRun is noteRecord for all of a run.
func (c *Core) keepRun(sub *subscription, run *wire.Run, to *sharing) {
	links, hashes := c.linkRun(run)
	waiting, r := &c.listeners.byPrefix, run.Shared
	turnTo := func(commit wire.Commit, entry wire.RunEntries) {
		middle, _, _ := entry.Next()
		r.Commit, r.Session, r.Topic = commit, wire.SessionID(commit), run.Topic.AppendTopic(c.feed.scratch.topic[:0], middle)
	}
	for i, hash := range hashes {
		if i%fetchedAtOnce == 0 {
			waiting.index.Fetch(hashes[i:min(i+fetchedAtOnce, len(hashes))])
		}
		if link := links[i]; waiting.index.Find(hash, nil) != 0 {
			turnTo(link.commit, run.Entries[link.entry:])
			c.wakeListeners(sub.stem, waiting.find(hash, r.Topic[:link.length]), &r)
		}
	}
	c.board.noteAll(hashes, links)
	turnTo(lastOf(run), run.Entries) // any topic will do for the prefixes that all share
	for prefix := range sub.stem.prefixesOf(run.Topic.Before) {
		c.wakeListeners(sub.stem, waiting.get(prefix), &r)
		c.board.note(prefix, r.Commit)
	}
	sub.runs, sub.since = append(sub.runs, &keptRun{*run, links}), r.Commit
	to.bytes += keptRunOverhead + cap(links)*backlinkSize
	to.took(sub, run.Shared.StampedSize()+len(run.Entries))
}

// linkRun returns a run's backlinks, which lead nowhere yet, and in scratch space the hashes of their prefixes.
func (c *Core) linkRun(run *wire.Run) (links backlinks, hashes []uint64) {
	links, hashes, topic := make(backlinks, 0, run.Count), c.feed.scratch.hashes[:0], c.feed.scratch.topic
	for commit, entries := run.Shared.Commit, run.Entries; len(entries) > 0; commit++ {
		middle, _, rest := entries.Next()
		topic = run.Topic.AppendTopic(topic[:0], middle)
		for end := len(run.Topic.Before) + 1; end <= len(topic); end++ {
			if topic[end-1] == '/' {
				links = append(links, backlink{commit: commit, length: uint8(end), entry: uint32(len(run.Entries) - len(entries))})
				hashes = append(hashes, c.board.hasher.of(topic[:end]))
			}
		}
		entries = rest
	}
	c.feed.scratch = runScratch{hashes, topic}
	return links, hashes
}

// runWith returns the run that has a commit number, or nil.
func (s *subscription) runWith(commit wire.Commit) *keptRun {
	at := sort.Search(len(s.runs), func(i int) bool { return lastOf(&s.runs[i].Run) >= commit })
	if at == len(s.runs) || s.runs[at].Shared.Commit > commit {
		return nil
	}
	return s.runs[at]
}

// forgetRuns drops those that have any record at or below a commit number.
func (s *subscription) forgetRuns(through wire.Commit) {
	for len(s.runs) > 0 && s.runs[0].Shared.Commit <= through {
		s.runs[0], s.runs = nil, s.runs[1:]
	}
}
