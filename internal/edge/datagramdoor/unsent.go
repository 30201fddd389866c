package datagramdoor

import "github.com/prometheus/procfs"

// unsentPackets returns how many outgoing packets the drivers in this network namespace have dropped, or 0 on
// other systems than Linux. Unlike a full queue's refusal, no system call reports those to their sender.
func unsentPackets() uint64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	interfaces, _ := self.NetDev() // a file that cannot be read adds nothing
	return interfaces.Total().TxDropped
}
