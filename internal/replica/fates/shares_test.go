package fates

import (
	"bufio"
	"bytes"
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestDevicesThatCancelMadeUpIdsTakeNoRoomFromTheControlRoom(t *testing.T) {
	h := new(history)
	for n := range MaxCommands {
		h.device = fmt.Sprint("meter-", n%512)
		h.Cancel(h.call(fmt.Sprint("id-", n), 1))
	}
	if result, _ := h.Cancel(h.call("one-more", 1)); result != wire.Refused {
		t.Errorf("a device's cancellation beyond its share is %v", result)
	}
	h.device = ""
	if _, result := h.send("id-0", 0, 1, 0, "a"); result != wire.OK {
		t.Errorf("the control room's command is %v", result)
	}
	h.Cancel(h.call("id-1", 1))
	if _, result := h.send("id-1", 0, 1, 0, "a"); result != wire.Closed {
		t.Errorf("a command that the control room has cancelled is %v", result)
	}
	h.device = "meter-0"
	h.Advance(leastKept, h.last)
	if result, _ := h.Cancel(h.call("later", 1)); result != wire.OK {
		t.Errorf("10 minutes later a device's cancellation is %v", result)
	}
}

func TestDevicesThatSendCommandsLeaveRoomForOthers(t *testing.T) {
	h := new(history)
	for n := range MaxCommands*3/4 - 10 {
		h.add(summary{id: fmt.Sprint("id-", n), sender: fmt.Sprint("meter-", n%16), total: 1})
	}
	for device, want := range map[string]int{"meter-0": 10, "north": leastShare} {
		sent := 0
		for h.device = device; sent < 100; sent++ {
			if _, result := h.send(fmt.Sprint(device, "-", sent), 0, 1, 0, device); result != wire.OK {
				break
			}
		}
		if sent > want || device == "north" && sent != want {
			t.Errorf("%s sent %d commands", device, sent)
		}
	}
	h.device = ""
	for n := range 1000 {
		if _, result := h.send(fmt.Sprint("order-", n), 0, 1, 0, "a"); result != wire.OK {
			t.Fatalf("the control room's command %d is %v", n, result)
		}
	}
}

func TestCommandsOfSeveralSendersKeepOneIdThroughACheckpoint(t *testing.T) {
	h := new(history)
	for _, device := range []string{"meter-1", "meter-2", ""} {
		h.device = device
		if _, result := h.send("peak", 0, 1, 0, "to-"+device); result != wire.OK {
			t.Fatalf("the command of %q is %v", device, result)
		}
		h.commands[len(h.commands)-1].digest[0]++ // as another payload would
	}
	var saved bytes.Buffer
	e := flat.NewEncoder(&saved)
	h.Advance(h.now, h.last)
	h.Snapshot(wire.Format6).Encode(e)
	_, _ = e.Flush() // a buffer takes all
	var loaded Table
	d := flat.NewDecoder(bufio.NewReader(&saved))
	if loaded.Decode(d, wire.Format6); d.Err() != nil || len(loaded.commands) != 3 {
		t.Fatalf("%d commands are loaded: %v", len(loaded.commands), d.Err())
	}
	for i, c := range loaded.commands {
		if c.summary != h.commands[i].summary || len(c.parts) != 1 {
			t.Errorf("command %d is loaded as %+v", i, c)
		}
	}
}
