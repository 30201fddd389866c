package volume

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// words is a Decoder of entries whose bodies are their topics. Each carries the verdicts of the third before it.
type words struct{}

func (words) Decode(_ []wire.Record, e *vsr.Entry, want func([]byte) bool, carried func(vsr.Op, []byte)) []wire.Record {
	if e.Op > 3 {
		carried(e.Op-3, nil)
	}
	for _, topic := range strings.Fields(string(e.Body())) {
		want([]byte(topic))
	}
	return nil
}

// A store is a Shelf and a Source.
type store struct {
	objects map[string][]byte
	read    int
}

func (s *store) Begin(Span, bool) (*blocks.Writer, error) {
	return blocks.NewWriter(blocks.Object{Name: fmt.Sprint("o", len(s.objects)), Key: blocks.Key{1, byte(len(s.objects)), byte(len(s.objects) >> 8)}}, []byte("header")), nil
}

func (s *store) Put(w *blocks.Writer) error {
	s.objects[w.Name] = w.Bytes()
	return nil
}

func (s *store) Load(parts ...Part) (contents []*Content, _ error) {
	for _, r := range Ranges(parts, 4096) {
		name, offset, length := r.Where()
		object := s.objects[name]
		s.read += length
		for i := range r {
			c, err := r.Open(i, object[min(offset, len(object)):min(offset+length, len(object))], nil)
			if err != nil {
				return nil, err
			}
			contents = append(contents, c)
		}
	}
	return contents, nil
}

func (s *store) prove(l Label) error {
	p := NewProof(l, words{})
	for parts := p.Next(3000); len(parts) > 0; parts = p.Next(3000) {
		contents, err := s.Load(parts...)
		for i := 0; err == nil && i < len(contents); i++ {
			err = p.Take(contents[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// makeLog returns entries from op 100 on, of which some have no numbers.
func makeLog(r *rand.Rand, count, perEntry, meters int) (entries []vsr.Entry) {
	h := vsr.Header{Op: 99, Last: 5000, Kind: vsr.KindBatch, Clock: 1000}
	for range count {
		body := make([]byte, vsr.HeaderSize)
		h.Numbers = uint32(r.IntN(2 * perEntry))
		for range h.Numbers {
			body = fmt.Appendf(body, "m/%d/%x ", r.IntN(1+r.IntN(meters)), r.Uint64()%2)
		}
		h.Op, h.Parent, h.Last, h.Clock = h.Op+1, h.Sum, h.Last+wire.Commit(h.Numbers), h.Clock+r.Uint64N(3)
		entries = append(entries, vsr.Seal(h, body))
		h = entries[len(entries)-1].Header
	}
	return entries
}

var tiny = Shape{Block: 300, Leaf: 60, Object: 1000, Fanout: 4}

func bind(t testing.TB, entries []vsr.Entry, shape Shape, tamper func(*Binder)) (*store, Label) {
	s, b := &store{objects: map[string][]byte{}}, new(Binder)
	for piece := range slices.Chunk(entries, 17) {
		w, _ := s.Begin(Span{}, false)
		b.Add(Pack(w, piece, words{}, shape.Block))
		_ = s.Put(w)
	}
	if tamper != nil {
		tamper(b)
	}
	bound, err := b.Bind(shape, s)
	label, failure := ReadLabel(bound.Append(nil))
	if err != nil || failure != nil || label != bound {
		t.Fatal(label, bound, err, failure)
	}
	return s, label
}

func TestAReaderFindsEveryEntryByItsOpNumberTopicAndDate(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		entries := makeLog(random, 1+random.IntN(400), 3, 500)
		s, label := bind(t, entries, tiny, nil)
		r, err := Open(s, &label)
		if err = errors.Join(err, s.prove(label)); err != nil {
			t.Fatal(err)
		}
		for i, e := range entries {
			rows, _ := r.Needed(e.Op, 1<<30)
			got, err := r.Entries(rows...)
			if err != nil || got[e.Op-got[0].Op].Sum != e.Sum || got[len(got)-1].Op < e.Op+3 && i+3 < len(entries) && rows[0].Last+3 <= label.Last {
				t.Fatalf("op %d and its verdicts are not in %+v: %v", e.Op, rows, err)
			}
			if rows, _ = r.RowsAt(e.Last); e.Numbers > 0 && (rows[0].First > e.Op || rows[0].Last < e.Op) {
				t.Fatalf("number %d is not in %+v", e.Last, rows[0])
			}
			through, _ := r.Older(0, label.Commit, func(s Stamp) bool { return s.Clock < e.Clock })
			first := slices.IndexFunc(entries, func(other vsr.Entry) bool { return other.Numbers > 0 && other.Clock >= e.Clock })
			if rows, _ = r.RowsAt(through + 1); first >= 0 && (through >= entries[first].First() || entries[first].Op > rows[0].Last+12) {
				t.Fatalf("the records through %d are said to be older than entry %d", through, entries[first].Op)
			}
		}
		narrow := 0
		for range 200 {
			prefix := fmt.Sprintf("m/%d/0", random.IntN(520))
			prefix = prefix[:len(prefix)-random.IntN(4)]
			var want []vsr.Op
			for _, e := range entries {
				if strings.Contains(" "+string(e.Body()), " "+prefix) {
					want = append(want, e.Op)
				}
			}
			ops, sparse, _, err := r.Find([][]byte{[]byte(prefix)})
			if err != nil || sparse && !slices.Equal(ops, want) {
				t.Fatalf("%q is in %v, and not in %v: %v", prefix, want, ops, err)
			} else if sparse {
				narrow++
			}
		}
		if narrow < 100 {
			t.Errorf("the index answered only %d searches", narrow)
		}
	}
}

func TestAProofFindsAnyChangedByteAndAnyLie(t *testing.T) {
	entries := makeLog(rand.New(rand.NewPCG(1, 0)), 60, 3, 50)
	s, label := bind(t, entries, tiny, nil)
	for name, object := range s.objects {
		for at := len("header"); at < len(object); at += 7 {
			object[at] ^= 4
			if err := s.prove(label); !IsDamage(err) || !strings.HasPrefix(err.Error(), name+" is damaged") {
				t.Fatalf("with byte %d of %s changed, the proof gives %v", at, name, err)
			}
			object[at] ^= 4
		}
	}
	for lie, tamper := range map[string]func(*Binder){
		"a topic is left out": func(b *Binder) {
			delete(b.topics, slices.Sorted(maps.Keys(b.topics))[5])
		},
		"a topic is added":          func(b *Binder) { b.mention([]byte("x"), b.Last) },
		"a block has another's ref": func(b *Binder) { b.rows[3].Ref = b.rows[4].Ref },
		"a block is dated wrongly":  func(b *Binder) { b.rows[3].Stamp.Clock-- },
		"a block is left out":       func(b *Binder) { b.rows = slices.Delete(b.rows, 3, 4) },
		"the last sum is another":   func(b *Binder) { b.sum++ },
		"it claims a further op":    func(b *Binder) { b.Last++ },
	} {
		if s, label := bind(t, entries, tiny, tamper); !IsDamage(s.prove(label)) {
			t.Errorf("it is proved although %s", lie)
		}
	}
}

func TestOneTopicAmongManyCostsAFewPages(t *testing.T) {
	s, label := bind(t, makeLog(rand.New(rand.NewPCG(1, 0)), 2000, 300, 300_000), Usual, nil)
	r, _ := Open(s, &label)
	ops, sparse, _, err := r.Find([][]byte{[]byte("m/123456/")})
	if !sparse || len(ops) == 0 || s.read > 64<<10 {
		t.Errorf("it reads %d bytes to find %v, %v", s.read, ops, err)
	}
	before := s.read
	if _, sparse, _, _ := r.Find([][]byte{[]byte("m/")}); sparse || s.read-before > 16<<10 {
		t.Errorf("it reads %d bytes to find that all topics match", s.read-before)
	}
}

func TestAWideSearchEndsOnceItHasFoundTooMuch(t *testing.T) {
	s, label := bind(t, makeLog(rand.New(rand.NewPCG(1, 0)), 2000, 300, 1000), Usual, nil)
	r, _ := Open(s, &label)
	r.Bytes *= 1000 // as if the records had payloads, so that the index is a small part
	before := s.read
	if _, sparse, cost, err := r.Find([][]byte{[]byte("m/")}); sparse || err != nil || cost == 0 || cost > (s.read-before)/4 {
		t.Errorf("it decodes %d bytes of the %d that it has read, and finds %v, %v", cost, s.read-before, sparse, err)
	}
}

func FuzzParse(f *testing.F) {
	s, label := bind(f, makeLog(rand.New(rand.NewPCG(1, 0)), 20, 3, 50), tiny, nil)
	head, _ := label.Head.Open(s.objects[label.Head.Name][label.Head.Offset:])
	f.Add(head)
	f.Add(label.Append(nil))
	f.Fuzz(func(_ *testing.T, contents []byte) {
		_, _ = ReadLabel(contents)
		_, _ = blocks.Join(blocks.Key{}, contents, 0, 1<<20)
		for kind := KindHead; kind <= KindLeaf; kind++ {
			if c, err := Parse(kind, contents); err == nil {
				p := NewProof(label, words{})
				p.queue[0].Kind = kind
				_ = p.Take(c)
			}
		}
	})
}

// BenchmarkBinding is what a backup spends on the index of each record, among a million topics.
func BenchmarkBinding(b *testing.B) {
	entries := makeLog(rand.New(rand.NewPCG(1, 0)), 10_000, 400, 500_000)
	for b.Loop() {
		bind(b, entries, Usual, nil)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(entries[len(entries)-1].Last-5000), "ns/record")
}
