package broker

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/base/tablehook"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/limits"
	"corvale.example/harrowgate/internal/replica/revocations"
	"corvale.example/harrowgate/internal/replica/topiclog"
	"corvale.example/harrowgate/internal/replica/vsr"
	"corvale.example/harrowgate/session"
)

// A checkpoint holds only what the log determines, so equal logs give equal
// bytes. Fields are LEB128 varints unless a size is given, texts follow their
// length, and lists their count. The store adds the checksum.
//
//	| "HGBROKER" | format | op | commit | time | digest 8 | 7 limits | configured |
//	| bytes | last record | malformed | mismatches |
//	| topics | consumers | revocations | floor | marks | sweep | pending | client table |
//	| sections, from format 2 on |
//
// From format 5 on, the parts that grow with the fleet come first, as the strands of a braid: see strands.go.
//
//	topic:      | name | records | first | last | maker 8, from format 2 on |; first and last are a series
//	consumer:   | name | prefix | owner | position | updated | created, waived, opened and gateway, from format 2 on |
//	            from format 5 on, see package topiclog
//	revocation: | key 16 | issued before | name, or from format 2 on its commit |
//	            from format 2 on, the list follows the last revocation of an edge
//	mark:       | commit | last record | bytes | time |
//	sweep:      | through | topic | through | topic | visited |
//	pending:    | logged | items (op, verdicts) | voided (first, last, logged) |
const checkpointMagic = "HGBROKER"

// A Snapshot is an unchanging image of the state. Any one goroutine may use it.
type Snapshot struct {
	format          wire.Format
	header          checkpoint.Image
	fixed, sections []checkpoint.Image // those that follow one another
	strands         []checkpoint.Image // one for each of strandSections, from format 5 on
	released        bool
}

// Snapshot captures the state without copying any large table.
func (b *Broker) Snapshot() *Snapshot {
	s := &Snapshot{format: b.entry.Format, header: b.captureHeader()}
	for _, part := range fixedParts {
		if !isStrand(&part, b.entry.Format) {
			s.fixed = append(s.fixed, part.Capture(b))
		}
	}
	for _, part := range strandSections(b.entry.Format) {
		s.strands = append(s.strands, part.Capture(b))
	}
	if b.entry.Format.Has(rule.CheckpointSections) {
		s.sections = b.captureSections()
	}
	return s
}

// fixedParts are those of format 1. Unlike sections they have no names in a checkpoint, and are never left out.
var fixedParts = []section{
	sectionOf(topicLogOf, topiclog.TopicsSection),
	sectionOf(topicLogOf, topiclog.PositionsSection),
	joined("revocations, retention and verdicts", sectionOf(revocationsOf, revocations.ListSection), sectionOf(topicLogOf, topiclog.RetentionSection), pendingSection),
	clientsSection,
}

var pendingSection = section{
	Capture: func(b *Broker) checkpoint.Image {
		verdicts := pending{items: slices.Clone(b.pending.items), logged: b.pending.logged, voided: b.pending.voided}
		return checkpoint.Image{Write: verdicts.encode}
	},
	Load: func(b *Broker, d *flat.Decoder) { b.pending.decode(d, b.entry.Op) },
}

var clientsSection = section{
	Name: "client table", Share: 6,
	Capture: func(b *Broker) checkpoint.Image {
		table := tablehook.Of(b.table).SnapshotOnce()
		return checkpoint.Image{Release: table.Release, Write: func(e *flat.Encoder) { e.Embed(table) }}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		var err error
		if b.table, err = session.Load(d.Rest()); err != nil {
			d.Fail("%w", err)
		} else if b.table.Limits() != b.limits.Current().ClientTable() || b.table.Commit() > b.entry.Commit {
			d.Fail("the client table belongs to another state")
		}
	},
}

// Release ends a snapshot that will not be written. Repeats do nothing.
func (s *Snapshot) Release() {
	for _, im := range slices.Concat(s.fixed, s.sections, s.strands) {
		if im.Release != nil {
			im.Release()
		}
	}
	*s = Snapshot{released: true}
}

// WriteTo writes the checkpoint and releases the snapshot.
func (s *Snapshot) WriteTo(w io.Writer) (int64, error) {
	if s.released {
		return 0, errors.New("the snapshot has been released")
	}
	defer s.Release()
	e := flat.NewEncoder(w)
	e.Raw([]byte(checkpointMagic))
	e.Uint(uint64(s.format) | uint64(wire.Flag(checkpoint.SeriesOf(s.format).Steps, stepsFlag)))
	s.header.Write(e)
	e.Embed(strands{strandSections(s.format), s.strands})
	for _, im := range s.fixed {
		im.Write(e)
	}
	if s.format.Has(rule.CheckpointSections) {
		writeSections(e, s.sections)
	}
	return e.Flush()
}

// Load reads a checkpoint, which must be all that r holds, into a new Broker.
func Load(r io.Reader) (*Broker, error) {
	b := empty()
	if err := b.load(bufio.NewReaderSize(r, 16<<10)); err != nil {
		return nil, fmt.Errorf("load checkpoint: %w", err)
	}
	b.publish()
	return b, nil
}

// Replace gives b the state of loaded, which must not be used again. Readers of
// b stay valid.
func (b *Broker) Replace(loaded *Broker) {
	loaded.topicLog.Succeed(b.topicLog) // which closes the latch
	defer b.scouting.latch.Open()
	b.mu.Lock()
	defer b.mu.Unlock()
	loaded.entry.Clock = b.entry.Clock // a checkpoint has none
	loaded.lineage.Succeed(b.lineage)
	b.state, b.pending = loaded.state, loaded.pending
	b.publish()
}

func (b *Broker) load(r *bufio.Reader) error {
	d := flat.NewDecoder(r)
	var magic [len(checkpointMagic)]byte
	d.Raw(magic[:])
	if string(magic[:]) != checkpointMagic {
		d.Fail("it does not start with %q", checkpointMagic)
	}
	format := d.Uint()
	steps := format&stepsFlag != 0 && wire.Format(format&^stepsFlag).Has(rule.CommitNumbersAsSteps)
	if steps {
		format &^= stepsFlag
	}
	b.topicLog.BeginLoad(steps)
	if format == 0 || format > uint64(wire.LatestFormat) {
		d.Fail("format version %d is not supported; this build reads up to version %d", format, wire.LatestFormat)
	}
	b.entry.Format = wire.Format(format)
	b.loadHeader(d)
	b.loadStrands(d)
	for _, part := range fixedParts {
		if d.Err() == nil && !isStrand(&part, b.entry.Format) {
			part.Load(b, d)
		}
	}
	if d.Err() == nil && b.entry.Format.Has(rule.CheckpointSections) {
		b.loadSections(d)
	}
	if d.Err() == nil && b.entry.Format.Has(rule.CheckpointSections) {
		b.topicLog.FinishLoad(d)
	}
	if d.Err() != nil {
		return d.Err()
	}
	switch _, err := d.Rest().ReadByte(); {
	case err == nil:
		return errors.New("there are bytes after its end")
	case !errors.Is(err, io.EOF):
		return err
	}
	return nil
}

func (p *pending) encode(e *flat.Encoder) {
	count := uint64(0)
	for items := p.items; len(items) > 0; count++ {
		_, _, items = nextItem(items)
	}
	e.Uints(uint64(p.logged), count)
	for items := p.items; len(items) > 0; {
		op, verdicts, rest := nextItem(items)
		e.Uint(uint64(op))
		e.Bytes(verdicts)
		items = rest
	}
	e.Uint(uint64(len(p.voided)))
	for _, s := range p.voided {
		e.Uints(uint64(s.first), uint64(s.last), uint64(s.logged))
	}
}

func (p *pending) decode(d *flat.Decoder, applied vsr.Op) {
	p.logged = vsr.Op(d.AtMost("the logged op", uint64(applied)))
	previous := p.logged
	for range d.List("pending entries", uint64(applied)) {
		op := vsr.Op(d.AtMost("a pending op", uint64(applied)))
		if op <= previous {
			d.Fail("the verdicts of op %d are out of order", op)
		}
		p.add(op, d.Bytes("the length of an entry's verdicts", vsr.MaxBody))
		previous = op
	}
	for range d.List("voided commands", math.MaxInt32) {
		p.voided = append(p.voided, span{wire.Commit(d.Uint()), wire.Commit(d.Uint()), vsr.Op(d.Uint())})
	}
}

// stepsFlag in a checkpoint's format says that its series are written as steps. Early format 4 lacks it.
const stepsFlag = 1 << 6

func (b *Broker) captureHeader() checkpoint.Image {
	h, inForce, mismatches := *b.entry, limits.HeaderSection.Capture(b.limits), b.mismatches
	return checkpoint.Image{Write: func(e *flat.Encoder) {
		e.Uints(uint64(h.Op), uint64(h.Commit), uint64(h.Time))
		e.Word(h.Digest)
		inForce.Write(e)
		e.Uints(h.Bytes, uint64(h.LastRecord), h.Malformed, mismatches)
	}}
}

func (b *Broker) loadHeader(d *flat.Decoder) {
	h := b.entry
	h.Op, h.Commit, h.Time, h.Digest = vsr.Op(checkpoint.Bounded(d)), wire.Commit(checkpoint.Bounded(d)), time.Duration(checkpoint.Bounded(d)), d.Word()
	limits.HeaderSection.Load(b.limits, d)
	h.Bytes, h.LastRecord, h.Malformed, b.mismatches = d.Uint(), wire.Commit(d.Uint()), d.Uint(), d.Uint()
}
