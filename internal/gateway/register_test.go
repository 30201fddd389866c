package gateway

import (
	"testing"
	"time"
)

func TestRegisterIsGrantedAfterARebootWhileSlotsAreScarce(t *testing.T) {
	w := leasing(t, slots(1))
	d := w.connected("gw")
	d.write("first")
	w.run(d.rttMax / 4)
	d.write("in flight")
	w.run(d.rttMax * 3 / 4) // the first is answered, so the session's number is saved
	d.reboot()
	if session := d.core.Register(); session != 0 {
		t.Fatalf("it keeps session %d from before the reboot", session)
	}
	w.run(5 * time.Second)
	d.wantOutcomes(Acknowledged, Acknowledged)
	if d.core.LastSession() == 0 {
		t.Error("no session was granted")
	}
}
