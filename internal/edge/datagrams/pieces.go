package datagrams

import (
	"container/list"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A submit that does not fit a datagram comes in pieces. Each piece is a request like any
// other, with its own seal, time and id, so nothing is kept for a stranger or a replay.
// Only the last to arrive is answered, out of its own credit.
const (
	// assemblyLife is how long the rest of a frame may take, as on a link of 2 kB/s.
	assemblyLife = 5 * time.Second
	// maxAssemblies bounds one credential's unfinished frames, and maxAssemblyBytes
	// everybody's. At either limit the oldest is dropped, and its gateway repeats it.
	maxAssemblies    = 8
	maxAssemblyBytes = 16 << 20
	// assemblyOverhead is about what one takes beside its frame.
	assemblyOverhead = 256
)

type assembly struct {
	wire.Assembly
	key    wire.Key
	issued uint64 // pieces under another certificate have other rights
	began  time.Duration
	place  *list.Element
}

type assemblies struct {
	byKey map[wire.Key][]*assembly // oldest first
	all   list.List                // of *assembly, oldest first
	bytes int
}

func (as *assemblies) find(a *Arrival) *assembly {
	for _, x := range as.byKey[a.key] {
		if x.issued == a.identity.Issued && x.Has(&a.piece) {
			return x
		}
	}
	return nil
}

func (as *assemblies) begin(now time.Duration, a *Arrival) *assembly {
	if as.byKey == nil {
		as.byKey = map[wire.Key][]*assembly{}
	}
	x := &assembly{Assembly: wire.NewAssembly(&a.piece), key: a.key, issued: a.identity.Issued, began: now}
	x.place = as.all.PushBack(x)
	as.byKey[a.key] = append(as.byKey[a.key], x)
	as.bytes += x.Size() + assemblyOverhead
	return x
}

func (as *assemblies) remove(x *assembly) {
	as.all.Remove(x.place)
	as.bytes -= x.Size() + assemblyOverhead
	if rest := slices.DeleteFunc(as.byKey[x.key], func(other *assembly) bool { return other == x }); len(rest) > 0 {
		as.byKey[x.key] = rest
	} else {
		delete(as.byKey, x.key)
	}
}

// dropAssemblies drops the oldest while they are too old or too many.
func (d *Desk) dropAssemblies(now time.Duration) {
	for as := &d.assemblies; as.all.Len() > 0; d.Unfinished++ {
		oldest := as.all.Front().Value.(*assembly)
		if as.bytes <= maxAssemblyBytes && now-oldest.began < assemblyLife {
			return
		}
		as.remove(oldest)
	}
}

// assemble takes a piece. If it is the last, the arrival becomes that of the whole frame.
// A credential pays for pieces that can come to nothing, as for any request that does.
func (d *Desk) assemble(now time.Duration, conn *edge.Conn, a *Arrival) (whole, throttled bool) {
	as := &d.assemblies
	x := as.find(a)
	if x == nil {
		if own := as.byKey[a.key]; len(own) == maxAssemblies {
			if d.core.Wasted(now, conn) > 0 {
				return false, true
			}
			as.remove(own[0])
			d.Unfinished++
		}
		x = as.begin(now, a)
		d.dropAssemblies(now)
	}
	if !x.Add(&a.piece) {
		return false, d.core.Wasted(now, conn) > 0
	}
	frame, err := x.Submit()
	if frame == nil && err == nil {
		return false, false
	}
	as.remove(x)
	d.Assembled++
	a.unfit = err
	if err == nil {
		a.sealed.Frame, a.unfit = frame, a.request.Parse(&a.identity, frame)
	}
	return true, false
}
