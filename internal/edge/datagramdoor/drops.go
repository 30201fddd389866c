package datagramdoor

import (
	"sync/atomic"
	"time"
)

// dropMemory is how long the door counts as dropping after a drop. It is about
// the silence after which a gateway on a quick link dials.
const dropMemory = 2 * time.Second

// drops follows the kernel's count of the datagrams that the sockets had no room for.
type drops struct {
	count  uint32
	at     time.Time // when it last rose
	recent atomic.Bool
}

func (d *drops) take(now time.Time, count uint32) {
	if count != d.count {
		d.count, d.at = count, now
	}
	d.recent.Store(now.Sub(d.at) < dropMemory)
}

func (d *Door) countDrops() {
	var count uint32
	for _, s := range d.sockets {
		count += s.dropped()
	}
	d.drops.take(time.Now(), count)
}

// Dropping reports that datagrams have lately come faster than the door could read them. It needs no lock.
func (d *Door) Dropping() bool { return d.drops.recent.Load() }
