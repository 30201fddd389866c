package replicaserver

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestAReplicaThatCannotStartOnAFullFileSystemSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := vfs.NewMem(1)
		folder.LeaveFree(0)
		s, opened := &server{options: Options{FS: folder}, log: slog.New(slog.DiscardHandler)}, make(chan error)
		s.config.Credential = new(pki.Credential)
		go func() {
			_, _, err := s.openStore(t.Context())
			opened <- err
		}()
		synctest.Wait()
		if doing := s.opening.describe(); !strings.Contains(doing, "file system is full") {
			t.Errorf("it says %q", doing)
		}
		folder.LeaveFree(1 << 20)
		if err, doing := <-opened, s.opening.describe(); err != nil || strings.Contains(doing, "full") {
			t.Errorf("with space it says %q, and gave %v", doing, err)
		}
	})
}
