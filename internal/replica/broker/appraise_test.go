package broker

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestSkippedNumbersBringNoPositionNearToTheOldestRecord(t *testing.T) {
	p := newPrimary()
	p.head.Format = uint8(wire.LatestFormat)
	on := func(name string, op wire.PositionOp, commit wire.Commit) []byte {
		return command(name, wire.KindPosition, (&wire.Position{Op: op, Commit: commit, Name: []byte(name)}).Append(nil)).Append(nil)
	}
	p.commitEntry(on("stopped", wire.PositionOpen, 0))
	for request := range wire.RequestNum(1000) {
		s := wire.Submit{Nonce: wire.Nonce{1}, Since: 1, Window: 1, First: request + 1, Writes: []wire.Write{newWrite("t", "a reading")}}
		p.commitEntry(command("meter", wire.KindSubmit, s.Append(nil)).Append(nil))
	}
	half := p.entry.Commit / 2
	p.commitEntry(on("busy", wire.PositionOpen, half))
	p.commitEntry(AppendFull(nil, true))
	p.head.Last += 6_000_000 // as after a cold start
	p.commitEntry(nil)
	p.commitEntry(nil)

	for name, want := range map[string]Use{"stopped": Frees, "busy": Advances} {
		cmd := command(name, wire.KindPosition, (&wire.Position{Op: wire.PositionAdvance, Commit: half + 2, Name: []byte(name)}).Append(nil))
		cmd.Heard = p.entry.Commit
		if got := p.Appraise(cmd.Append(nil), int64(p.topicLog.RetainedBytes()/100))[0].Use; got != want {
			t.Errorf("a commit of %s has use %d, not %d", name, got, want)
		}
	}
}
