package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Split does one of three things. lineup.Splits has the rules.
type Split struct {
	Group   int              `json:"group"`              // whose log is to have it
	Plan    *config.GroupMap `json:"plan,omitempty"`     // plans the last split of this map
	CallOff *CalledOffSplit  `json:"call_off,omitempty"` // sees to it that a split never happens, or in another group than its parent ends its turn
	Made    *config.GroupMap `json:"made,omitempty"`     // tells of splits that have happened
}

// A CalledOffSplit names a plan.
type CalledOffSplit struct {
	Parent int `json:"parent"`
	Lineup int `json:"lineup"`
}

func (s Split) validate() error {
	switch c := s.CallOff; {
	case wire.Flag(s.Plan != nil, 1)+wire.Flag(c != nil, 1)+wire.Flag(s.Made != nil, 1) != 1:
		return errors.New("a split is planned, called off or made")
	case s.Made != nil:
		return s.Made.Validate()
	case s.Plan != nil && len(s.Plan.Splits) > 0:
		return errors.Join(s.Plan.Validate(), Resize{To: &s.Plan.Splits[len(s.Plan.Splits)-1].Lineup}.validate())
	case c == nil || c.Parent < 0 || c.Parent >= wire.MaxGroups:
		return fmt.Errorf("a split has one of at most %d groups as its parent", wire.MaxGroups)
	}
	return Resize{CallOff: s.CallOff.Lineup}.validate()
}

// Splits is what a replica knows of them. Its map has every split of its own group, and may lack later ones of other groups.
type Splits struct {
	config.GroupMap
	// Turn is the split that is under way, as far as this group knows.
	Turn *config.Split `json:"turn,omitempty"`
	// Newborn is a group that has split from this one, and has yet to show that it serves.
	Newborn int `json:"newborn,omitempty"`
}

func (c Change) concernsEveryGroup() bool {
	return c.Configure != nil || len(c.Revoke) > 0 || c.DeletedConsumer() != "" || c.DeleteTopics != nil || c.Directory != nil
}

// withPlannedChild asks the replicas of the split that a cluster's file plans whether it has happened. Their parent may be down.
func withPlannedChild(ctx context.Context, c config.Cluster, credential *pki.Credential, patience time.Duration) config.Cluster {
	if c.Splitting == nil {
		return c
	}
	f := finding{patience: patience}
	f.seek(ctx, c.AfterSplitting(), c.GroupCount(), credential)
	return c.WithSplits(f.splits)
}
