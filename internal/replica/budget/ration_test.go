package budget

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

func TestOnAFullDiskEachGatewayHasItsOwnAllowanceForNotices(t *testing.T) {
	var r Ration
	s := &Standing{Full: true, Reserve: 1 << 30}
	s.Overdraft = RoutineShare
	admits := func(readers ...uint64) bool {
		var list wire.HandOver
		for _, reader := range readers {
			list = list.Add(wire.Handing{Commit: 7, Reader: reader})
		}
		return r.Admits(s, &wire.Command{Kind: wire.KindHandOver, Body: list}, &broker.Appraisal{Use: broker.Unblocks})
	}
	const looping = 0
	for repeats := 0; admits(looping); repeats++ {
		if repeats > 10_000 {
			t.Fatal("a gateway that reads a notice again and again is never refused")
		}
	}
	for gateway := uint64(1); gateway <= 10_000; gateway++ {
		if !admits(gateway) || !admits(looping, gateway) {
			t.Fatalf("gateway %d is refused its notice", gateway)
		}
	}
}
