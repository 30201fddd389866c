package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"corvale.example/harrowgate/internal/gateway/outbox"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A credentialStore keeps a credential for the program's next start.
type credentialStore interface {
	// check returns why a renewal of present could not be saved, or one that another program has saved, or neither.
	check(present *pki.Credential) (newer *pki.Credential, err error)
	save(present, next *pki.Credential) error
}

// A saveFunc is the store of [Credential.SaveRenewals].
type saveFunc func(pem []byte) error

func (saveFunc) check(*pki.Credential) (*pki.Credential, error) { return nil, nil }
func (f saveFunc) save(_, next *pki.Credential) error           { return f(next.PEM()) }

// A credentialFile is the path of one.
type credentialFile string

// isRegular reports false for a pipe, which cannot be read twice.
func (f credentialFile) isRegular() bool {
	info, err := os.Stat(string(f))
	return err == nil && info.Mode().IsRegular()
}

// read refuses a file that an operator has filled with another credential, which a renewal must not overwrite.
func (f credentialFile) read(present *pki.Credential) (*pki.Credential, error) {
	found, err := f.load()
	if err == nil && !found.SameGrant(present.Identity) {
		err = fmt.Errorf("%s now holds another credential; restart the program to use that", f)
	}
	return found, err
}

func (f credentialFile) check(present *pki.Credential) (*pki.Credential, error) {
	found, err := f.read(present)
	if err != nil {
		return nil, err
	} else if found.Renewed > present.Renewed {
		return found, nil
	}
	return nil, f.beside(func(_ string, draft *os.File) error { return draft.Close() })
}

// save replaces the file whole or not at all, and keeps its mode.
func (f credentialFile) save(present, next *pki.Credential) error {
	return f.beside(func(target string, draft *os.File) error {
		info, err := os.Stat(target)
		if err == nil {
			_, err = draft.Write(next.PEM())
		}
		if err == nil {
			keepOwner(draft, info)
			err = errors.Join(draft.Chmod(info.Mode()), draft.Sync())
		}
		_, replaced := f.read(present)
		if err := errors.Join(err, draft.Close(), replaced); err != nil {
			return err
		}
		switch err := os.Rename(draft.Name(), target); {
		case errors.Is(err, syscall.EBUSY):
			return overwrite(target, draft.Name(), next.PEM())
		case err != nil:
			return err
		}
		return outbox.SyncDir(target)
	})
}

// spareSuffix names the copy of a renewal that stands beside a file while that is being overwritten.
const spareSuffix = ".renewal"

// overwrite renews a file that is a mount point, as in a container, and so cannot be replaced. A power cut
// could tear it, so the synced draft stays beside it until it is whole. Blank lines cover the rest of a longer one.
func overwrite(target, draft string, pem []byte) error {
	file, err := os.OpenFile(target, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		err = cmp.Or(os.Rename(draft, target+spareSuffix), outbox.SyncDir(target))
	}
	if err == nil {
		_, err = file.Write(slices.Concat(pem, bytes.Repeat([]byte("\n"), max(0, int(info.Size())-len(pem)))))
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Remove(target + spareSuffix)
}

// load reads the file, or the spare copy if an overwrite has torn it.
func (f credentialFile) load() (*pki.Credential, error) {
	found, err := pki.Load(string(f))
	if target, linkErr := filepath.EvalSymlinks(string(f)); err != nil && linkErr == nil {
		if spare, err := pki.Load(target + spareSuffix); err == nil {
			return spare, nil
		}
	}
	return found, err
}

// beside gives use the file's real path and a new file next to that, which use closes. It removes what is left of that one.
func (f credentialFile) beside(use func(target string, draft *os.File) error) error {
	target, err := filepath.EvalSymlinks(string(f))
	if err != nil {
		return err
	}
	draft, err := os.CreateTemp(filepath.Dir(target), ".renewal-")
	if err != nil {
		return fmt.Errorf("a renewal of %s could not be saved: %w", f, err)
	}
	defer func() { _ = os.Remove(draft.Name()) }()
	return use(target, draft)
}
