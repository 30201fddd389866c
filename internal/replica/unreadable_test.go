package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/store"
)

// See journal/bugs/unreadable-segments-were-deleted-too-soon.md.
func TestAReplicaOnAFullFileSystemReplacesUnreadableSegments(t *testing.T) {
	l, _ := stoppedConsumer(t, 16<<20, 0)
	for request := range wire.RequestNum(80) {
		expect(t, "a write", l.write("0", request+1, 100_000), wire.Applied)
	}
	full := l.backup(1)
	l.shrink(300<<10, full)
	d := l.disks[full]
	d.fs.Kill()
	names, _ := d.fs.List()
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "log-") })[2:8]
	d.fs.RefuseReads(func(name string, _, _ int64) bool { return slices.Contains(names, name) })
	s, found, err := store.Open(d.fs, store.Identity{Replica: full}, store.Options{SegmentSize: store.SegmentSizeFor(16 << 20)})
	expect(t, "opening", err, nil)
	d.Store = s
	l.nodes[full] = New(l.nodes[full].config, testHost{l.cluster, full}, d, found)
	l.pass(settleTime)
	var shown error
	if status := l.nodes[full].Status(); !status.Whole {
		shown = errors.New(status.Reason)
	}

	d.fs.LeaveFree(2 << 20)
	l.pass(settleTime)
	expect(t, "the disk is whole once it has been given space", l.nodes[full].Status().Whole, true)
	knownbug.Expect(t, shown)
}
