package test

import (
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
)

// The signer's user owns the folder, and reads all of it.
func TestRootsCommandsLeaveTheFolderToItsOwner(t *testing.T) {
	const serviceUser = 4321
	w := startCalm(t, oneSmallGroup).workbench()
	folder := workbench{w.copyWithAuthority(), w.dir}
	if err := filepath.WalkDir(folder.Dir, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Lchown(path, serviceUser, serviceUser))
	}); err != nil {
		t.Skip("only root can give a file away:", err)
	}
	for _, command := range []string{
		"credential issue meter --role gateway --all-topics --follow commands/meter/ --out " + w.path("meter.pem"), "credential revoke meter",
		"heal add 127.0.0.9", "add-edge 127.0.0.9", "renew admin", "move 2 --host 127.0.0.8", "move 2 --call-off",
	} {
		folder.command(argv(command))
		w.must(filepath.Walk(folder.Dir, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Sys().(*syscall.Stat_t).Uid != serviceUser {
				t.Errorf("after %q, %s belongs to root", command, path)
				return os.Lchown(path, serviceUser, serviceUser)
			}
			return err
		}))
	}
}

func TestIssuingWaitsForASilentClusterWithoutHoldingTheFolder(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	folder := workbench{w.copyWithAuthority(), w.dir}
	file := filepath.Join(folder.Dir, "cluster.toml")
	text := fileText(file)
	var dialled, givenUp atomic.Int32
	for _, replica := range w.Config.Replicas {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		w.must(err)
		t.Cleanup(func() { _ = silent.Close() })
		text = strings.ReplaceAll(text, replica.Admin, silent.Addr().String())
		go func() {
			for conn, err := silent.Accept(); err == nil; conn, err = silent.Accept() {
				dialled.Add(1)
				go func() {
					_, _ = io.Copy(io.Discard, conn)
					_ = conn.Close()
					givenUp.Add(1)
				}()
			}
		}()
	}
	w.must(os.WriteFile(file, []byte(text), 0o600))
	lock, err := folders.Lock(w.ctx(), &config.Cluster{Dir: folder.Dir}, func() {})
	w.must(err)
	issued := make(chan error)
	go func() {
		_, err := w.try(strings.Join(folder.folderArgs("credential issue meter --role gateway --all-topics --out meter.pem"), " "))
		issued <- err
	}()
	w.eventually("it has given the replicas up, while another command has the folder", func() error {
		if int(givenUp.Load()) < len(w.Config.Replicas) {
			return errors.New("it has not")
		}
		return nil
	})
	before := dialled.Load()
	w.must(lock.Close(), <-issued)
	if after := dialled.Load(); after > before {
		t.Errorf("with the folder's lock it dialled %d more times", after-before)
	}
}
