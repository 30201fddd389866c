package datagramdoor

import "github.com/prometheus/procfs"

// unsentPackets returns how many outgoing packets Linux has dropped in this network namespace, or 0 on other systems.
// No system call reports those to their sender. A driver's drops count for its interface, and a queue's for UDP.
func unsentPackets() uint64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	// A file that cannot be read adds nothing.
	interfaces, _ := self.NetDev()
	v4, _ := self.Snmp()
	v6, _ := self.Snmp6()
	return sum(v4.Udp.SndbufErrors, v6.Udp6.SndbufErrors) + interfaces.Total().TxDropped
}

func sum(counters ...*float64) (total uint64) {
	for _, counter := range counters {
		if counter != nil {
			total += uint64(*counter)
		}
	}
	return total
}
