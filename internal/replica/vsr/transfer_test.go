package vsr

import "testing"

// The replica has acknowledged op 367 during the transfer, and does not know that it is committed.
func TestAChangeOfViewEndsATransferThatWouldDropARetainedEntry(t *testing.T) {
	for keep, goesOn := range map[Op]bool{367: false, 368: true} {
		r := &Replica{log: tail{base: Header{Op: 366}}, commit: 366, backup: backup{match: 367}, transfer: transfer{active: true, source: 1}}
		r.log.push(Entry{Header: Header{Op: 367}}, nil)
		r.peers[1].Keep = keep
		r.enterView(2)
		if r.transfer.active != goesOn {
			t.Errorf("with the log kept from op %d, the transfer is active: %t", keep, r.transfer.active)
		}
	}
}
