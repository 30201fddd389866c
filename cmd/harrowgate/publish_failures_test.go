package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/client"
)

func TestFailedLinesAreListedEvenOnAFullDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "outbox")
	open := func(full bool) (*failureFile, []failedRun) {
		f := newFailureFile(path)
		if full {
			f.write = func(string, []byte) error { return syscall.ENOSPC }
		}
		list, err := f.load()
		if err != nil {
			t.Fatal(err)
		}
		return f, list
	}
	open(false)
	var list []failedRun
	for line := uint64(1); line < 200; line += 2 {
		list = append(list, failedRun{First: line, Last: line})
	}
	if f, _ := open(true); f.save(list) != nil {
		t.Fatal("the list was not saved, so no line could leave the outbox")
	}
	_, kept := open(true)
	if n := len(kept) - 1; n < 1 || !slices.Equal(kept[:n], list[:n]) || kept[n] != (failedRun{First: list[n].First, Last: 199, Unknown: true}) {
		t.Fatalf("the list is %v", kept)
	}
	if f, got := open(false); !slices.Equal(got, kept) || os.Remove(path+failuresSuffix) != nil {
		t.Fatalf("with room again, %s has %v", f.name(), got)
	}
	if _, got := open(false); got != nil {
		t.Errorf("after its file was deleted, the list is %v", got)
	}
}

func TestLostLinesAreNamedByTheirNeighbours(t *testing.T) {
	tally := newTally(io.Discard, false)
	for _, line := range []uint64{0, 4, 5, 0, 0, 8, 0} {
		var err error
		if line == 0 {
			err = &client.Error{Outcome: client.DidNotRun, Err: client.ErrOutboxDamaged}
		}
		tally.recovered(client.Write{Tag: line}, client.Result{}, err)
	}
	if err := tally.conclude("t", nil); !strings.Contains(fmt.Sprint(err), "1 up to line 3; 2 from line 6 up to line 7; 1 from line 9") {
		t.Errorf("it says: %v", err)
	}
}
