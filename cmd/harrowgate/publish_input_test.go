package main

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALineIsTimedFromItsArrivalHoweverLongItWaits(t *testing.T) {
	for _, end := range []string{"\n", "\r"} {
		synctest.Test(t, func(t *testing.T) {
			r, w := io.Pipe()
			input, began := newStream(t.Context(), r), time.Now()
			for range 100 {
				_, _ = io.WriteString(w, "line"+end)
				time.Sleep(time.Second)
			}
			_ = w.Close()
			lines := newLineReader(input)
			for lines.arrived = input.arrived; lines.next(); {
				want := time.Duration(lines.number-1) * time.Second
				if got := lines.at.Sub(began); got > want || end == "\n" && got != want {
					t.Fatalf("line %d came after %v, and is timed at %v", lines.number, want, got)
				}
			}
			if lines.number != 101 {
				t.Errorf("the lines ended at %d", lines.number)
			}
		})
	}
}

func TestALineThatWaitedUnreadIsTimedFromWhenReadingStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		many := strings.Repeat("x\n", aheadBytes)
		input, began := newStream(t.Context(), io.MultiReader(strings.NewReader(many), strings.NewReader("last\n"))), time.Now()
		time.Sleep(time.Minute)
		lines := newLineReader(input)
		for lines.arrived = input.arrived; lines.next(); {
		}
		if waited := lines.at.Sub(began); waited != 0 || lines.number != aheadBytes+2 {
			t.Errorf("the last of %d lines is timed at %v", lines.number-1, waited)
		}
	})
}
