package clusterstatus

import (
	"context"
	"fmt"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/edges"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/rotating"
	"corvale.example/harrowgate/internal/proto/pki"
)

// revocationWarnings names those of the folder's revocations that the group lacks.
func revocationWarnings(ctx context.Context, op *cli.Operator, s Report) []string {
	names, err := op.Revoker().Lacking(ctx, op.Client, s.Overview)
	switch {
	case err != nil:
		return []string{"the folder's record of revocations cannot be checked: " + err.Error()}
	case len(names) > 0:
		return []string{fmt.Sprintf("%d revocations from this folder are NOT in force, such as those of %q: run \"harrowgate credential revoke --again\"",
			len(names), names[:min(len(names), cli.ShownNames)])}
	}
	return nil
}

// AnnounceRevokedEdges has clients told of those among some revocations that are of edges. It visits none of the edges that are gone.
func AnnounceRevokedEdges(ctx context.Context, op *cli.Operator, revocations []admin.Revocation, gone ...int) {
	var revoked []pki.RevokedEdge
	for _, r := range revocations {
		if id, isEdge := pki.EdgeID(r.Name); isEdge {
			revoked = append(revoked, pki.RevokedEdge{ID: id, Before: r.IssuedBefore})
		}
	}
	if len(revoked) == 0 {
		return
	}
	known := edges.Known(op.Cluster, op.Groups.PeekDirectory(ctx))
	for _, id := range gone {
		known = known.WithoutEdge(id)
	}
	announce := func() error {
		if !op.Locked {
			lock, err := folders.Lock(ctx, new(known), func() {})
			if err != nil {
				return err
			}
			defer lock.Close()
		}
		if _, err := rotating.CheckCurrent(ctx, known); err != nil {
			return err
		}
		return rotating.AnnounceRevokedEdges(ctx, known, revoked...)
	}
	if err := announce(); err != nil {
		op.Warn(fmt.Errorf("not every edge tells its clients of this revocation yet. Run this again from the folder with authority/, once the edges answer: %w", err))
	}
}
