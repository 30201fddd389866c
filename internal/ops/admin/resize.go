package admin

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvaged"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/lineup"
)

// Retired is the status of a replica whose lineup another has replaced.
const Retired = "retired"

// EdgeStatusPath is where an edge describes itself to operators.
const EdgeStatusPath = "/v1/admin/status"

// A Resize does one of two things.
type Resize struct {
	To      *config.Lineup `json:"to,omitempty"`       // plans a lineup
	CallOff int            `json:"call_off,omitempty"` // sees to it that the lineup with this number never takes over
}

func (r Resize) validate() error {
	switch {
	case (r.To == nil) == (r.CallOff == 0) || r.CallOff < 0 || r.CallOff > config.MaxLineup:
		return errors.New("a resize plans a lineup, or calls one off")
	case r.To == nil:
		return nil
	case r.To.Number == 0 || len(r.To.Text()) > lineup.MaxAddresses:
		return fmt.Errorf("a new lineup has a number, and addresses of at most %d bytes", lineup.MaxAddresses)
	}
	return r.To.Validate()
}

// Lineups is what a replica knows of its group's. It is zero in a group for which no resize has been asked.
type Lineups struct {
	Own     int  `json:"own"`
	Waiting bool `json:"waiting,omitempty"` // it has not seen its own lineup take over
	Given   int  `json:"given"`             // a new plan needs a higher number
	// From is the lineup whose log its own copied, if its folder says that.
	From *int `json:"from,omitempty"`
	// Next is planned to follow its own lineup, and Successor has.
	Next      *config.Lineup `json:"next,omitempty"`
	Successor *config.Lineup `json:"successor,omitempty"`
}

// Serving returns a cluster's file with the groups that splits have added, the history and the lineup that serve each group now, and
// the moves of its replicas, which the file cannot know. Where no replica answers, it takes the later of the two that the file has. It changes nothing on disk.
func Serving(ctx context.Context, c config.Cluster) config.Cluster {
	return ServingWithin(ctx, c, peekTimeout)
}

// ServingWithin is Serving with a time for each node's answer, which takes three round trips.
func ServingWithin(ctx context.Context, c config.Cluster, patience time.Duration) config.Cluster {
	credential, err := c.Admin()
	if err != nil {
		return c // a command that needs it reports that
	}
	stated := salvaged.New(credential)
	awaitEdges := askEdgesOfSalvages(ctx, c, credential, patience, stated)
	serving := servingGroups(ctx, c, credential, patience, stated)
	awaitEdges()
	// A history that a salvage has replaced is never the answer, though it serves and the later one does not.
	if !slices.Equal(withStatedHistories(serving, stated).Histories(), serving.Histories()) {
		return servingGroups(ctx, withStatedHistories(c.WithSplits(serving.GroupMap()), stated), credential, patience, stated)
	}
	return serving
}

// servingGroups asks the nodes of the histories that a file has, and adds what they know of salvages to a book.
func servingGroups(ctx context.Context, c config.Cluster, credential *pki.Credential, patience time.Duration, stated *salvaged.Book) config.Cluster {
	// Each round asks the groups that the last one has found.
	for asked := 0; asked < c.GroupCount(); {
		found := make([]*finding, c.GroupCount()-asked)
		var asking sync.WaitGroup
		for i := range found {
			asking.Go(func() { found[i] = find(ctx, c, asked+i, credential, patience, stated) })
		}
		asking.Wait()
		for _, f := range found {
			if f.history != c.History(asked) {
				c = c.WithSplits(f.splits).WithHistory(asked, f.history)
			}
			c, asked = c.WithLineup(asked, f.lineup).WithMoves(asked, f.moves[f.lineup.Number]).WithSplits(f.splits), asked+1
		}
		if slices.ContainsFunc(found, func(f *finding) bool { return !f.serves }) {
			c = withPlannedChild(ctx, c, credential, patience)
		}
	}
	return c
}

// A finding is what the nodes say of one group.
type finding struct {
	patience time.Duration  // for each answer
	stated   *salvaged.Book // is told all that the nodes know of salvages

	history config.ID
	later   atomic.Pointer[config.ID] // a history after that, for which a replica has a certificate
	lineup  config.Lineup
	serves  bool
	splits  config.GroupMap            // the longest that any has told of
	moves   map[int][]config.Residence // by lineup; the latest that any of its replicas has told of
}

// find asks about one group. If another folder has salvaged that, and the new history serves, the finding is of that one.
func find(ctx context.Context, c config.Cluster, group int, credential *pki.Credential, patience time.Duration, stated *salvaged.Book) *finding {
	f := &finding{patience: patience, stated: stated, history: c.History(group)}
	f.lineup = f.seek(ctx, c, group, credential)
	if later := f.later.Load(); later != nil && !f.serves {
		if c = c.WithSplits(f.splits); c.GroupCount() > 1 {
			if next := find(ctx, c.WithHistory(group, *later), group, credential, patience, stated); next.serves {
				next.hear(f.splits)
				return next
			}
		}
	}
	return f
}

// groupTLS is pki.Credential.GroupTLS, but notes a replica that it refuses only for having a later history.
func (f *finding) groupTLS(c config.Cluster, group int, credential *pki.Credential) *tls.Config {
	settings := credential.GroupTLS(c.Group(group))
	ofGroup, ofCluster := settings.VerifyConnection, credential.ClientTLS(pki.RoleReplica).VerifyConnection
	settings.VerifyConnection = func(state tls.ConnectionState) error {
		err := ofGroup(state)
		if err != nil && ofCluster(state) == nil {
			peer, _ := pki.PeerIdentity(state) // ofCluster has read it
			if history := config.ID(peer.Group.ID); peer.Group.Index == group && history.Follows(c.History(group)) {
				f.later.Store(&history)
			}
		}
		return err
	}
	return settings
}

func (f *finding) hear(g config.GroupMap) {
	if len(g.Splits) > len(f.splits.Splits) && g.Validate() == nil {
		f.splits = g
	}
}

func (f *finding) hearMoves(lineup int, moves []config.Residence) {
	if f.moves == nil {
		f.moves = map[int][]config.Residence{}
	}
	for i, move := range moves {
		if i == len(f.moves[lineup]) {
			f.moves[lineup] = append(f.moves[lineup], move)
		} else if move.Since > f.moves[lineup][i].Since {
			f.moves[lineup][i] = move
		}
	}
}

// ServingLineup returns the lineup that serves one group.
func ServingLineup(ctx context.Context, c config.Cluster, group int, credential *pki.Credential) config.Lineup {
	return (&finding{patience: peekTimeout, stated: salvaged.New(credential)}).seek(ctx, c, group, credential)
}

func (f *finding) seek(ctx context.Context, c config.Cluster, group int, credential *pki.Credential) config.Lineup {
	seated := seatsOf(c, group)
	n := newNodes(seated.guard(f.groupTLS(c, group, credential)), nil)
	defer n.http.CloseIdleConnections()
	known := []config.Lineup{c.Lineup(group)} // the earlier first
	if other := c.Resized.Of(group).Other; other != nil && other.Number > known[0].Number {
		known = append(known, *other)
	} else if other != nil {
		known = []config.Lineup{*other, known[0]}
	}
	l, answered := f.followLineups(ctx, n, known)
	if f.serves {
		return l
	}
	// The replicas that the file lists may have retired and gone, or been replaced without knowing it.
	// One edge's word counts only if replicas bear it out, since that edge may be stolen.
	edges := newNodes(credential.ClientTLS(pki.RoleEdge), c.HTTPSAddresses())
	defer edges.http.CloseIdleConnections()
	borneOut := func(e Whereabouts) bool {
		told, news := e.LineupAfter(l, group)
		if news {
			told, news = f.followLineups(ctx, n, []config.Lineup{told})
		}
		if news = news && (f.serves || !answered); news {
			l = told
		}
		return news
	}
	news := askWhereabouts(ctx, edges, f.patience)
	for _, a := range news {
		_ = f.stated.Learn(a.Value.Salvaged) // what proves nothing is left out
	}
	for _, a := range news {
		seated.learn(a.Value.Moves[group])
		if f.hear(a.Value.Splits); borneOut(a.Value) {
			return l
		}
	}
	// They may all have been rebuilt on spares. One spare's word only says where to ask.
	var addresses []string
	for _, s := range c.Spares {
		addresses = append(addresses, s.Admin)
	}
	spares := newNodes(f.groupTLS(c, group, credential), addresses)
	defer spares.http.CloseIdleConnections()
	told := slices.DeleteFunc(askAll[Status](ctx, spares, f.patience, pathStatus, nil), func(a Answer[Status]) bool { return a.Value.Lineups.Own != l.Number })
	seated.learnFromSpares(told, len(l.Replicas))
	for _, a := range told {
		if borneOut(Whereabouts{Moves: map[int][]config.Residence{group: a.Value.Moves}}) {
			return l
		}
	}
	if agreed := agreedWhereabouts(news, group); !answered {
		if told, later := agreed.LineupAfter(l, group); later {
			f.hearMoves(told.Number, agreed.Moves[group])
			return told
		}
	}
	return l
}

// agreedWhereabouts returns the answer that most of the edges give for a group, or else an empty one.
func agreedWhereabouts(edges []Answer[Whereabouts], group int) Whereabouts {
	witnesses := map[string]int{}
	for _, a := range edges {
		word := fmt.Sprint(a.Value.Lineups[group], a.Value.Moves[group])
		if witnesses[word]++; witnesses[word] > len(edges)/2 {
			return a.Value
		}
	}
	return Whereabouts{}
}

// LineupAfter returns a group's replicas where the edge has them, and reports whether that is news to one who knows of a lineup.
func (e Whereabouts) LineupAfter(known config.Lineup, group int) (config.Lineup, bool) {
	told, err := config.ParseLineup(e.Lineups[group])
	if err != nil {
		told = known
		told.Replicas = slices.Clone(known.Replicas)
	}
	for i, move := range e.Moves[group][:min(len(e.Moves[group]), len(told.Replicas))] {
		told.Replicas[i] = told.Replicas[i].After(move)
	}
	return told, told.Number > known.Number || told.Number == known.Number && !slices.Equal(told.Replicas, known.Replicas)
}

// followLineups asks the replicas of one lineup or two, and then any later ones that they name. It reports whether one answered that has not retired.
func (f *finding) followLineups(ctx context.Context, n nodes, known []config.Lineup) (_ config.Lineup, answered bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		of config.Lineup
		Answer[Status]
	}
	answers, asked := make(chan answer, len(known)*wire.MaxReplicas), 0
	for _, l := range known {
		for _, r := range l.Replicas {
			asked++
			go func() {
				status, err := askAt[Status](ctx, n, r.Admin, f.patience, pathStatus, nil)
				answers <- answer{l, Answer[Status]{status, err}}
			}()
		}
	}
	latest := known[len(known)-1]
	likely := latest
	for range asked {
		a := <-answers
		f.hear(a.Value.Splits.GroupMap)
		_ = f.stated.Learn(a.Value.Salvaged) // what proves nothing is left out
		s := a.Value.Lineups
		if a.Err != nil || s.Own != a.of.Number {
			continue
		}
		f.hearMoves(s.Own, a.Value.Moves)
		switch {
		case s.Successor != nil && s.Successor.Number == latest.Number && s.Successor.Since == latest.Since:
			known = known[len(known)-1:]
		case s.Successor != nil && s.Successor.Number > s.Own:
			return f.followLineups(ctx, n, []config.Lineup{*s.Successor})
		case a.Value.Status == Normal:
			f.serves = true
			return a.of, true
		case a.of.Number == latest.Number && !s.Waiting:
			known = known[len(known)-1:]
		}
		likely, answered = known[0], answered || a.Value.Lineups.Successor == nil
	}
	return likely, answered
}
