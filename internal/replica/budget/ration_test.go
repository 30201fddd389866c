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

func TestAGatewaysAdvanceRenewsItsAllowanceForHandOvers(t *testing.T) {
	var r Ration
	s := &Standing{Full: true, Reserve: 1 << 30}
	s.Overdraft = RoutineShare
	handOver := &wire.Command{Kind: wire.KindHandOver, Body: wire.HandOver{}.Add(wire.Handing{Commit: 7, Reader: wire.ReaderOf(wire.KeyOf("valve"))})}
	advance := &wire.Command{Kind: wire.KindPosition, Gateway: true, Packed: true, Name: []byte("valve")} // a packed command has no key
	for i := range 1000 {
		if !r.Admits(s, handOver, &broker.Appraisal{Use: broker.Unblocks}) || !r.Admits(s, advance, &broker.Appraisal{Use: broker.Acknowledges}) {
			t.Fatalf("a gateway that acknowledges each command is refused after %d", i)
		}
	}
}

func TestAReaderThatFreesSpaceTakesOnlyOneTurn(t *testing.T) {
	var r Ration
	s := &Standing{Full: true, Reserve: 1 << 20}
	s.Overdraft = deliveryShare
	step := func(name string, a broker.Appraisal) bool {
		return r.Admits(s, &wire.Command{Kind: wire.KindPosition, Gateway: true, Name: []byte(name)}, &a)
	}
	early := broker.Appraisal{Use: broker.Delivers, Early: true}
	for i := range 1000 {
		if !step("busy", early) || !step("busy", broker.Appraisal{Use: broker.Frees, Passes: 1 << 20}) {
			t.Fatalf("it is refused after %d remedies", i)
		}
	}
	if !step("other", early) {
		t.Fatal("no turn is left for another gateway")
	}
}
