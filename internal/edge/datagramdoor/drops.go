package datagramdoor

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// dropMemory is how long the door counts as dropping after a drop. It is about
// the silence after which a gateway on a quick link dials.
const dropMemory = 2 * time.Second

// drops follows the kernel's count of the datagrams that the sockets have dropped. That includes
// those with a wrong checksum, so it believes a rise only if some socket has also overflowed.
type drops struct {
	count     uint32
	overflows uint64
	at        time.Time // when both last rose
	recent    atomic.Bool
}

func (d *drops) take(now time.Time, count uint32, countOverflows func() uint64) {
	if count != d.count {
		if overflows := countOverflows(); overflows != d.overflows {
			d.overflows, d.at = overflows, now
		}
		d.count = count
	}
	d.recent.Store(now.Sub(d.at) < dropMemory)
}

// overflows returns how many incoming datagrams Linux has had no room for in this network namespace.
func overflows() uint64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	// A file that cannot be read adds nothing.
	v4, _ := self.Snmp()
	v6, _ := self.Snmp6()
	return sum(v4.Udp.InErrors, v6.Udp6.InErrors) - sum(v4.Udp.InCsumErrors, v6.Udp6.InCsumErrors)
}

func sum(counters ...*float64) (total uint64) {
	for _, counter := range counters {
		if counter != nil {
			total += uint64(*counter)
		}
	}
	return total
}

func (d *Door) countDrops() {
	var count uint32
	for _, s := range d.sockets {
		count += s.dropped()
	}
	d.drops.take(time.Now(), count, overflows)
}

// Dropping reports that datagrams have lately come faster than the door could read them. It needs no lock.
func (d *Door) Dropping() bool { return d.drops.recent.Load() }
