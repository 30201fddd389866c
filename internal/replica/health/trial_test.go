package health

import "testing"

func TestOneDipOfThePrimarysRateIsNoNewTrouble(t *testing.T) {
	m := New(Config{Replicas: 3}, 0)
	m.now, m.replicas[1].showing.promise = 2*promiseMemory, 100e6
	if m.own.rate, m.history.rate = 10e6, 90e6; m.hasNewTrouble(1) {
		t.Error("one low rate counts as a new trouble")
	}
	if m.history.rate = 40e6; !m.hasNewTrouble(1) {
		t.Error("a rate that stays under half of the backup's does not")
	}
}
