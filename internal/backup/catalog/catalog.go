// Package catalog decides what a backup copies, which times it can restore, and what it may delete. It does no I/O.
//
// A backup is a catalog and the objects that it lists. Two rules make a crash harmless at any step:
// an object is stored before a catalog lists it, and it is deleted only after a stored catalog has ceased to.
package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The versions of a backup's layout.
const (
	Single   = 1 // the catalog is the object Name
	Numbered = 2 // it is the newest Edition, or the object Name until there is one
)

// A Catalog lists all that a backup of one cluster holds.
type Catalog struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
	// Writer is drawn by each process that takes the backup over. Any other then stops.
	Writer string `json:"writer"`
	// Origin is the first Writer, and tells two backups apart. Serial rises each time that the catalog is stored, so no two are equal.
	Origin     string   `json:"origin,omitempty"`
	Serial     int64    `json:"serial,omitempty"`
	Recipients []string `json:"recipients,omitempty"` // the public keys to which objects are encrypted
	// Authorities are those that the cluster last trusted.
	Authorities []pki.Anchor `json:"authorities,omitempty"`
	// Lineup is the highest number that any group has given to a set of replicas.
	Lineup    int       `json:"lineup"`
	Map       *wire.Map `json:"map,omitempty"`
	Groups    []Group   `json:"groups"`
	Chains    []Chain   `json:"chains"` // oldest first
	NextChain int       `json:"next_chain"`
	// Pruned has the last chains that were dropped while there was an archive, since claims may keep their volumes.
	Pruned []PrunedChain `json:"pruned,omitempty"`
	// Scrubbed is the object after which the writer goes on reading those of the newest restore, and Swept all others. Unsound are those that it has found damaged.
	Scrubbed string   `json:"scrubbed,omitempty"`
	Swept    string   `json:"swept,omitempty"`
	Unsound  []string `json:"unsound,omitempty"`
	// Holds names those that the writer has seen, so that one wrong listing releases none.
	Holds []string `json:"holds,omitempty"`
}

// A PrunedChain is what a catalog remembers of one.
type PrunedChain struct {
	Number  int       `json:"number"`
	History config.ID `json:"history"`
}

// maxPruned bounds Catalog.Pruned.
const maxPruned = 256

// A Group is the newest that is known of one, whatever time is restored.
type Group struct {
	// Born is the time of the split that made it, if the copy of its parent has that entry.
	Born time.Time `json:"born,omitzero"`
	// BornIn and BornAt are the chain and the op of that entry. A catalog of 0.6.0 lacks them.
	BornIn int    `json:"born_in,omitempty"`
	BornAt vsr.Op `json:"born_at,omitempty"`
	// Predates says that this split is older than the backup, or than the times that it keeps. Its copy may then lack its first entries.
	Predates bool `json:"predates,omitempty"`
	// Began is the last entry that a group which is older than the backup had applied when its copy began. It is 0 once a chain has ended that was no false start.
	Began vsr.Op `json:"began,omitempty"`
	// Facts numbers the object that has its revocations, consumers' names and directory. It is 0 until there is one.
	Facts int `json:"facts"`
	// Reserved is the highest such number under which an object may have been sent.
	Reserved int `json:"reserved,omitempty"`
	// Spoilt is the last such number whose object was found damaged.
	Spoilt int `json:"spoilt,omitempty"`
	// These are as Facts, Reserved and Spoilt, for the signed list of its revocations. No restore needs that.
	Revoked         int `json:"revoked,omitempty"`
	ReservedRevoked int `json:"reserved_revoked,omitempty"`
	SpoiltRevoked   int `json:"spoilt_revoked,omitempty"`
	// Archive is what its live state needs of this store, beside its newest chain.
	Archive Claimed `json:"archive,omitzero"`
	// Bound are the entries of its present history for which this store has been given volumes, inherited ones too.
	// Archived are those that replicas have read from volumes, in any store.
	Bound    archived.Claims `json:"bound,omitempty"`
	Archived archived.Claims `json:"archived,omitempty"`
	// GivenUp is its archived.List.GivenUp, which an older base's state does not know.
	GivenUp archived.Claims `json:"given_up,omitempty"`
}

// ReserveRevoked is ReserveFacts for a signed list of revocations.
func (g *Group) ReserveRevoked() int {
	g.ReservedRevoked++
	return g.ReservedRevoked
}

// ReserveFacts returns a number for new facts. It may be used once, after the catalog has been stored.
func (g *Group) ReserveFacts() int {
	g.Reserved = max(g.Reserved, g.Facts) + 1
	return g.Reserved
}

// A Chain is an unbroken stretch of one group's committed log. A group gets a
// further chain if it goes back in time, or deletes entries before they are copied.
type Chain struct {
	Number  int      `json:"number"`
	Group   int      `json:"group"`
	History [16]byte `json:"history"`

	// It has the entries from First through Head.
	First   vsr.Op       `json:"first"`
	Head    vsr.Op       `json:"head"`
	HeadSum uint64       `json:"head_sum,string"`
	Commit  wire.Commit  `json:"commit"`           // the last commit number
	Through time.Time    `json:"through,omitzero"` // the time of the last entry that has one
	Leads   broker.Leads `json:"leads,omitempty"`
	// Quiet is a time by which the group had committed nothing after the entry QuietAfter. It dates a log that is too full for a further entry.
	// A catalog of 0.7.0 lacks QuietAfter, and keeps Quiet when later entries come.
	Quiet      time.Time `json:"quiet,omitzero"`
	QuietAfter vsr.Op    `json:"quiet_after,omitempty"`
	// Jumped has the times that the date has lately leapt over. If the clocks are now fast, those are yet to come.
	Jumped Spans `json:"jumped,omitempty"`
	// InSeam says that Through is the date of a salvage's seam.
	InSeam bool `json:"in_seam,omitempty"`
	// Undone has the times that this log passes over because the group went back in time. Only an earlier chain can restore them.
	Undone Spans  `json:"undone,omitempty"`
	Rises  []Rise `json:"rises,omitempty"` // oldest first
	// Confirmed is the time from which Undone, Rises and the bases' times are known to be right: see Rereading. If it is zero, none is.
	Confirmed time.Time `json:"confirmed,omitzero"`
	Damage    []Damage  `json:"damage,omitempty"`
	// FalseStart says that the group deleted the next entries before its copy had any time since the backup began.
	FalseStart bool `json:"false_start,omitempty"`

	Bases     []Base   `json:"bases"` // oldest first
	SinceBase int64    `json:"bytes_since_base"`
	Released  Sighting `json:"released"`
}

// A Sighting says that the state after entry Applied needs no entry before Keep, except those that it reads from the archive.
type Sighting struct {
	Applied  vsr.Op          `json:"applied"`
	Keep     vsr.Op          `json:"keep"`
	Archived archived.Claims `json:"archived,omitempty"`
}

// A Base is a state from which a restore can begin: a checkpoint, or with Op 0 a new cluster's empty state.
type Base struct {
	Op vsr.Op `json:"op"`
	// A restore copies the log from Needs, since the log holds the records. It must go at least through
	// Ready, or its state might retain older ones. From is the time of that entry, once the chain has it.
	Needs   vsr.Op    `json:"needs"`
	Ready   vsr.Op    `json:"ready"`
	From    time.Time `json:"from,omitzero"`
	DatedBy vsr.Op    `json:"dated_by,omitempty"` // the entry that gave From, which may be a later one
	// Claims are what the states from Ready on need of the archive, which a restore does not copy.
	Claims archived.Claims `json:"claims,omitempty"`
	// Archived are the entries before Needs that those states read from volumes. The times before WholeFrom also need some
	// that were read and released before this backup had copied them.
	Archived  archived.Claims `json:"archived,omitempty"`
	WholeFrom time.Time       `json:"whole_from,omitzero"`

	ID    uint32 `json:"id"` // tells apart two tries to copy one checkpoint
	Parts int    `json:"parts"`
	Size  int64  `json:"size"`

	lacking Spans // see WholeTimes
}

// maxParts bounds Base.Parts.
const maxParts = 99_999

// Parse reads and checks what Bytes wrote.
func Parse(text []byte) (*Catalog, error) {
	c := new(Catalog)
	if err := json.Unmarshal(text, c); err != nil {
		return nil, err
	}
	if c.Version != Single && c.Version != Numbered {
		return nil, fmt.Errorf("it is of version %d, and this program reads up to version %d, %w", c.Version, Numbered, wire.ErrLaterRelease)
	}
	if len(c.Groups) < 1 || len(c.Groups) > wire.MaxGroups || c.Map != nil && (c.Map.Roots < 1 || c.Map.Count() != len(c.Groups)) {
		return nil, errors.New("its list of groups makes no sense")
	}
	for group := range c.Groups {
		if split := c.Map.SplitOf(group); split != nil && (split.Parent < 0 || split.Parent >= group) {
			return nil, fmt.Errorf("its group %d has no parent", group)
		}
	}
	for i := range c.Chains {
		ch := &c.Chains[i]
		odd := func(b Base) bool { return b.Needs < ch.First || b.Needs > b.Op+1 || b.Parts < 0 || b.Parts > maxParts }
		if ch.Group < 0 || ch.Group >= len(c.Groups) || ch.Number >= c.NextChain || ch.First == 0 || ch.Head+1 < ch.First || slices.ContainsFunc(ch.Bases, odd) || hasEmpty(ch.Rises) {
			return nil, fmt.Errorf("its chain %d makes no sense", ch.Number)
		}
	}
	return c, nil
}

func hasEmpty(rises []Rise) bool {
	return slices.ContainsFunc(rises, func(r Rise) bool { return len(r.Dates) == 0 })
}

// Bytes returns the catalog as JSON.
func (c *Catalog) Bytes() []byte {
	text, _ := json.Marshal(c)
	return text
}

// Clone returns a copy that later changes leave alone.
func (c *Catalog) Clone() *Catalog {
	clone := *c
	clone.Groups, clone.Chains = slices.Clone(c.Groups), slices.Clone(c.Chains)
	for i := range clone.Chains {
		ch := &clone.Chains[i]
		ch.Bases, ch.Rises = slices.Clone(ch.Bases), slices.Clone(ch.Rises)
		if n := len(ch.Rises); n > 0 {
			ch.Rises[n-1].Dates = slices.Clone(ch.Rises[n-1].Dates)
		}
	}
	return &clone
}

// Supersedes reports whether another writer has gone on from a catalog that was stored.
func (c *Catalog) Supersedes(stored *Catalog) bool {
	return stored.Serial > 0 && c.Origin == stored.Origin && c.Serial > stored.Serial && c.Writer != stored.Writer
}

// Pass sees to it that the number in an object's name is not given out again.
func (c *Catalog) Pass(name string) {
	if group, number, ok := parseNumbered(revokedFormat, name); ok && group < len(c.Groups) {
		c.Groups[group].ReservedRevoked = max(c.Groups[group].ReservedRevoked, number)
	}
	if p, ok := ParsePiece(name); ok {
		c.NextChain = max(c.NextChain, p.Chain+1)
		// The lost catalogs may have claimed it, so it stays until its group says otherwise.
		if all := (archived.Claim{Group: p.Group, First: 1}); p.Tag != 0 && p.Group < len(c.Groups) && !slices.Contains(c.Groups[p.Group].Archive.Claims, all) {
			c.Groups[p.Group].Archive.Claims = append(slices.Clip(c.Groups[p.Group].Archive.Claims), all)
		}
	} else if group, number, ok := parseNumbered(factsFormat, name); ok && group < len(c.Groups) {
		c.Groups[group].Reserved = max(c.Groups[group].Reserved, number)
	}
}

// Of returns a group's chains, oldest first.
func (c *Catalog) Of(group int) (chains []*Chain) {
	for i := range c.Chains {
		if c.Chains[i].Group == group {
			chains = append(chains, &c.Chains[i])
		}
	}
	return chains
}

// restorableOf is Of without the chains of a history that had been replaced when they began. A process of release 0.7.0 could go back to a salvaged group's old replicas.
func (c *Catalog) restorableOf(group int) (chains []*Chain) {
	for _, ch := range c.Of(group) {
		if !slices.ContainsFunc(chains, func(earlier *Chain) bool { return config.ID(earlier.History).Follows(ch.History) }) {
			chains = append(chains, ch)
		}
	}
	return chains
}

// HistoryOf returns that of a chain, which may have been pruned. It is false if the catalog does not know.
func (c *Catalog) HistoryOf(chain int) ([16]byte, bool) {
	if ch := c.Chain(chain); ch != nil {
		return ch.History, true
	} else if at := slices.IndexFunc(c.Pruned, func(p PrunedChain) bool { return p.Number == chain }); at >= 0 {
		return c.Pruned[at].History, true
	}
	return [16]byte{}, false
}

// Newest returns the chain to which a group's entries are added, or nil.
func (c *Catalog) Newest(group int) *Chain {
	if chains := c.Of(group); len(chains) > 0 {
		return chains[len(chains)-1]
	}
	return nil
}

// Chain returns the one with a number, or nil.
func (c *Catalog) Chain(number int) *Chain {
	if i := slices.IndexFunc(c.Chains, func(ch Chain) bool { return ch.Number == number }); i >= 0 {
		return &c.Chains[i]
	}
	return nil
}

// Learn takes what a group says of lineups and splits. That must come before the entries that have them.
func (c *Catalog) Learn(lineup int, m *wire.Map) {
	if c.Lineup = max(c.Lineup, lineup); m.Version() > c.Map.Version() {
		for c.Map = m; len(c.Groups) < m.Count(); {
			parent := m.SplitOf(len(c.Groups)).Parent
			predates := c.Newest(parent) == nil && (parent < m.Roots || c.Groups[parent].Predates)
			// If the catalog has been set back, the store may have an archive of this group. That stays until the group says what it needs.
			claims := append(slices.Clone(c.Groups[parent].Archive.Claims), archived.Claim{Group: len(c.Groups), First: 1})
			c.Groups = append(c.Groups, Group{Predates: predates, Archive: Claimed{Claims: claims}})
		}
	}
}

// NoteQuiet says that a group had committed nothing after its newest chain by a time.
func (c *Catalog) NoteQuiet(group int, until time.Time) {
	ch := c.Newest(group)
	ch.Quiet, ch.QuietAfter = until, ch.Head
}

// Extend adds entries that have been stored to a group's newest chain. The leads date them.
func (c *Catalog) Extend(group int, leads broker.Leads, steps []Step) {
	ch := c.Newest(group)
	ch.Leads = leads
	for i := range steps {
		c.extend(ch, &steps[i])
		for child := len(c.Groups) - c.Map.Version(); child < len(c.Groups); child++ {
			if split := c.Map.SplitOf(child); split.Parent == group && split.At == ch.Commit {
				g := &c.Groups[child]
				g.Born, g.BornIn, g.BornAt = ch.Through, ch.Number, ch.Head
			}
		}
	}
}

// Begin adds a chain that starts with all that a replica holds. The replica's newest checkpoint is at an op.
func (c *Catalog) Begin(group int, history [16]byte, seen Sighting, checkpoint vsr.Op) {
	first := min(max(seen.Keep, 1), checkpoint+1)
	ch := Chain{Number: c.NextChain, Group: group, History: history, First: first, Head: first - 1, Released: seen, Confirmed: always}
	if g, last := &c.Groups[group], c.Newest(group); last != nil {
		ch.Undone = last.Undone
		if g.Bound = g.Bound.Before(first); last.History != history { // other entries may now have those ops
			g.Bound = nil
		}
		outrun := last.History == history && last.Head+1 < first
		if last.FalseStart = outrun && g.Began > 0 && (last.Head < g.Began || !last.Restorable()); !last.FalseStart {
			g.Began = 0
		}
	} else if c.Map.SplitOf(group) == nil || g.Predates {
		g.Began = seen.Applied
	}
	c.Chains = slices.DeleteFunc(c.Chains, func(ch Chain) bool { return ch.Group == group && ch.Empty() })
	if first == 1 {
		ch.Bases = []Base{{Needs: 1, Ready: 1}}
		if len(c.Groups[group].Archive.Claims) > 0 { // the archive may lie in earlier chains, and in those of the group's ancestors
			for ancestor := range group + 1 {
				ch.Bases[0].Claims = append(ch.Bases[0].Claims, archived.Claim{Group: ancestor, First: 1})
			}
		}
	}
	c.Groups[group].Archive.Applied = 0 // it may be an op of another log
	c.Chains, c.NextChain = append(c.Chains, ch), c.NextChain+1
}

// SinceStart returns the catalog without its false starts. It shares all else with this one.
// A first copy begins with the entries that its group is about to delete, and what it misses of those is no gap.
func (c *Catalog) SinceStart() *Catalog {
	since := *c
	since.Chains = slices.DeleteFunc(slices.Clone(c.Chains), func(ch Chain) bool { return ch.FalseStart })
	return &since
}

// Empty reports that it has no entry.
func (ch *Chain) Empty() bool { return ch.Head < ch.First }

// LeadsTo reports whether a log of this history, which is committed through an op and a commit number, can be the chain's.
// One that was put back to old disks has fewer entries and higher numbers.
func (ch *Chain) LeadsTo(history [16]byte, op vsr.Op, commit wire.Commit) bool {
	return ch.History == history && (ch.Empty() || op > ch.Head || commit <= ch.Commit)
}

// End returns the last time at which the chain is known to have all that the group had committed.
func (ch *Chain) End() time.Time {
	if ch.Quiet.After(ch.Through) && (ch.QuietAfter != 0 || len(ch.Rises) < 2) { // only a fall of the date leaves an outdated one ahead
		return ch.Quiet
	}
	return ch.Through
}

func (c *Catalog) extend(ch *Chain, h *Step) {
	if h.Op != ch.Head+1 || h.Parent != ch.HeadSum && !ch.Empty() {
		panic(fmt.Sprintf("entry %d does not follow entry %d of chain %d", h.Op, ch.Head, ch.Number))
	}
	ch.Head, ch.HeadSum, ch.Commit, ch.SinceBase = h.Op, h.Sum, h.Last, ch.SinceBase+int64(h.Size())
	dated := c.date(ch, h)
	if n := len(ch.Bases); dated && ch.BaseWaits() && h.Op >= ch.Bases[n-1].Ready {
		ch.Bases[n-1].From, ch.Bases[n-1].DatedBy = ch.Through, h.Op
	}
}

const (
	// A restore applies the log that follows its base. So a new base is due once that is
	// logPerBase times the last one's size, and at least leastLogPerBase.
	logPerBase      = 4
	leastLogPerBase = 256 << 20
	// baseSpacing is the most time between two bases. The log can be deleted only up to a base.
	baseSpacing = 6 * time.Hour
)

// WantsBase reports whether a replica's checkpoint at an op should be copied, for a backup that is kept so long, or with 0 for good.
func (ch *Chain) WantsBase(checkpoint vsr.Op, keep time.Duration) bool {
	if len(ch.Bases) == 0 {
		return checkpoint+1 >= ch.First
	}
	last, spacing := ch.Bases[len(ch.Bases)-1], baseSpacing
	if keep > 0 {
		spacing = min(spacing, keep/4)
	}
	if last.From.Sub(ch.Through) >= leastLeap { // the date has fallen, and that base has none of the times until it is back
		spacing = 0
	}
	return checkpoint > last.Op && !last.From.IsZero() && (ch.SinceBase >= max(leastLogPerBase, logPerBase*last.Size) || ch.Through.Sub(last.From).Abs() >= spacing)
}

// AddBase adds a checkpoint that has been stored, unless it is of no use. It sets Needs, Ready, Claims, Archived and From.
// The replica's sighting says only what a disk must have. The group's archive has any older entries that are unread.
func (ch *Chain) AddBase(b Base, seen Sighting, archive Claimed) {
	if seen.Keep < ch.Released.Keep { // this replica is behind
		seen.Archived = ch.Released.Archived
	}
	ch.Released = Sighting{max(ch.Released.Applied, seen.Applied, b.Op, archive.Applied), max(ch.Released.Keep, seen.Keep, 1), seen.Archived}
	b.Needs, b.Ready, b.Claims = min(ch.Released.Keep, b.Op+1), ch.Released.Applied, archive.Claims
	b.Archived = seen.Archived.Before(b.Needs)
	if n := len(ch.Bases); b.Needs >= ch.First && (n == 0 || b.Op > ch.Bases[n-1].Op) {
		ch.Bases, ch.SinceBase = append(ch.Bases, b), 0
	}
}

// BaseWaits reports whether no restore can begin from its newest base until it has more of the log.
func (ch *Chain) BaseWaits() bool {
	return len(ch.Bases) > 0 && ch.Bases[len(ch.Bases)-1].From.IsZero()
}

// HasBase reports whether it has one at an op.
func (ch *Chain) HasBase(op vsr.Op) bool {
	return slices.ContainsFunc(ch.Bases, func(b Base) bool { return b.Op == op })
}
