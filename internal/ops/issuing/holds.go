package issuing

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/ops/revoking"
)

// askTimeout is how long the cluster has to agree to a hold.
const askTimeout = 3 * time.Second

// EndAHold says what an operator can do about a hold whose gateway was never issued.
const EndAHold = "The cluster may hold the records of --follow until each name is issued again, with or without that, or is revoked"

// UnfinishedHolds names the gateways that the cluster was asked to hold records for, and that have been neither issued nor revoked since.
func UnfinishedHolds(cluster config.Cluster) ([]string, error) {
	holds, err := registry.Of(cluster).UnfinishedHolds()
	if err != nil || len(holds) == 0 {
		return nil, err
	}
	revocations, err := registry.Of(cluster).Revocations()
	for _, r := range revocations {
		if r.Applied > holds[r.Name] {
			delete(holds, r.Name)
		}
	}
	return slices.Sorted(maps.Keys(holds)), err
}

// hold has the cluster hold what these grants follow, once their certificates are written and before those get their
// files' names. Until they are recorded, it also goes on holding what the names followed before, in case the command gets no further.
// A hold is never taken back: the name may have a certificate that this folder does not know of.
func (is *Issuer) hold(ctx context.Context, grants []registry.Grant) error {
	var followers []admin.Follower
	var names []string
	now := uint64(is.dates.began.UnixNano())
	for _, g := range grants {
		if len(g.Follow) == 0 {
			continue
		}
		before := is.before[g.Name]
		if before.Issued > is.dates.Earliest(g.Name) { // the cluster goes by a name's newest certificate
			return fmt.Errorf("nothing was issued: the last certificate of %s is dated %s, which this machine's clock has not reached",
				namelist.Quote(g.Name), revoking.FormatTime(before.Issued))
		}
		prefixes := slices.Concat(g.Follow, before.Follow)
		slices.Sort(prefixes)
		follower := admin.Follower{Name: g.Name, Issued: is.dates.Earliest(g.Name), Follow: slices.Compact(prefixes)}
		if follower.Validate() != nil { // too many together
			follower.Follow = g.Follow
		}
		followers, names = append(followers, follower), append(names, g.Name)
	}
	if len(followers) == 0 {
		return nil
	}
	client, err := admin.Open(is.Cluster)
	if err == nil {
		defer client.Close()
		err = client.CanHold(ctx, askTimeout)
	}
	if err != nil {
		return fmt.Errorf("nothing was issued, because the cluster must first agree to hold the records of --follow (%w). Try again when it is running", err)
	}
	if err := registry.Of(is.Cluster).NoteHolds(names, now); err != nil {
		return fmt.Errorf("nothing was issued: %w", err)
	}
	if err := client.Hold(ctx, followers); err != nil {
		return fmt.Errorf("nothing was issued (%w). %s", err, EndAHold)
	}
	return nil
}

// tell runs once the certificates are issued. It ends the holds on prefixes
// that are no longer followed, which is safe to leave to a later command.
func (is *Issuer) tell(ctx context.Context) {
	if !is.affectsFollowing {
		return
	}
	client, err := admin.Open(is.Cluster)
	if err == nil {
		defer client.Close()
		err = client.TellFollowers(ctx, is.Cluster)
	}
	if err != nil {
		is.Warn(fmt.Errorf("the cluster goes on holding any prefix that these names no longer follow, until you run \"harrowgate restore finish\" (%w)", err))
	}
}
