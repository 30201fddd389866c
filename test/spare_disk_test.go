package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/ops/config"
)

func TestASpareTakesNoSeatThatItsDataFolderCannotHold(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.command(argv("heal add 127.0.0.1"))
	spare, err := config.LoadSpare(c.NewSpares()[0].Dir)
	peer, failure := config.LoadReplica(c.Replicas[0].Dir)
	c.must(err, failure, os.WriteFile(filepath.Join(spare.Dir, "data"), nil, 0o600))
	book, err := peer.OpenBook()
	c.must(err)
	refused := spare.Take(peer.OfferSeat(2, 0, 1, book))
	if seated, err := spare.Replica(); refused == nil || seated != nil || err != nil {
		t.Errorf("the offer gave %v, and its next start %v, %v", refused, seated, err)
	}
}

// Whatever else is on that disk is not the spare's to delete.
func TestASpareKeepsItsReplicaOnTheDiskAtItsDataFolder(t *testing.T) {
	slow.Skip(t)
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.must(c.EnrolSpares(c.ctx(), 1, time.Second))
	spare := config.Spare{Dir: c.Spares()[0].Dir}
	disk := filepath.Join(spare.Dir, "data")
	other := filepath.Join(disk, "other")
	c.must(os.MkdirAll(disk, 0o700), os.WriteFile(other, []byte("kept"), 0o600), c.Replicas[0].Kill())
	seated := c.Replicas[c.awaitSeats(1)[0].Index]
	data, err := filepath.EvalSymlinks(seated.Data)
	c.must(err)
	if own, _ := filepath.EvalSymlinks(disk); filepath.Dir(data) != own {
		t.Fatalf("its log is in %s", data)
	}

	c.must(seated.Kill(), os.RemoveAll(data), seated.Start())
	c.command(argv("status --wait --timeout 1m"))

	c.must(seated.Kill(), spare.Vacate())
	if left, _ := filepath.Glob(filepath.Join(disk, "*")); len(left) != 1 || fileText(other) != "kept" {
		t.Errorf("a seat that has ended leaves %v on the disk", left)
	}
}
