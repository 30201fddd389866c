package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

func voucherStory(t *testing.T, receipts int, story func(w *World, d *device)) *World {
	t.Helper()
	p := calmPlan()
	p.Leasing, p.Limits.Receipts, p.Limits.Sessions, p.Limits.Lease = 0, receipts, 2, 20*time.Second
	return script(t, p, func(w *World, _ []*machine) {
		w.writeAndExpect(w.devices[1], gateway.Acknowledged)
		story(w, w.devices[1])
	})
}

func (w *World) writeAndExpect(d *device, want gateway.Status) {
	w.expectOutcome(d.write(topics[0]), want)
}

func (w *World) expectOutcome(wr *write, want gateway.Status) {
	w.until("the write had ended", func() bool { return wr.told })
	if wr.status != want {
		w.failf("write %d ended with status %d, and not %d", wr.index, wr.status, want)
	}
}

func (w *World) otherPrograms(d *device, count int) {
	done := false
	w.runPrograms(d, count, func() { done = true })
	w.until("the other programs had left", func() bool { return done })
}

func TestAVoucherServesThroughAPauseAndAReboot(t *testing.T) {
	t.Parallel()
	voucherStory(t, 64, func(w *World, d *device) {
		w.runFor(w.plan.Limits.Lease) // so it learns that sessions last long
		w.writeAndExpect(d, gateway.Acknowledged)
		w.otherPrograms(d, 4)
		w.writeAndExpect(d, gateway.Acknowledged)
		w.expect(w.Paths["voucher: write sent cold"] == 2, "the write went at once after a pause")
		for range 8 { // after some reboots the date is wrong
			d.powerOff()
			w.otherPrograms(d, 1)
			d.boot()
			w.writeAndExpect(d, gateway.Acknowledged)
		}
		w.expect(w.Paths["voucher: write sent cold"] > 2, "a write went at once after a reboot")
	})
}

func TestAVoucherIsKeptFromNewcomersWhoAskFirst(t *testing.T) {
	t.Parallel()
	voucherStory(t, 64, func(w *World, d *device) {
		w.otherPrograms(d, 2*session.MaxVouchers)
		late := w.addDevice(d.cred)
		w.writeAndExpect(late, gateway.Acknowledged)
		w.otherPrograms(d, 4)
		w.writeAndExpect(late, gateway.Acknowledged)
		w.expect(w.Paths["voucher: write sent cold"] == 0, "the newcomer asked first")
		w.writeAndExpect(d, gateway.Acknowledged)
	})
}

func TestAVoucherOutlivesItsCredentialsReceipts(t *testing.T) {
	t.Parallel()
	voucherStory(t, 1, func(w *World, d *device) {
		for i := range 6 {
			w.runFor(w.plan.Limits.Lease)
			w.writeAndExpect(w.addDevice(w.oracle.addCredential(10+i)), gateway.Acknowledged)
		}
		w.runFor(w.plan.Limits.Lease)
		w.writeAndExpect(d, gateway.Acknowledged)
	})
}

// loseAnswer has a device lose its power just after it has sent a write, which then runs.
func (w *World) loseAnswer(d *device) *write {
	w.runFor(session.TakeoverIdle)
	wr := d.write(topics[0])
	w.until("the write had run", func() bool { return wr.commit != 0 })
	d.powerOff()
	w.expect(!wr.told, "its answer was lost")
	return wr
}

func TestAVoucherDoesNotDenyAWriteThatRan(t *testing.T) {
	t.Parallel()
	// Its receipt and reply outlast programs that finish, and are pushed out by so many that are cut off.
	for cutOff, want := range map[int]gateway.Status{0: gateway.Acknowledged, 8: gateway.Unknown} {
		voucherStory(t, 64, func(w *World, d *device) {
			wr := w.loseAnswer(d)
			w.otherPrograms(d, 1)
			for range cutOff {
				program := w.addDevice(d.cred)
				own := w.oracle.newWrite(program, topics[0])
				program.queue(own, 0)
				w.expectOutcome(own, gateway.Acknowledged)
				program.vanish()
			}
			w.otherPrograms(d, 3)
			d.boot()
			w.expectOutcome(wr, want)
		})
	}
}

// afterSalvage tells a story that goes on after a salvage, of which the device has not been told.
func afterSalvage(t *testing.T, before, after func(*World, *device)) {
	t.Helper()
	w := voucherStory(t, 64, func(w *World, d *device) {
		w.settle()
		w.backUpAll()
		w.writeAndExpect(d, gateway.Acknowledged)
		before(w, d)
		d.gone = true // so that nothing waits for it, or has it write
	})
	w.guard(func() {
		w.restore(restoring{salvage: true})
		w.expect(w.oracle.salvaged, "the cluster was salvaged")
		w.devices[1].gone = false
		after(w, w.devices[1])
	})
	if w.Err != nil {
		t.Fatal(w.Err)
	}
}

func TestAVoucherThatASalvageHasLostCostsNoNewWrite(t *testing.T) {
	t.Parallel()
	afterSalvage(t, func(*World, *device) {}, func(w *World, d *device) {
		w.edges[0].crash()
		w.edges[0].start()
		connects := d.core.Stats().Connects
		w.until("the new history had greeted it", func() bool { return d.core.Stats().Connects > connects })
		w.otherPrograms(d, 4)
		w.writeAndExpect(d, gateway.Acknowledged)
	})
}

func TestAVouchedWriteThatWasInFlightAtASalvageIsUnknown(t *testing.T) {
	t.Parallel()
	var wr *write
	afterSalvage(t, func(w *World, d *device) { wr = w.loseAnswer(d) }, func(w *World, d *device) {
		d.boot()
		w.expectOutcome(wr, gateway.Unknown)
		w.otherPrograms(d, 4)
		w.writeAndExpect(d, gateway.Acknowledged)
	})
}

// A released client would refuse the longer answer, and its random nonce can have the form that asks.
func TestAReleasedClientIsNotToldOfAVoucher(t *testing.T) {
	t.Parallel()
	voucherStory(t, 64, func(w *World, _ *device) {
		for i, speaks := range []wire.Format{wire.Format4, wire.Format5} {
			var a wire.Answer
			id := edge.Identity{Name: w.oracle.addCredential(10 + i).name, Role: edge.Gateway, Speaks: speaks}
			w.insist(w.edges[0], id, &wire.Submit{Nonce: wire.VoucherNonce([4]byte{1}, 1, 1), Window: 1}, func(f wire.Frame) bool {
				return f.Type() == wire.TypeAnswer && a.Decode(f.Body()) == nil && a.Result == wire.Registered
			})
			w.expect((a.Voucher != 0) == (speaks == wire.Format5), "only the newer client was told")
		}
	})
}
