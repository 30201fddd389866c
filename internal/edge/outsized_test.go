package edge

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/uplink"
)

func TestOnlyTheFirstOfAHerdPassAsLight(t *testing.T) {
	const herd, herdSize = 400, 1200
	for usual, wantLight := range map[int]int{100: outsizedRoom / herdSize, herdSize: herd} {
		w := newWorld(t, 1000, Config{})
		named := 0
		passesAsLight := func(size int) bool {
			named++
			g := w.current(fmt.Sprint("g", named))
			g.submitWrites(1, writeOf("t", strings.Repeat("x", size)))
			return g.conn.credential.flow.class == uplink.LightClass
		}
		passesAsLight(usual)
		w.settle()
		w.pass(2 * time.Second)

		light := 0
		for range herd {
			if passesAsLight(herdSize) {
				light++
			}
		}
		if light > wantLight || light < wantLight*3/4 {
			t.Errorf("after writes of %d bytes, %d of the herd were light", usual, light)
		}
		if !passesAsLight(usual) {
			t.Errorf("a write of the usual %d bytes waits with the herd", usual)
		}
		if w.settle(); !passesAsLight(herdSize) {
			t.Error("the herd's room was not given back")
		}
	}
}
