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

	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/ops/registry"
)

// partSize is how many names of a list are finished together.
var partSize = 1 << 14

// All issues each name of a list, and counts those that had been issued before.
// It goes on where an interrupted call with the same list and settings stopped.
func (is *Issuer) All(ctx context.Context, list namelist.List) (rotated int, _ error) {
	out, err := openFolder(is.Out, list.Names, is.Rights, is.Requests != "", is.Cluster.AuthorityID())
	if err != nil {
		return 0, err
	}
	total := len(list.Names)
	list.Names = list.Names[out.Done:]
	if err := is.begin(ctx, list.Names, true); err != nil {
		return 0, err
	}
	grants, rotated, err := is.grants(list, nil)
	if err == nil && !is.Readmit {
		err = is.checkNoneShutOut(ctx, list.Names)
	}
	if err == nil {
		err = out.begin(rotated)
	}
	if err != nil {
		return 0, err
	}

	// One part is signed and written while the one before is finished.
	group, running := errgroup.WithContext(ctx)
	written, first := make(chan []registry.Grant), out.Done
	group.Go(func() error {
		defer close(written)
		for part := range slices.Chunk(grants, partSize) {
			if err := is.writePart(running, out.stage(first), part); err != nil {
				return err
			}
			select {
			case written <- part:
				first += len(part)
			case <-running.Done():
				return running.Err()
			}
		}
		return nil
	})
	group.Go(func() error {
		for part := range written {
			if err := is.finishPart(ctx, out, part); err != nil {
				return err
			}
			if out.Done < total {
				is.Progress(out.Done, total)
			}
		}
		return nil
	})
	err = group.Wait()
	is.index()
	if err != nil && out.Done > 0 {
		return 0, fmt.Errorf("%d of %d are issued; run the same command again for the rest: %w", out.Done, total, err)
	}
	if err == nil {
		is.tell(ctx)
	}
	return out.Rotated, errors.Join(err, out.end())
}

// writers is how many files are written at once. Each writer has a folder, since files in one are created in turn.
const writers = 64

func (is *Issuer) writePart(ctx context.Context, stage string, part []registry.Grant) error {
	var group errgroup.Group
	for writer := range min(writers, len(part)) {
		group.Go(func() error {
			dir := filepath.Join(stage, fmt.Sprint(writer))
			err := os.MkdirAll(dir, 0o700)
			for i := writer; i < len(part) && err == nil; i += writers {
				err = cmp.Or(ctx.Err(), is.write(dir, &part[i]))
			}
			return err
		})
	}
	return group.Wait()
}

func (is *Issuer) write(dir string, g *registry.Grant) error {
	c, err := is.issue(g)
	if err != nil {
		return err
	}
	// It never overwrites, since a file system may take two names for one.
	file, err := os.OpenFile(filepath.Join(dir, namelist.FileName(g.Name)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(c.PEM())
	return errors.Join(err, file.Close())
}

// finishPart gives a part's files their places only once the cluster holds their commands and the register has them.
func (is *Issuer) finishPart(ctx context.Context, out *folder, part []registry.Grant) error {
	err := out.secure(len(part))
	if err == nil {
		err = is.hold(ctx, part)
	}
	if err == nil {
		err = registry.Of(is.Cluster).Record(part)
	}
	if err == nil {
		err = out.advance(len(part))
	}
	return err
}
