package test

import (
	"os"
	"path/filepath"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

// The new machines never run, so the replicas are as a restore from before the replacements leaves them.
func TestStatusExplainsOldMachinesThatARestoreBroughtBack(t *testing.T) {
	m := startRemoval(t, smallCluster)
	m.publish(m.client("meter", 1), "m/1", "kept")
	m.agree()
	m.must(local.Each(m.Replicas[1:], (*local.Replica).Kill))
	m.operator.command(argv("replace 1 --host 127.0.0.2"))
	m.operator.command(argv("replace 2 --host 127.0.0.3"))
	m.must(m.Replicas[0].Kill(), m.EachReplica((*local.Replica).Start))
	m.ready()
	m.eventually("status says what has happened", func() error {
		out, _ := m.operator.tryCommand("status")
		return mentions(out, []string{"primary is NOT KNOWN", "replica-1 was replaced onto 127.0.0.2", "replica-2 was replaced onto 127.0.0.3"})
	})

	m.must(m.EachReplica((*local.Replica).Stop), m.Replicas[0].Start())
	for _, r := range m.Replicas[1:] {
		dir := m.packed(r).Dir
		m.must(os.CopyFS(filepath.Join(dir, "data"), os.DirFS(r.Data)))
		m.startArrival(r, dir)
	}
	m.operator.command(argv("start --disks-are-current --timeout 50s"))
	if out := m.operator.command(argv("status --wait --timeout 50s")); mentions(out, []string{"was replaced"}) == nil {
		t.Errorf("status still warns:\n%s", out)
	}
	m.operator.command(argv("consume m/"), "kept")
}
