package issuing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// unfinished names a folder for credentials whose records the cluster has yet to hold.
const unfinished = ".unfinished-"

// writeOne asks for the hold only when nothing is left to fail but a change of name.
func (is *Issuer) writeOne(ctx context.Context, c *pki.Credential, grants []registry.Grant) error {
	parent := filepath.Dir(is.Out)
	dir, err := os.MkdirTemp(parent, unfinished)
	if err != nil {
		return fmt.Errorf("write %s: %w", is.Out, err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	file := filepath.Join(dir, filepath.Base(is.Out))
	if err := config.WritePrivate(file, c.PEM()); err != nil {
		return fmt.Errorf("write %s: %w", is.Out, err)
	}
	if err := is.hold(ctx, grants); err != nil {
		return err
	}
	return cmp.Or(os.Rename(file, is.Out), vfs.OS(parent).SyncDir())
}

// checkReplaceable lets --out replace only what can be issued again, and returns
// the credential that is there, if any.
func checkReplaceable(file, name string) (*pki.Credential, error) {
	info, err := os.Stat(file)
	if errors.Is(err, os.ErrNotExist) {
		if _, err = os.Stat(filepath.Dir(file)); err != nil {
			return nil, fmt.Errorf("cannot write %s: %w", file, err)
		}
	}
	if info == nil || info.Mode().IsRegular() && info.Size() == 0 {
		return nil, err
	}
	if info.Mode().IsRegular() {
		old, err := pki.LoadCertificate(file)
		if err == nil && (old.Name == name || old.Role == pki.RoleGateway || old.Role == pki.RoleConsumer) {
			return old, nil
		}
	}
	return nil, fmt.Errorf("%s exists and is not a gateway's or consumer's credential; give --out another file", file)
}
