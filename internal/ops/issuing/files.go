package issuing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/proto/pki"
)

// parallelWrites is how many files are written at once. Their syncs share the disk's flushes.
const parallelWrites = 64

// unfinished names a folder for credentials whose records the cluster has yet to hold.
const unfinished = ".unfinished-"

// writeOne asks for the hold only when nothing is left to fail but a change of name.
func (is *Issuer) writeOne(ctx context.Context, c *pki.Credential, grants []config.Grant) error {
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

func (is *Issuer) writeAll(ctx context.Context, grants []config.Grant) (err error) {
	if slices.ContainsFunc(grants, func(g config.Grant) bool { return len(g.Follow) > 0 }) {
		err = is.writeFollowers(ctx, grants)
	} else {
		err = is.writeInto(ctx, is.Out, grants)
	}
	if err := cmp.Or(err, vfs.OS(is.Out).SyncDir()); err != nil {
		return err
	}
	return is.Cluster.Record(grants)
}

// writeFollowers is writeOne for a list.
func (is *Issuer) writeFollowers(ctx context.Context, grants []config.Grant) error {
	dir, err := os.MkdirTemp(is.Out, unfinished)
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if err = is.writeInto(ctx, dir, grants); err == nil {
		err = is.hold(ctx, grants)
	}
	for i := 0; i < len(grants) && err == nil; i++ {
		file := namelist.FileName(grants[i].Name)
		err = os.Rename(filepath.Join(dir, file), filepath.Join(is.Out, file))
	}
	return err
}

func (is *Issuer) writeInto(ctx context.Context, dir string, grants []config.Grant) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(parallelWrites)
	for i := 0; i < len(grants) && running.Err() == nil; i++ {
		group.Go(func() error { return is.writeNew(dir, &grants[i]) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// writeNew never overwrites, since a file system may take two names for one.
func (is *Issuer) writeNew(dir string, g *config.Grant) error {
	c, err := is.issue(g)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dir, namelist.FileName(g.Name)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(c.PEM())
	return errors.Join(err, file.Sync(), file.Close())
}
