package replica

import (
	"errors"
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
)

// withoutSpace notes that a node has found no space, for which a real one would wait.
type withoutSpace struct {
	testing.TB
	found error
}

func (w *withoutSpace) Fatal(args ...any) {
	if err, _ := args[0].(error); vfs.IsNoSpace(err) {
		w.found = err
		return
	}
	w.TB.Fatal(args...)
}

// See journal/bugs/full-backup-cannot-take-a-larger-checkpoint.md.
func TestABackupOnAFullFileSystemTakesALargerCheckpointInPlaceOfReleasedLog(t *testing.T) {
	l, billing := stoppedConsumer(t, 16<<20, 0)
	for request := range wire.RequestNum(70) {
		expect(t, "a write", l.write("0", request+1, 100_000), wire.Applied)
	}
	full, noted := l.backup(1), &withoutSpace{TB: t}
	l.shrink(100<<10, full)
	l.t = noted
	l.makeTopics(48_000)
	expect(t, "billing commits", billing.do(l, wire.PositionAdvance, l.node.Status().Number), wire.OK)
	l.node.config.Limits.KeepBytes = 0
	l.pass(settleTime)
	var shown error
	if has, all := l.nodes[full].Status().Head, l.node.Status().Head; has < all {
		shown = errors.Join(fmt.Errorf("the backup is at op %d of %d", has, all), noted.found)
	}
	knownbug.Expect(t, shown)
}
