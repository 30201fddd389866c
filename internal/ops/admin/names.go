package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
)

// A consumer's name holds records in each group by itself. So a group that has gone back in time
// must get the names that were made since, before it releases anything. The other groups have
// those, and its own replicas remember them beside their data.

const (
	pathLostNames = "/v1/lost-names"
	pathSkips     = "/v1/skips"
)

// A Name is a broker.Name in a form that JSON can carry.
type Name struct {
	Name   []byte `json:"name"`
	Prefix []byte `json:"prefix"`
	Owner  string `json:"owner"`
	Shares uint16 `json:"shares"`
	Filter string `json:"filter,omitempty"`
	Root   uint64 `json:"root,omitempty"`
}

// NameOf returns that form.
func NameOf(n broker.Name) Name {
	return Name{[]byte(n.Name), []byte(n.Prefix), n.Owner, n.Shares, n.Filter, uint64(n.Root)}
}

// InLog is the reverse of NameOf.
func (m *Name) InLog() broker.Name {
	return broker.Name{Name: string(m.Name), Prefix: string(m.Prefix), Owner: m.Owner, Shares: m.Shares, Filter: m.Filter, Root: wire.Commit(m.Root)}
}

func (m *Name) validate() error {
	if len(m.Name) == 0 || max(len(m.Prefix), len(m.Filter)) > wire.MaxTopic || m.Shares > wire.MaxShares {
		return fmt.Errorf("a position has a name, a prefix and a filter of at most %d bytes, and at most %d shares", wire.MaxTopic, wire.MaxShares)
	}
	return errors.Join(validateConsumer(string(m.Name)), pki.CheckName(m.Owner))
}

// names lists the group's names as groups compare them, but for those of gateways, which only one group has.
func (c *Client) names(ctx context.Context) (names []broker.Name, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*workTimeout)
	defer cancel()
	positions, err := c.Consumers(ctx)
	for _, p := range positions {
		if last := len(names) - 1; !p.Gateway && (last < 0 || names[last].Name != p.Name) {
			share, _ := wire.ParseShare(p.Share) // none, if it is empty
			name := broker.Name{Name: p.Name, Prefix: p.Prefix, Owner: p.Owner, Shares: share.Count, Filter: p.Filter}
			names = append(names, broker.MadeName{Name: name, Made: wire.Commit(p.Made)}.Pooled())
		}
	}
	return names, err
}

// LostNames is what a replica remembers of the names.
type LostNames struct {
	Commit uint64 `json:"commit"` // as of which it remembers them
	// Names has them if the log has lost that commit, but for those that have been made or deleted since.
	Names []Name `json:"names"`
	// Unfinished are those that the log lacks, of earlier successors whose restores were never finished.
	Unfinished []Name `json:"unfinished,omitempty"`
	// LeftOut, if it is not 0, says that there were too many. Some that were made through this number are missing.
	LeftOut uint64 `json:"left_out,omitempty"`
	// Doubted says that they are of a log that had been put back, and so show nothing of the lost time.
	Doubted bool `json:"doubted,omitempty"`
}

func (s *server) lostNames(ctx context.Context, _ call[struct{}]) (LostNames, error) {
	return s.backend.LostNames(ctx)
}

func (s *server) skips(ctx context.Context, _ call[struct{}]) (wire.Skips, error) {
	return s.backend.Skips(ctx)
}

// HasNotSkipped reports whether a serving replica says that the log has not skipped a commit number.
func (c *Client) HasNotSkipped(ctx context.Context, number wire.Commit) bool {
	answers := askAll[wire.Skips](ctx, c.replicas, workTimeout, pathSkips, nil)
	return slices.ContainsFunc(answers, func(a Answer[wire.Skips]) bool { return a.Err == nil && !a.Value.Holds(number) })
}

// withLostNames brings a restored group's names up to the latest that one of its replicas remembers. That counts
// as remembering the lost time if it is newer than the restored log, or if most replicas have nothing newer.
func (c *Client) withLostNames(ctx context.Context, names []broker.Name, history *History) (_ []broker.Name, remembered bool) {
	var latest LostNames
	answers, files := askAll[LostNames](ctx, c.replicas, workTimeout, pathLostNames, nil), 0
	for _, answer := range answers {
		names = WithNewerNames(inLog(answer.Value.Unfinished), names)
		if answer.Err != nil || answer.Value.Doubted {
			continue
		}
		if files++; answer.Value.Commit > latest.Commit {
			latest = answer.Value
		}
	}
	remembered = (latest.Commit > history.End || files > len(answers)/2) && latest.LeftOut <= history.Shared
	return WithNewerNames(names, inLog(latest.Names)), remembered
}

func inLog(names []Name) (converted []broker.Name) {
	for _, n := range names {
		converted = append(converted, n.InLog())
	}
	return converted
}

// WithNewerNames returns both lists, with only the newer form of a name that is in both.
func WithNewerNames(names, newer []broker.Name) []broker.Name {
	replaced := map[string]bool{}
	for _, n := range newer {
		replaced[n.Name] = true
	}
	return append(slices.DeleteFunc(names, func(n broker.Name) bool { return replaced[n.Name] }), newer...)
}

// A testimony is what one group says of the names.
type testimony struct {
	names []broker.Name
	sure  bool // it has no unfinished restore
	// remembered says that its replicas know which names the lost time made.
	remembered bool
}

// testify does not wait for a group that has no primary.
func (c *Client) testify(ctx context.Context) (t testimony, err error) {
	primary, err := c.primaryNow(ctx)
	if err == nil {
		t.names, err = c.names(ctx)
	}
	if err != nil {
		return t, err
	}
	if t.sure = !primary.RestoreUnfinished; !t.sure {
		t.names, t.remembered = c.withLostNames(ctx, t.names, cmp.Or(primary.History, &History{}))
	}
	return t, nil
}

// Names returns the names that every group must have. Unless they are current, no group knows which the lost time made.
func (gs Groups) Names(ctx context.Context) (names []broker.Name, current bool, _ error) {
	all, err := AskGroups(gs, func(c *Client) (testimony, error) { return c.testify(ctx) })
	names, err = agreeOnNames(all, err)
	return names, err == nil && slices.ContainsFunc(all, func(t testimony) bool { return t.sure || t.remembered }), err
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
			} else if first.Form() != n.Form() && !anySure {
				return nil, fmt.Errorf("the groups' copies differ in the prefix, the owner or the shares of consumer %q; "+
					"delete it with \"harrowgate consumers delete\", start it again, and repeat this command", n.Name)
			}
		}
	}
	return names, nil
}

// GiveNames gives a group whose restore is unfinished those of the names that it lacks.
func (c *Client) GiveNames(ctx context.Context, wanted []broker.Name) error {
	has, err := c.names(ctx)
	if err != nil {
		return err
	}
	for _, n := range broker.LackingNames(c.Group.Index, has, wanted) {
		if err := c.commitPiece(ctx, Change{MakeName: new(NameOf(n))}); err != nil {
			return err
		}
	}
	return nil
}

// PoolFacts gives each restored group the facts that any group has, and some more, so that it deletes nothing by limits that have since been changed.
func (gs Groups) PoolFacts(ctx context.Context, more []directory.Fact) error {
	ctx, cancel := context.WithTimeout(ctx, 2*workTimeout)
	defer cancel()
	all, err := AskGroups(gs, func(c *Client) (Directory, error) { return c.Directory(ctx) })
	all = append(all, Directory{Facts: more})
	var pooled directory.Directory
	for i := 0; i < len(all) && err == nil; i++ {
		pooled, err = pooled.With(all[i].Facts...)
	}
	if err != nil {
		return err
	}
	_, err = AskGroups(gs, func(c *Client) (uint64, error) {
		if primary, err := c.Primary(ctx); err != nil || !primary.RestoreUnfinished {
			return 0, err
		}
		return c.Adopt(ctx, pooled.Facts())
	})
	return err
}
