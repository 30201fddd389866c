package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// A consumer's name holds records in each group by itself. So a group that has gone back in time
// must get the names that were made since, before it releases anything. The other groups have
// those, and its own replicas remember them beside their data.

const pathLostNames = "/v1/lost-names"

// A Name is a broker.Name in a form that JSON can carry.
type Name struct {
	Name   []byte `json:"name"`
	Prefix []byte `json:"prefix"`
	Owner  string `json:"owner"`
	Shares uint16 `json:"shares"`
}

// NameOf returns that form.
func NameOf(n broker.Name) Name { return Name{[]byte(n.Name), []byte(n.Prefix), n.Owner, n.Shares} }

// InLog is the reverse of NameOf.
func (m *Name) InLog() broker.Name {
	return broker.Name{Name: string(m.Name), Prefix: string(m.Prefix), Owner: m.Owner, Shares: m.Shares}
}

func (m *Name) validate() error {
	if len(m.Name) == 0 || len(m.Prefix) > wire.MaxTopic || m.Shares > wire.MaxShares {
		return fmt.Errorf("a position has a name, a prefix of at most %d bytes, and at most %d shares", wire.MaxTopic, wire.MaxShares)
	}
	return errors.Join(validateConsumer(string(m.Name)), pki.CheckName(m.Owner))
}

// names lists the group's names, but for those of gateways, which only one group has.
func (c *Client) names(ctx context.Context) (names []broker.Name, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*workTimeout)
	defer cancel()
	positions, err := c.Consumers(ctx)
	for _, p := range positions {
		if last := len(names) - 1; !p.Gateway && (last < 0 || names[last].Name != p.Name) {
			share, _ := wire.ParseShare(p.Share) // none, if it is empty
			names = append(names, broker.Name{Name: p.Name, Prefix: p.Prefix, Owner: p.Owner, Shares: share.Count})
		}
	}
	return names, err
}

// LostNames is what a replica remembers of the names.
type LostNames struct {
	Commit uint64 `json:"commit"` // as of which it remembers them
	// Names has those whose making the log has lost, and that have not been made again.
	Names []Name `json:"names"`
}

func (s *server) lostNames(ctx context.Context, _ call[struct{}]) (LostNames, error) {
	return s.backend.LostNames(ctx)
}

// withLostNames brings a restored group's names up to the latest that one of its replicas remembers.
func (c *Client) withLostNames(ctx context.Context, names []broker.Name) []broker.Name {
	var latest LostNames
	for _, answer := range askAll[LostNames](ctx, c.replicas, workTimeout, pathLostNames, nil) {
		if answer.Err == nil && answer.Value.Commit > latest.Commit {
			latest = answer.Value
		}
	}
	var lost []broker.Name
	for _, n := range latest.Names {
		lost = append(lost, n.InLog())
	}
	stale, lacking := broker.CompareNames(names, lost)
	return append(slices.DeleteFunc(names, func(n broker.Name) bool { return slices.Contains(stale, n) }), lacking...)
}

// A testimony is what one group says of the names.
type testimony struct {
	names []broker.Name
	sure  bool // it has not been restored, or has had its names since
}

// testify does not wait for a group that has no primary.
func (c *Client) testify(ctx context.Context) (t testimony, err error) {
	primary, err := c.primaryNow(ctx)
	if err == nil {
		// A primary that has only just started logs its doubt before this.
		if err = c.commitPiece(ctx, NoChange()); err == nil {
			primary, err = c.primaryNow(ctx)
		}
	}
	if err == nil {
		t.names, err = c.names(ctx)
	}
	if err != nil {
		return t, err
	}
	if t.sure = !primary.UnsureOfHolds(); !t.sure {
		t.names = c.withLostNames(ctx, t.names)
	}
	return t, nil
}

// Names returns the names that every group must have.
func (gs Groups) Names(ctx context.Context) ([]broker.Name, error) {
	all, err := AskGroups(gs, func(c *Client) (testimony, error) { return c.testify(ctx) })
	return agreeOnNames(all, err)
}

// agreeOnNames goes by the groups that are sure. Without one, any group's copy may be the newest, so
// all must answer, and nobody can say which of two forms of a name is the later.
func agreeOnNames(all []testimony, unanswered error) (names []broker.Name, err error) {
	anySure := slices.ContainsFunc(all, func(t testimony) bool { return t.sure })
	if !anySure && unanswered != nil {
		return nil, unanswered
	}
	seen := map[string]broker.Name{}
	for _, t := range all {
		if t.sure != anySure {
			continue
		}
		for _, n := range t.names {
			if first, found := seen[n.Name]; !found {
				seen[n.Name], names = n, append(names, n)
			} else if first != n && !anySure {
				return nil, fmt.Errorf("the groups' copies differ in the prefix, the owner or the shares of consumer %q; "+
					"delete it with \"harrowgate consumers delete\", start it again, and repeat this command", n.Name)
			}
		}
	}
	return names, nil
}

// nameRounds is how often GiveNames tries. A round can be spoilt by a name that is made or deleted meanwhile.
const nameRounds = 4

// GiveNames gives one group those of them that it lacks.
func (gs Groups) GiveNames(ctx context.Context, to *Client) error {
	for round := 0; ; round++ {
		before, err := to.primaryNow(ctx)
		if err != nil {
			return err
		}
		wanted, err := gs.Names(ctx)
		if err != nil {
			return err
		}
		has, err := to.names(ctx)
		if err != nil {
			return err
		}
		stale, lacking := broker.CompareNames(has, wanted)
		if len(lacking) == 0 {
			return nil
		} else if round == nameRounds {
			return fmt.Errorf("consumer %q cannot be made there; its owner may have as many positions as it may", lacking[0].Name)
		}
		var changes []Change
		for _, n := range stale { // which the next round makes
			changes = append(changes, Change{DeleteConsumerBytes: []byte(n.Name), Owner: n.Owner})
		}
		for _, n := range lacking {
			changes = append(changes, Change{MakeName: new(NameOf(n))})
		}
		for _, change := range changes {
			change.Since = before.Commit
			if err := to.commitPiece(ctx, change); err != nil && !errors.Is(err, ErrNotFound) {
				return err
			}
		}
	}
}
