package publishing

import (
	"bytes"
	"errors"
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

func TestADamagedSpareFileStrandsNothingAndHidesNoFailure(t *testing.T) {
	for name, c := range map[string]struct {
		full         bool
		saved, after []failedRun
	}{
		"without a list":       {},
		"beside the list":      {false, []failedRun{{First: 3, Last: 4}}, []failedRun{{First: 3, Last: 4}}},
		"with the list inside": {true, []failedRun{{First: 3, Last: 4}}, []failedRun{{First: 1, Unknown: true}}},
	} {
		for _, damage := range []byte{0, 0xff} {
			path := filepath.Join(t.TempDir(), "outbox")
			f := newFailureFile(path)
			_, err := f.load()
			if c.full {
				f.write = func(string, []byte) error { return syscall.ENOSPC }
			}
			if c.saved != nil {
				err = errors.Join(err, f.save(c.saved))
			}
			text, readErr := os.ReadFile(f.spare)
			if err := errors.Join(err, readErr, os.WriteFile(f.spare, bytes.Repeat([]byte{damage}, len(text)), 0o600)); err != nil {
				t.Fatal(err)
			}
			for range 2 {
				if got, err := newFailureFile(path).load(); err != nil || !slices.Equal(got, c.after) {
					t.Errorf("%s, filled with %#x: the list is %v, and the error %v", name, damage, got, err)
				}
			}
		}
	}
}

// writesAfter returns the writes for an input's lines, but for the first few.
func writesAfter(input string, skip uint64) (writes []client.Write) {
	lines := newLineReader(strings.NewReader(input))
	for lines.bind("t"); lines.next(); {
		if lines.number > skip {
			writes = append(writes, client.Write{Topic: "t", Payload: slices.Clone(lines.text), Tag: lines.tag()})
		}
	}
	return writes
}

func TestALineThatWasCutAndResumedBeginsNoNewInput(t *testing.T) {
	path := filepath.Join(t.TempDir(), "outbox")
	var change client.Change
	change.Add = slices.Concat(writesAfter("of another input\n", 0), writesAfter("one\ntw", 0), writesAfter("one\ntwo\n", 1))
	store, err := client.OpenOutbox(path)
	if err != nil || errors.Join(store.Commit(change), store.Close()) != nil {
		t.Fatal("the outbox was not made:", err)
	}
	o, err := openPublishOutbox(path, true)
	if err != nil {
		t.Fatal(err)
	}
	for i, failure := range []error{client.ErrUnknown, client.ErrRefused, nil, nil} {
		o.note(lineOf(change.Add[i].Tag), true, failure)
	}
	if err := o.close(); err != nil || !slices.Equal(o.failed, []failedRun{{First: 1, Last: 1}}) {
		t.Errorf("the list is %v, and the error %v", o.failed, err)
	}
}

func TestALossThatIsReportedAgainAfterACrashNamesNoStoredLineAsNotRun(t *testing.T) {
	path := filepath.Join(t.TempDir(), "outbox")
	lost := &client.Error{Outcome: client.DidNotRun, Err: client.ErrOutboxDamaged}
	for run := range 2 {
		o, err := openPublishOutbox(path, true)
		if err != nil {
			t.Fatal(err)
		}
		if run == 0 {
			o.note(4, false, nil)
		}
		o.note(0, false, lost)
		if run == 1 {
			said := o.resumeAfter(9)
			o.note(6, false, nil)
			if !strings.Contains(fmt.Sprint(said), ": lines 5 to 9 may have run") || !slices.Equal(o.failed, []failedRun{{First: 5, Last: 5, Unknown: true}}) {
				t.Errorf("the list is %v, and it says: %v", o.failed, said)
			}
		}
		if err := errors.Join(o.store.Commit(client.Change{Add: []client.Write{{Topic: "t", Tag: 9}}}), o.close()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAStoredLineIsNotNamedForTheFailureOfAShorterOne(t *testing.T) {
	const line1, line2 = "store: line 1 did not run. ", "store: lines 1 to 2 did not run. "
	for name, c := range map[string]struct {
		short, long string // all lines of short are refused, and the last of long is stored
		reported    int    // before the run ends
		want        string
	}{
		"another input":            {"open valve 1\n", "open valve 12\n", 2, ""},
		"another input, not sent":  {"open valve 1\n", "open valve 12\n", 1, ""},
		"a resumed line":           {"one\ntw", "one\ntwo\n", 3, line1},
		"a resumed line, not sent": {"one\ntw", "one\ntwo\n", 2, line1},
		"a line that did not grow": {"one\ntwo\n", "", 2, line2},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "outbox")
			writes := writesAfter(c.short, 0)
			writes = append(writes, writesAfter(c.long, uint64(len(writes)-1))...)
			run := func(step func(*publishOutbox) error) {
				o, err := openPublishOutbox(path, true)
				if err != nil {
					t.Fatal(err)
				}
				if err := errors.Join(step(o), o.close()); err != nil {
					t.Fatal(err)
				}
			}
			run(func(o *publishOutbox) error { return o.store.Commit(client.Change{Add: writes}) })
			run(func(o *publishOutbox) (err error) {
				for i, w := range writes[:c.reported] {
					outcome := client.ErrRefused
					if c.long != "" && i == len(writes)-1 {
						outcome = nil
					}
					o.note(lineOf(w.Tag), true, outcome)
					err = errors.Join(err, o.store.Commit(client.Change{Remove: 1}))
				}
				return err
			})
			run(func(o *publishOutbox) error {
				if c.want == "" && len(o.failed) > 0 {
					t.Errorf("the list is %v", o.failed)
				}
				tag := writes[len(writes)-1].Tag
				if err := o.resumeAfter(tag); (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
					t.Errorf("the resumed run says: %v", err)
				}
				if err := o.resumeWithin(tag); c.want != "" && !strings.Contains(fmt.Sprint(err), line1) {
					t.Errorf("a run that finds the last line grown says: %v", err)
				}
				return nil
			})
		})
	}
}
