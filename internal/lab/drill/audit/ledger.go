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
	clones   map[scenario.ID]*deviceLedger
	spilled  [][]byte // the marks of devices that have more than fit a deviceLedger
	commit   uint64
	shared   uint64 // see Shares
	writers  int    // devices that have a record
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

// A deviceLedger is a record.Stored without pointers, so that the collector need not visit millions.
type deviceLedger struct {
	replies uint64
	first   [7]byte // the marks, while they fit
	count   uint8   // of those
	spill   uint32  // once they do not, one more than their index in Ledger.spilled
}

type gatewayLedger struct {
	deviceLedger
	session, request uint64 // of the credential's last record, whichever device wrote it
}

// NewLedger returns an empty ledger.
func NewLedger(s *scenario.Scenario) *Ledger {
	l := &Ledger{s: s, groups: make([]groupLedger, len(s.Groups)), clones: map[scenario.ID]*deviceLedger{}}
	for i, g := range s.Groups {
		l.groups[i] = groupLedger{gateways: make([]gatewayLedger, g.Count), offsets: make([]uint64, g.TopicCount())}
		l.groups[i].listeners = make([]record.Sequence, g.Listeners)
	}
	return l
}

// Shares says that other ledgers get some of the log's records through a commit number, so offsets may have gaps until then.
func (l *Ledger) Shares(through uint64) { l.shared = through }

// Count is the number of a group's records so far.
func (l *Ledger) Count(group int) uint64 { return l.groups[group].sequence.Count }

// Add takes the next record. It ignores one outside the groups' topics: a cluster may have other users.
// It also ignores what a fleet wrote before a warm run.
func (l *Ledger) Add(r *Record) {
	if r.Commit <= l.commit {
		l.found.Add(BadNumbering, "commit %d follows commit %d", r.Commit, l.commit)
	}
	if l.commit <= l.shared && r.Commit > l.shared && l.shared != 0 {
		for i := range l.groups {
			clear(l.groups[i].offsets)
		}
	}
	l.commit = r.Commit
	id, n, ok := scenario.Identify(r.Payload)
	inner, ours := strings.CutPrefix(r.Topic, scenario.Root)
	if !ours || scenario.IsEarlier(r.Payload) {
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
	if want := group.offsets[topic]; want != 0 && r.Offset != want && (r.Offset < want || r.Commit > l.shared) {
		l.found.Add(BadNumbering, "commit %d has offset %d in %q, where %d was next", r.Commit, r.Offset, r.Topic, want)
	}
	group.offsets[topic] = r.Offset + 1
	group.last = r.Commit
	if g := &l.s.Groups[id.Group()]; g.Listeners > 0 && g.Listens(g.ListenerOf(topic)) {
		Extend(&group.listeners[g.ListenerOf(topic)], r)
	}

	gateway := &group.gateways[id.Index()]
	if r.Session < gateway.session {
		l.found.Add(TwoSessions, "%q wrote in session %d after session %d", r.Credential, r.Session, gateway.session)
	} else if r.Session == gateway.session && r.Request <= gateway.request {
		l.found.Add(BadNumbering, "%q has request %d after request %d in session %d", r.Credential, r.Request, gateway.request, r.Session)
	}
	gateway.session, gateway.request = r.Session, r.Request

	stored := &gateway.deviceLedger
	if id.Copy() > 0 {
		stored = l.clones[id]
		if stored == nil {
			stored = new(deviceLedger)
			l.clones[id] = stored
		}
	}
	l.mark(stored, id, n, r)
}

func (l *Ledger) damage(r *Record, id scenario.ID, n uint64, topic int) (part string) {
	l.scratch = l.s.Groups[id.Group()].AppendTopic(l.scratch[:0], topic)
	if r.Topic != string(l.scratch) {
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

// marks returns a device's marks, by write number.
func (l *Ledger) marks(d *deviceLedger) []byte {
	if d.spill > 0 {
		return l.spilled[d.spill-1]
	}
	return d.first[:d.count:d.count]
}

// lengthen gives a device room for so many marks, and returns them.
func (l *Ledger) lengthen(d *deviceLedger, count uint64) []byte {
	marks := l.marks(d)
	if len(marks) == 0 {
		l.writers++
	}
	if count <= uint64(len(d.first)) {
		d.count = uint8(count)
		return l.marks(d)
	}
	if d.spill == 0 {
		l.spilled = append(l.spilled, nil)
		d.spill = uint32(len(l.spilled))
	}
	l.spilled[d.spill-1] = append(marks, make([]byte, count-uint64(len(marks)))...)
	return l.marks(d)
}

func (l *Ledger) mark(d *deviceLedger, id scenario.ID, n uint64, r *Record) {
	marks := l.marks(d)
	switch next := uint64(len(marks)); {
	case n > next+maxLeap:
		l.found.Add(Phantom, "commit %d is write %d of %s", r.Commit, n, l.s.Name(id))
		return
	case n >= next:
		marks = l.lengthen(d, n+1)
	case marks[n] != 0:
		l.found.Add(Doubled, "write %d of %s, again at commit %d", n, l.s.Name(id), r.Commit)
		return
	default:
		l.found.Add(Reordered, "write %d of %s took effect after write %d", n, l.s.Name(id), next-1)
		for later, topic := n+1, l.s.Topic(id, n); later < next; later++ {
			if l.s.Topic(id, later) == topic {
				if marks[later] != 0 {
					l.inverted++
				}
				break
			}
		}
	}
	hash, mark := Reply{r.Commit, r.Offset, r.Session, r.Request}.hash(n)
	d.replies, marks[n] = d.replies+hash, mark
}

// Close writes the ledger into an observer's record.
func (l *Ledger) Close(o *record.Observer) {
	o.Stored = make(record.StoredList, 0, l.writers)
	store := func(id scenario.ID, d *deviceLedger) {
		if marks := l.marks(d); len(marks) > 0 {
			o.Stored = append(o.Stored, record.Stored{ID: id, Replies: d.replies, Marks: marks})
		}
	}
	for g, group := range l.groups {
		o.Groups = append(o.Groups, group.sequence)
		if len(l.s.Listeners) > 0 {
			heard := record.Heard{Last: group.last}
			for _, s := range group.listeners {
				heard.Sum.Add(s)
			}
			o.Heard = append(o.Heard, heard)
		}
		for i := range group.gateways {
			store(scenario.NewID(g, 0, i), &group.gateways[i].deviceLedger)
		}
	}
	for id, clone := range l.clones {
		store(id, clone)
	}
	slices.SortFunc(o.Stored, func(a, b record.Stored) int { return cmp.Compare(a.ID, b.ID) })
	o.OutOfOrder = l.inverted
	o.Findings.Merge(l.found)
}
