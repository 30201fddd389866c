package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/healing"
)

// PathSpare takes a SpareCall from a primary, at a spare's peer port.
const PathSpare = "/v1/spare"

// A SpareCall is a healing.Call as it is sent.
type SpareCall struct {
	Spare string `json:"spare"` // another may have had its address before
	healing.Call
	Replica *config.SeatOffer `json:"replica,omitempty"` // with an offer
	// ShutOut is how a spare without a log learns whose calls to refuse.
	ShutOut config.ShutOut `json:"shut_out,omitempty"`
	// Found has the addresses of the group's hosts, so that a spare can take a seat while the name server is down.
	Found map[string][]netip.Addr `json:"found,omitempty"`
}

// Healing returns what the directory says of a cluster's spares.
func (d Directory) Healing(cluster config.ID) healing.Facts {
	return healing.Read(d.Facts, cluster.String())
}

// Known is one primary's directory, and the cluster's date there.
type Known struct {
	directory.Directory
	Date time.Time
}

// Merged returns the facts that any group with a primary has, and the latest of their dates. It fails only if none answers.
func (gs Groups) Merged(ctx context.Context) (known Known, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	each, err := AskGroups(gs, func(c *Client) (own Known, _ error) {
		d, err := c.Directory(ctx)
		if err != nil {
			return own, err
		}
		seen, err := askPrimary[Revoked](ctx, c, pathRevoked, revokedRequest{})
		if err == nil {
			time.AfterFunc(DefaultTimeout, cancel) // a group that is down holds nothing up
			own.Directory, err = own.With(d.Facts...)
			own.Date = seen.Date
		}
		return own, err
	})
	for _, own := range each {
		known.Directory, _ = known.With(own.Facts()...) // each has been in a directory
		if own.Date.After(known.Date) {
			known.Date = own.Date
		}
	}
	if known.Date.IsZero() {
		return known, err
	}
	return known, nil
}

// Spread has every group log some facts. It fails only if none does: missed names the others, which get them once they are back.
func (gs Groups) Spread(ctx context.Context, facts ...directory.Fact) (missed, err error) {
	return gs.spread(ctx, func(ctx context.Context, c *Client) error {
		_, err := c.Adopt(ctx, facts)
		return err
	})
}

// RevokeSpare is Spread for the revocation of a spare's name.
func (gs Groups) RevokeSpare(ctx context.Context, r Revocation) (missed, err error) {
	return gs.spread(ctx, func(ctx context.Context, c *Client) error {
		changed, err := c.Commit(ctx, Change{Revoke: []Revocation{r}})
		if err != nil {
			return err
		}
		return c.AwaitRevocationsSaved(ctx, changed.Commit)
	})
}

func (gs Groups) spread(ctx context.Context, change func(context.Context, *Client) error) (missed, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	logged, err := AskGroups(gs, func(c *Client) (bool, error) {
		err := change(ctx, c)
		if err == nil {
			time.AfterFunc(DefaultTimeout, cancel)
		}
		return err == nil, err
	})
	if err == nil || !slices.Contains(logged, true) {
		return nil, err
	}
	return fmt.Errorf("%w; the change is made, and a group that lacks it gets it from the others when it is back", err), nil
}

// healingMetrics are 0 without a status, but for the counts.
func healingMetrics(s *healing.Status, counts healing.Counts) []telemetry.Metric {
	on := s != nil
	s = cmp.Or(s, new(healing.Status))
	metrics := []telemetry.Metric{
		telemetry.Flag("healing_on", "Whether it is the primary, and a spare has been enrolled.", on),
		telemetry.Flag("healing_rebuilding", "Whether a spare is copying the log of one of the group's replicas.", s.Rebuild != nil),
		telemetry.Gauge("healing_pauses", "Pauses of healing that are in force.", len(s.Pauses)),
		telemetry.Counter("healing_begun_total", "Rebuilds that it began as the primary.", counts.Begun),
		telemetry.Counter("healing_seated_total", "Spares that it let take over.", counts.Seated),
		telemetry.Counter("healing_called_off_total", "Rebuilds that it called off.", counts.CalledOff),
	}
	add := func(name, help, label, value string, count int) {
		m := telemetry.Gauge(name, help, count)
		m.Labels = map[string]string{label: value}
		metrics = append(metrics, m)
	}
	spares, waits := map[string]int{}, map[healing.Hold]int{}
	for _, spare := range s.Spares {
		spares[spare.State]++
	}
	for _, w := range s.Waits {
		waits[w.Hold]++
	}
	for _, state := range []string{healing.Free, healing.Held, healing.Unfit, healing.Unreachable} {
		add("healing_spares", "Spares, by what they last told the primary.", "state", state, spares[state])
	}
	for _, hold := range healing.Holds {
		add("healing_waiting", "Replicas that are away and not being rebuilt, by the reason.", "hold", string(hold), waits[hold])
	}
	return metrics
}
