package question

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// hedgeAfter is how long a replica has before another is asked too.
	hedgeAfter = 2 * time.Second
	retryAfter = 10 * time.Millisecond
)

// A Group puts questions to one group's replicas. It is safe for concurrent use.
type Group struct {
	AtLeast           wire.Commit // see Question
	Replicas, Primary int
	// Ask asks one replica, and returns when its context ends.
	Ask func(ctx context.Context, replica int, q *Question) (Answer, error)

	skipped atomic.Int64 // how many replicas lie between the primary and the last that answered
}

// ask begins with a backup, since the primary's applying is what writes wait for. It asks each replica one question at a time.
func (g *Group) ask(ctx context.Context, q *Question) (_ Answer, last error) {
	type result struct {
		Answer
		turn int
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, asked := make(chan result, g.Replicas), make([]bool, g.Replicas)
	next := time.NewTimer(0)
	defer next.Stop()
	for turn, pause := int(g.skipped.Load()), retryAfter; ; {
		select {
		case <-ctx.Done():
			return Answer{}, cmp.Or(last, fmt.Errorf("no replica answered: %w", ctx.Err()))
		case r := <-results:
			if r.err == nil {
				g.skipped.Store(int64(r.turn))
				return r.Answer, nil
			}
			if ctx.Err() == nil {
				last = r.err
			}
			next.Reset(pause)
			asked[r.turn], pause = false, min(2*pause, hedgeAfter/4)
		case <-next.C:
			next.Reset(pause)
			if !asked[turn] {
				asked[turn] = true
				next.Reset(hedgeAfter)
				go func(turn int) {
					a, err := g.Ask(ctx, (g.Primary+1+turn)%g.Replicas, q)
					results <- result{a, turn, err}
				}(turn)
			}
			turn = (turn + 1) % g.Replicas
		}
	}
}

// A Cluster puts questions to the groups that can answer them.
type Cluster struct {
	Map *wire.Map
	// Groups has a function for each, which finds out how far it has got. They are called often, so each should do that once.
	Groups []func() (*Group, error)
}

func (c *Cluster) ask(ctx context.Context, group int, q Question) (a Answer, err error) {
	g, err := c.Groups[group]()
	if err == nil {
		q.AtLeast = g.AtLeast
		q.Generation, _ = c.Map.LastSplit(group)
		a, err = g.ask(ctx, &q)
	}
	if err != nil && len(c.Groups) > 1 {
		err = fmt.Errorf("group %d: %w", group, err)
	}
	return a, err
}

// Tag asks whether a gateway has stored a record with a tag.
func (c *Cluster) Tag(ctx context.Context, name string, tag uint64) (*TagAnswer, error) {
	key := wire.KeyOf(name)
	a, err := c.ask(ctx, wire.Owner(c.Map, name), Question{Keys: key[:], Tag: tag})
	if err == nil && a.Tag == nil {
		err = fmt.Errorf("%w: the answer says nothing of the tag", wire.ErrMalformed)
	}
	return a.Tag, err
}

// Newest returns the Candidates of the topics that begin with a prefix, in the first so many groups.
func (c *Cluster) Newest(ctx context.Context, prefix []byte, groups int) ([][]Candidate, error) {
	lists := make([]TopicList, groups)
	asking, ctx := errgroup.WithContext(ctx)
	for group := range lists {
		asking.Go(func() error {
			a, err := c.ask(ctx, group, Question{Newest: true, Prefix: prefix})
			if lists[group] = a.Topics; a.TooMany {
				return ErrTooManyTopics
			}
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	return Candidates(c.Map, lists)
}

// The states of a gateway that is not known to have stored a record lately. It may also be Unknown.
const (
	Silent = "silent"
	Never  = "never"
)

// A Silence describes such a gateway.
type Silence struct {
	Name  string `json:"name"`
	State string `json:"state"`
	// LastStored is the time of its last record that the cluster knows of, cut to a second.
	LastStored time.Time `json:"last_stored,omitzero"`
}

// Judge returns the state of the gateway with key i, or "" if it has stored a record within a span before the answer.
func (a *Answer) Judge(i int, span time.Duration) (state string, last time.Time) {
	stored, from := int64(binary.LittleEndian.Uint32(a.Stored[4*i:])), a.Date.Add(-span).Unix()
	if stored != 0 {
		last = time.Unix(stored, 0).UTC()
	}
	switch {
	case stored > a.Date.Unix()+dateTolerance: // the cluster's date was wrong then, or is now
		return Unknown, last
	case stored != 0 && stored >= from:
		return "", last
	case a.mayBeSince(cmp.Or(stored, int64(a.Unlisted)), from), a.WentBack != nil && a.WentBack.Unix() >= from:
		return Unknown, last
	case stored == 0 && a.Unlisted == 0 && a.WentBack == nil:
		return Never, last
	}
	return Silent, last
}

// A SlowSpell is a time in which the cluster's date was behind, until it was stepped ahead.
type SlowSpell struct {
	Behind time.Duration `json:"behind_ns"`
	Ended  time.Time     `json:"ended"` // by the present date
}

// mayBeSince reports whether something that is dated at a second, unless that is 0, may have happened at another or later.
func (a *Answer) mayBeSince(dated, from int64) bool {
	return dated != 0 && (dated >= from || slices.ContainsFunc(a.Slow, func(s SlowSpell) bool {
		corrected := time.Unix(dated, 0).Add(s.Behind).Unix()
		return corrected+1 >= from && corrected <= s.Ended.Unix()
	}))
}

// dateTolerance is how many seconds a backup's idea of the date may be behind the primary's.
const dateTolerance = 2

// Silent returns, in their order, those of some gateways that are not known to have stored a record within a span.
func (c *Cluster) Silent(ctx context.Context, names []string, span time.Duration) ([]Silence, error) {
	keys, places := make([][]byte, len(c.Groups)), make([][]int, len(c.Groups))
	for i, name := range names {
		key := wire.KeyOf(name)
		group := wire.OwnerByKey(c.Map, name, &key)
		keys[group], places[group] = append(keys[group], key[:]...), append(places[group], i)
	}
	found := make([]Silence, len(names))
	asking, ctx := errgroup.WithContext(ctx)
	for group, keys := range keys {
		asking.Go(func() error {
			for some := range slices.Chunk(places[group], MaxKeys) {
				a, err := c.ask(ctx, group, Question{Keys: keys[:len(some)*keySize]})
				if err != nil || len(a.Stored) != 4*len(some) {
					return cmp.Or(err, fmt.Errorf("%w: the answer is about other gateways", wire.ErrMalformed))
				}
				for i, place := range some {
					found[place].Name = names[place]
					found[place].State, found[place].LastStored = a.Judge(i, span)
				}
				keys = keys[len(some)*keySize:]
			}
			return nil
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(found, func(s Silence) bool { return s.State == "" }), nil
}
