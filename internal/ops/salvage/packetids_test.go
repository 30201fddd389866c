package salvage

import (
	"encoding/binary"
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/wire"
)

// restoreOnce returns how many further packet ids a seam skips, and the number at which its history begins.
func restoreOnce(t *testing.T, seam Seam) (skipped int, began wire.Commit) {
	state, head := survivorOf(wire.Format8)
	seam.Now = lost
	entries := seam.entries(head, 1000, state.Timing(), nil)
	for _, e := range entries {
		state.Apply(e, nil)
	}
	var cmd wire.Command
	if _, err := cmd.Next(entries[0].Body()); err != nil || state.Lineage().History.Began < head.Last+1000 {
		t.Fatalf("the history begins at %d: %v", state.Lineage().History.Began, err)
	}
	return int(binary.LittleEndian.Uint16(cmd.Body[40:])), state.Lineage().History.Began
}

func TestRestoresThatKnowOfEachOtherDrawPacketIDsFarApart(t *testing.T) {
	for trial := range 40 {
		var earlier []registry.Salvage
		skips := []int{0} // that of a restore by release 0.7.0
		for restore := range 8 {
			seam := Seam{ID: wire.KeyOf(fmt.Sprint(trial, " ", restore)), Earlier: earlier}
			if restore == 1 { // another folder, which has only the trace of the first
				seam.Earlier, seam.Seen = nil, wire.Commit(earlier[0].First)
			}
			skipped, began := restoreOnce(t, seam)
			room := packetIDsApart
			if restore >= 4 {
				room /= 2
			}
			for _, other := range skips {
				if max(skipped-other, other-skipped) < room {
					t.Fatalf("restore %d skips %d further ids, after %v", restore, skipped, skips)
				}
			}
			skips, earlier = append(skips, skipped), append(earlier, registry.Salvage{First: uint64(began)})
		}
	}
}
