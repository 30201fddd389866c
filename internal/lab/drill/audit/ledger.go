package audit

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// Record is a write that took effect, as a reader gets it.
type Record struct {
	Commit     uint64
	Topic      string
	Offset     uint64
	Credential string
	Session    uint64
	Request    uint64
	Payload    []byte
	Time       time.Time
	Tag        uint64
}

// Extend adds r to the end of a sequence.
func Extend(s *record.Sequence, r *Record) {
	digest := s.Digest
	for _, word := range [...]uint64{
		r.Commit, r.Offset, r.Session, r.Request,
		xxh3.HashString(r.Topic), xxh3.HashString(r.Credential), xxh3.Hash(r.Payload),
	} {
		digest = (bits.RotateLeft64(digest, 29) ^ word) * 0x9E3779B97F4A7C15
	}
	s.Count, s.Digest = s.Count+1, scenario.Mix(digest)
}

// maxLeap is how far a write's number may lie beyond its device's last record. It keeps
// a damaged number from costing memory.
const maxLeap = 1 << 20

// Ledger takes every record of a run in commit order.
type Ledger struct {
	s        *scenario.Scenario
	groups   []groupLedger
	clones   map[scenario.ID]*record.Stored
	commit   uint64
	inverted uint64
	found    record.Findings
	scratch  []byte
}

type groupLedger struct {
	sequence  record.Sequence
	gateways  []gatewayLedger
	listeners []record.Sequence
	last      uint64   // commit number
	offsets   []uint64 // by topic: the offset expected next, 0 before the first record
}

type gatewayLedger struct {
	stored           record.Stored
	session, request uint64 // of the credential's last record, whichever device wrote it
}

// NewLedger returns an empty ledger.
func NewLedger(s *scenario.Scenario) *Ledger {
	l := &Ledger{s: s, groups: make([]groupLedger, len(s.Groups)), clones: map[scenario.ID]*record.Stored{}}
	for i, g := range s.Groups {
		l.groups[i] = groupLedger{gateways: make([]gatewayLedger, g.Count), offsets: make([]uint64, len(g.Topics))}
		l.groups[i].listeners = make([]record.Sequence, g.Listeners)
	}
	return l
}

// Count is the number of a group's records so far.
func (l *Ledger) Count(group int) uint64 { return l.groups[group].sequence.Count }

// Add takes the next record. It ignores one outside the groups' topics: a cluster may have other users.
func (l *Ledger) Add(r *Record) {
	if r.Commit <= l.commit {
		l.found.Add(BadNumbering, "commit %d follows commit %d", r.Commit, l.commit)
	}
	l.commit = r.Commit
	id, n, ok := scenario.Identify(r.Payload)
	inner, ours := strings.CutPrefix(r.Topic, scenario.Root)
	if !ours {
		return
	}
	name, _, _ := strings.Cut(inner, "/")
	if !ok || !l.s.Has(id) || l.s.Groups[id.Group()].Name != name {
		if g := slices.IndexFunc(l.s.Groups, func(g scenario.Group) bool { return g.Name == name }); g >= 0 && name != inner {
			Extend(&l.groups[g].sequence, r)
			l.found.Add(Phantom, "commit %d in %q", r.Commit, r.Topic)
		}
		return
	}
	group := &l.groups[id.Group()]
	Extend(&group.sequence, r)
	topic := l.s.Topic(id, n)
	if part := l.damage(r, id, n, topic); part != "" {
		l.found.Add(Damaged, "commit %d, write %d of %s, has the wrong %s", r.Commit, n, l.s.Name(id), part)
	}
	if want := group.offsets[topic]; want != 0 && r.Offset != want {
		l.found.Add(BadNumbering, "commit %d has offset %d in %q, where %d was next", r.Commit, r.Offset, r.Topic, want)
	}
	group.offsets[topic] = r.Offset + 1
	group.last = r.Commit
	if len(group.listeners) > 0 {
		Extend(&group.listeners[l.s.Groups[id.Group()].ListenerOf(topic)], r)
	}

	gateway := &group.gateways[id.Index()]
	if r.Session < gateway.session {
		l.found.Add(TwoSessions, "%q wrote in session %d after session %d", r.Credential, r.Session, gateway.session)
	} else if r.Session == gateway.session && r.Request <= gateway.request {
		l.found.Add(BadNumbering, "%q has request %d after request %d in session %d", r.Credential, r.Request, gateway.request, r.Session)
	}
	gateway.session, gateway.request = r.Session, r.Request

	stored := &gateway.stored
	if id.Copy() > 0 {
		stored = l.clones[id]
		if stored == nil {
			stored = new(record.Stored)
			l.clones[id] = stored
		}
	}
	stored.ID = id
	l.mark(stored, n, r)
}

func (l *Ledger) damage(r *Record, id scenario.ID, n uint64, topic int) (part string) {
	if r.Topic != l.s.Groups[id.Group()].Topics[topic] {
		return "topic"
	}
	l.scratch = AppendCredential(l.scratch[:0], l.s, id)
	if string(l.scratch) != strings.TrimSuffix(r.Credential, FirstGroup) {
		return "credential"
	}
	l.scratch = l.s.Payload(l.scratch, id, n)
	if !bytes.Equal(l.scratch, r.Payload) {
		return "payload"
	}
	return ""
}

func (l *Ledger) mark(d *record.Stored, n uint64, r *Record) {
	switch next := uint64(len(d.Marks)); {
	case n > next+maxLeap:
		l.found.Add(Phantom, "commit %d is write %d of %s", r.Commit, n, l.s.Name(d.ID))
		return
	case n >= next:
		d.Marks = append(d.Marks, make([]byte, n+1-next)...)
	case d.Marks[n] != 0:
		l.found.Add(Doubled, "write %d of %s, again at commit %d", n, l.s.Name(d.ID), r.Commit)
		return
	default:
		l.found.Add(Reordered, "write %d of %s took effect after write %d", n, l.s.Name(d.ID), next-1)
		for later, topic := n+1, l.s.Topic(d.ID, n); later < next; later++ {
			if l.s.Topic(d.ID, later) == topic {
				if d.Marks[later] != 0 {
					l.inverted++
				}
				break
			}
		}
	}
	hash, mark := Reply{r.Commit, r.Offset, r.Session, r.Request}.hash(n)
	d.Replies, d.Marks[n] = d.Replies+hash, mark
}

// Close writes the ledger into an observer's record.
func (l *Ledger) Close(o *record.Observer) {
	for _, group := range l.groups {
		o.Groups = append(o.Groups, group.sequence)
		if len(l.s.Listeners) > 0 {
			heard := record.Heard{Last: group.last}
			for _, s := range group.listeners {
				heard.Sum.Add(s)
			}
			o.Heard = append(o.Heard, heard)
		}
		for _, gateway := range group.gateways {
			if len(gateway.stored.Marks) > 0 {
				o.Stored = append(o.Stored, gateway.stored)
			}
		}
	}
	for _, clone := range l.clones {
		o.Stored = append(o.Stored, *clone)
	}
	slices.SortFunc(o.Stored, func(a, b record.Stored) int { return cmp.Compare(a.ID, b.ID) })
	o.OutOfOrder = l.inverted
	o.Findings.Merge(l.found)
}
