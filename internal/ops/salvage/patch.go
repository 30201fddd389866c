package salvage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// ErrHoleAboveArchive refuses a salvage whose survivor has a hole just where its archive ends, while the archive's store does not give that end.
var ErrHoleAboveArchive = errors.New("the replica's log has a hole, and older unread records are in the archive")

// A patch takes a successor past the holes in its survivor's log, if older records are in the archive. A bridge would have to copy all of those.
//
// It fills the holes from the archive's volumes, as far as those have the entries. It puts empty entries in the place of the rest, whose records are
// then given up. The later entries get new checksums, so that the log is one hash chain again. Their records stay as they were.
type patch struct {
	survivor *remnant
	state    *broker.Broker
	seam     *Seam

	last   vsr.Header // of the successor's log
	sum    uint64     // that the survivor's log had there, or 0 after an empty entry
	losses []archived.Loss
	unread error // why a store did not say whether it has some of the lost entries
}

// needsPatch reports whether a log has a hole above its local floor, and an archive below that.
func needsPatch(state *broker.Broker, hole vsr.Op, above bound) bool {
	return hole > 0 && above.last > state.Spent() && state.LocalFloor() > state.Floor()
}

// write stores the log from the local floor through the head, and returns that head with its new checksum.
// The target's checkpoint is empty until finish.
func (p *patch) write(target *store.Store, head vsr.Header) (vsr.Header, error) {
	next, err := p.first()
	for err == nil && next <= head.Op {
		var entries []vsr.Entry
		if entries, err = p.read(next); err != nil {
			break
		}
		entries = entries[:min(len(entries), int(head.Op-next+1))]
		next += vsr.Op(len(entries))
		begins := p.last.Op == 0
		for i := range entries {
			if e := &entries[i]; p.last.Op > 0 && e.Parent != p.last.Sum {
				e.Parent = p.last.Sum
				*e = vsr.Seal(e.Header, bytes.Clone(e.Bytes))
			}
			p.last = entries[i].Header
		}
		if begins {
			err, entries = errors.Join(target.StartAt(entries[0].Header, new(bytes.Buffer)), target.Fill(entries[:1])), entries[1:]
		}
		if err == nil && len(entries) > 0 {
			err = target.Append(entries)
		}
	}
	head.Sum = p.last.Sum
	return head, err
}

// pieceOf returns that of the survivor's log which has an op.
func (p *patch) pieceOf(op vsr.Op) piece {
	pieces := p.survivor.pieces
	if at := sort.Search(len(pieces), func(i int) bool { return pieces[i].to >= op }); at < len(pieces) {
		return pieces[at]
	}
	return piece{from: op, to: math.MaxUint64}
}

// first returns an op from which on a replica has all that it needs.
func (p *patch) first() (vsr.Op, error) {
	number, proved := p.state.LocalFloor()+1, p.state.Archiving().Proved()
	if at := slices.IndexFunc(p.survivor.pieces, func(p piece) bool { return p.last >= number }); !p.survivor.pieces[at].lost {
		return p.survivor.Locate(number), nil
	}
	err := errors.New("its last entries are given up")
	if at := slices.IndexFunc(proved, func(v archived.Volume) bool { return v.Commit >= number }); at >= 0 && proved[at].After < number {
		var r volume.Reader
		var rows []volume.Row
		if r, err = volume.Open(p.seam.Stores(proved[at].Store), new(p.seam.OldLocks.Unlock(proved[at].Label))); err == nil {
			rows, err = r.RowsAt(number)
		}
		if err == nil {
			return rows[0].First, nil
		}
	}
	return 0, refusal(err)
}

func refusal(why error) error {
	return fmt.Errorf("%w. The hole is at the archive's end, and %w; let this machine read the archive's store, restore the backup, or salvage another replica", ErrHoleAboveArchive, why)
}

// original returns some of the survivor's entries from an op on, from its disk or else from a volume.
func (p *patch) original(op vsr.Op, size int) (entries []vsr.Entry, err error) {
	at, volumes := p.pieceOf(op), p.state.Archiving().All()
	if !at.lost {
		entries, err = p.survivor.source.Read(op, size)
	} else if i := archived.Search(volumes, op); i < len(volumes) && volumes[i].First <= op {
		if entries, err = volume.ReadFrom(p.seam.Stores(volumes[i].Store), new(p.seam.OldLocks.Unlock(volumes[i].Label)), op, int64(size)); err != nil {
			err = fmt.Errorf("in %s, %w", volumes[i].Store, err)
		}
	} else {
		err = errNoVolume
	}
	return entries[:min(vsr.Op(len(entries)), at.to-op+1)], err
}

var errNoVolume = errors.New("no volume has the entry")

// read returns the successor's entries from an op on, but for their checksums.
func (p *patch) read(op vsr.Op) ([]vsr.Entry, error) {
	at, proved := p.pieceOf(op), p.state.Archiving().Proved()
	entries, err := p.original(op, chunkBytes)
	if err == nil && at.lost && p.last.Op > 0 && entries[0].Parent != p.sum {
		err = errNoVolume // of this log
	}
	switch {
	case err == nil:
		p.sum = entries[len(entries)-1].Sum
		return entries, nil
	case !at.lost:
		return nil, err
	case archived.Search(proved, op) < len(proved): // other backups find a proved volume's entries by their checksums
		return nil, refusal(err)
	case !errors.Is(err, errNoVolume) && !volume.IsDamage(err):
		p.unread = cmp.Or(p.unread, err)
	}
	after, err := p.judgedThrough(op)
	if err != nil {
		return nil, refusal(err)
	}
	h := p.last
	h.Last, p.sum = max(h.Last, at.last), 0
	p.losses, entries = append(p.losses, archived.Loss{First: op, Last: at.to, After: after, Through: h.Last}), nil
	for h.Op = op; h.Op <= at.to; h.Op++ {
		entries = append(entries, backup.StandIn(h))
	}
	return entries, nil
}

// judgedThrough returns the commit number through which the records before a lost entry can be read. The verdicts on later ones may be lost with it.
func (p *patch) judgedThrough(lost vsr.Op) (wire.Commit, error) {
	through, decoder := p.last.Last, broker.NewBareDecoder()
	var judged vsr.Op
	if n := len(p.losses); n > 0 {
		judged = p.losses[n-1].Last
	}
	spared := p.judgedLater(lost)
	for op := lost - 1; op > judged; op-- {
		entries, err := p.original(op, 1)
		if errors.Is(err, errNoVolume) || err == nil && entries[0].Last <= p.state.Floor() { // it is released or given up
			break
		} else if err != nil {
			return 0, err
		}
		decoder.Decode(nil, &entries[0], func([]byte) bool {
			if op < spared {
				through = min(through, entries[0].First()-1)
			}
			return false
		}, func(of vsr.Op, _ []byte) { judged = max(judged, of) })
	}
	return through, nil
}

// judgedLater returns the op from which all entries before a lost one have their verdicts in the intact entries after the hole.
func (p *patch) judgedLater(lost vsr.Op) vsr.Op {
	first, last, decoder := lost, vsr.Op(0), p.state.NewDecoder()
	for op := p.pieceOf(lost).to + 1; last+1 < lost; op++ {
		if p.pieceOf(op).lost {
			return lost
		}
		entries, err := p.survivor.source.Read(op, 1)
		if err != nil || len(entries) == 0 {
			return lost
		}
		decoder.Decode(nil, &entries[0], func([]byte) bool { return false }, func(of vsr.Op, _ []byte) { first, last = min(first, of), max(last, of) })
	}
	return first
}

// finish follows the seam. It makes the state the successor's only checkpoint.
func (p *patch) finish(target *store.Store, head vsr.Header) (*Holes, error) {
	holes, err := p.lose()
	if err != nil {
		return nil, err
	}
	return holes, target.Rebase(head, replica.Snapshot(p.state))
}

// lose has the state tell readers of the lost records, and returns those.
func (p *patch) lose() (*Holes, error) {
	if len(p.losses) == 0 {
		return nil, nil
	}
	holes, before := &Holes{Through: uint64(p.state.Floor()), Lost: []Loss{}, Patched: true}, p.state.Holes()
	if p.unread != nil {
		holes.Unread = p.unread.Error()
	}
	err := p.state.MakeHoles(slices.DeleteFunc(p.losses, func(l archived.Loss) bool { return l.After == l.Through }))
	for _, h := range p.state.Holes() {
		if !slices.Contains(before, h) {
			holes.Spans = append(holes.Spans, Span{uint64(h.After), uint64(h.Through)})
		}
	}
	return holes, err
}
