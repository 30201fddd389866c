package salvage

import (
	"encoding/binary"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestAPatchKeepsTheRecordsBeforeAHoleIfTheirVerdictsFollowIt(t *testing.T) {
	const hole = 4
	// Each entry has a write, and the verdicts of the one that is so many before it.
	for lag, lastKept := range map[vsr.Op]vsr.Op{1: hole - 2, 3: 0, 4: hole - 1} {
		log, head := []vsr.Entry{{}}, vsr.Header{Format: uint8(wire.LatestFormat), View: 1}
		for op := vsr.Op(1); op <= 2*hole; op++ {
			submit := wire.Submit{Nonce: wire.KeyOf("gw"), Since: 1, Window: 1, First: 1, Writes: []wire.Write{{Topic: []byte("t")}}}
			write := wire.Command{Kind: wire.KindSubmit, Name: []byte("gw"), Body: submit.AppendBody(nil)}
			buf, numbers := write.Append(make([]byte, vsr.HeaderSize)), submit.Numbers()
			if op > lag {
				verdicts := wire.Command{Kind: wire.KindBroker, Body: binary.LittleEndian.AppendUint32(wire.AppendU64(nil, op-lag), 0)}
				buf, numbers = verdicts.Append(buf), numbers+1
			}
			log = append(log, following(head, 0, numbers, buf))
			head = log[op].Header
		}
		disk := openMem(t, log[1:])
		p := patch{survivor: &remnant{source: disk, pieces: []piece{{from: 1, to: hole - 1}, {from: hole, to: hole, lost: true}}}, state: broker.New(), last: log[hole-1].Header}
		if through, err := p.judgedThrough(hole); err != nil || through != log[lastKept].Last {
			t.Errorf("with verdicts %d entries late it keeps the records through %d, want %d (%v)", lag, through, log[lastKept].Last, err)
		}
	}
}
