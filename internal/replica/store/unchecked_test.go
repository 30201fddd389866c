package store

import (
	"errors"
	"io"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// summarisedRig has 42 entries, of which the summary covers the first 35, in seven segments.
func summarisedRig(t testing.TB) *rig {
	r := memRig(t)
	r.opts.CheckLater = true
	r.add(42)
	r.checkpoint(37, "state")
	return r
}

func (r *rig) unchecked(entries int64) {
	r.t.Helper()
	if got := r.Unchecked(); got != entries*testFrame {
		r.t.Fatalf("%d bytes are unchecked, want those of %d entries", got, entries)
	}
}

func (r *rig) checkAll() {
	for r.Unchecked() > 0 {
		must(r.CheckNext())
	}
}

func TestOldSegmentsCanBeReadBeforeTheyAreChecked(t *testing.T) {
	r := summarisedRig(t)
	r.opts.Load = func(state io.Reader) any { return string(must(io.ReadAll(state))) }
	if found := r.crash(42, false); found.State != "state" {
		t.Errorf("it loaded %v", found.State)
	}
	r.unchecked(35)
	r.holds(1, 42)
	r.unchecked(35)
	must(r.CheckNext())
	r.unchecked(30)

	r.add(30)
	r.checkpoint(70, "later") // its summary keeps what is still unchecked
	r.crash(72, false)
	r.unchecked(62)
	r.checkAll()
	r.holds(1, 72)
}

func TestDamageToAnUncheckedSegmentBecomesAHoleAndIsMended(t *testing.T) {
	for _, c := range []struct{ damaged, first vsr.Op }{{11, 11}, {13, 13}, {15, 11}} { // only a segment's last entry proves the others
		r := summarisedRig(t)
		r.flip(c.damaged, 150)
		r.crash(42, false)
		r.checkAll()
		r.lacks(c.first, c.damaged)
		check(t, r.Fill(r.want[c.first:c.damaged+1]))
		r.holds(1, 42)
		r.crash(42, false) // the summary still calls the segment sound
		r.unchecked(30)
		r.holds(1, 42)
	}
}

func TestAReadThatMeetsDamageHasItsSegmentChecked(t *testing.T) {
	for _, c := range []struct{ damaged, first vsr.Op }{{11, 11}, {13, 13}, {15, 11}} {
		r := summarisedRig(t)
		r.flip(c.damaged, 150)
		r.crash(42, false)
		if entries, err := r.Read(c.first, 1); !errors.Is(err, vsr.ErrMissing) {
			t.Fatalf("with op %d damaged, reading op %d gives %d entries and %v", c.damaged, c.first, len(entries), err)
		}
		r.unchecked(30)
		r.lacks(c.first, c.damaged)
	}
}

func TestAnUncheckedSegmentIsLocatedAsCloselyAsBefore(t *testing.T) {
	r := summarisedRig(t)
	r.crash(42, false)
	number := r.want[15].First()
	early := r.Locate(number)
	if r.checkAll(); early <= 11 || early != r.Locate(number) {
		t.Errorf("op 15 is looked for from op %d, and from %d after the check", early, r.Locate(number))
	}
}

func TestAnUncheckedSegmentOfAnotherHistoryIsNeverRead(t *testing.T) {
	r, other := summarisedRig(t), memRig(t) // as after a snapshot of a running machine, their files have the same names
	other.add(12)
	other.view++
	other.add(30)
	name := r.files(segmentPrefix)[2]
	writeFile(t, r.fs, name, readFile(other.fs, name))
	r.crash(42, false)
	r.unchecked(35)
	r.lacks(11, 15)
}

func TestEverySegmentIsReadIfAnythingElseIsDamaged(t *testing.T) {
	for _, name := range []string{summaryName, checkpointName(37)} {
		r := summarisedRig(t)
		file := readFile(r.fs, name)
		file[50] ^= 1
		writeFile(t, r.fs, name, file)
		r.crash(42, name != summaryName)
		r.unchecked(0)
		r.holds(1, 42)
	}
}

func TestAMissingSegmentIsAHoleAtOnce(t *testing.T) {
	r := summarisedRig(t)
	check(t, r.fs.Remove(r.files(segmentPrefix)[2]))
	check(t, r.fs.SyncDir())
	r.crash(42, false)
	r.lacks(11, 15)
	r.unchecked(30)
}

func FuzzSummary(f *testing.F) {
	f.Add(readFile(summarisedRig(f).fs, summaryName)[8:])
	f.Fuzz(func(t *testing.T, summed []byte) {
		found := decodeSummary(testID.Cluster, append(le.AppendUint64(nil, xxh3.Hash(summed)), summed...))
		if again := decodeSummary(testID.Cluster, encodeSummary(testID.Cluster, slices.Collect(maps.Values(found)), 512)); len(found)+len(again) > 0 && !reflect.DeepEqual(found, again) {
			t.Fatalf("%v became %v", found, again)
		}
	})
}
