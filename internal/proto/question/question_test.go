package question

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAQuestionPassesOverReplicasThatAreFrozenOrBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked := make(chan int, 9)
		g := &Group{Replicas: 3, Primary: 1, Ask: func(ctx context.Context, replica int, _ *Question) (Answer, error) {
			if asked <- replica; replica == 2 {
				<-ctx.Done()
			}
			return Answer{}, []error{ErrBehind, nil, ctx.Err()}[replica]
		}}
		for range 2 {
			if _, err := g.ask(t.Context(), nil); err != nil {
				t.Fatal(err)
			}
		}
		if got := fmt.Sprint(<-asked, <-asked, <-asked, <-asked, len(asked)); got != "2 0 1 1 0" {
			t.Errorf("the replicas asked, and the number of others: %s", got)
		}

		g = &Group{Replicas: 3, Ask: func(context.Context, int, *Question) (Answer, error) { return Answer{}, ErrBehind }}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := g.ask(ctx, nil); !errors.Is(err, ErrBehind) {
			t.Errorf("without an answer the error is %v", err)
		}
	})
}

func TestASilenceIsNeverCountedTooLong(t *testing.T) {
	for now, want := range map[int64]string{90_000: Unknown, 100_000: "", 110_999: "", 111_000: Silent} {
		a := Answer{Date: time.UnixMilli(now), Stored: []byte{100, 0, 0, 0}}
		if got, _ := a.Judge(0, 10*time.Second); got != want {
			t.Errorf("at %d ms a gateway that wrote in second 100 is %q, want %q", now, got, want)
		}
	}
}

func TestTheNewestRecordAmongGroups(t *testing.T) {
	m := (&wire.Map{Roots: 2}).With(wire.GroupSplit{Parent: 0, At: 100})
	for name, c := range map[string]struct {
		commits      [3]wire.Commit
		times        [3]int64 // 0 if the group does not serve its record
		newest, gone wire.Commit
	}{
		"from before the split":      {[3]wire.Commit{50, 0, 50}, [3]int64{0, 0, 1}, 50, 0},
		"the child has a later one":  {[3]wire.Commit{50, 0, 120}, [3]int64{9, 0, 1}, 120, 0},
		"which is gone":              {[3]wire.Commit{50, 0, 120}, [3]int64{1, 0, 0}, 0, 120},
		"both sides have later ones": {[3]wire.Commit{110, 0, 120}, [3]int64{2, 0, 1}, 110, 0},
		"another root's is gone":     {[3]wire.Commit{50, 50, 50}, [3]int64{1, 0, 0}, 50, 50},
	} {
		lists := make([]TopicList, 3)
		for group, commit := range c.commits {
			if commit != 0 {
				lists[group] = lists[group].With([]byte("t"), commit)
			}
		}
		topics, err := Candidates(m, lists)
		if err != nil || len(topics) != 1 {
			t.Fatalf("%s: %v, %v", name, topics, err)
		}
		for i := range topics[0] {
			read := &topics[0][i]
			read.Time, read.Found = c.times[read.Group], c.times[read.Group] != 0
		}
		commit := func(c *Candidate) wire.Commit {
			if c == nil {
				return 0
			}
			return c.Commit
		}
		if newest, gone := Choose(m, topics[0]); commit(newest) != c.newest || commit(gone) != c.gone {
			t.Errorf("%s: the newest is %+v, and %+v is gone", name, newest, gone)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(`{"keys":"AAAAAAAAAAAAAAAAAAAAAA==","tag":7}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if q, err := Parse(body); err == nil && !q.Newest && &q.Key(q.Count() - 1)[keySize-1] != &q.Keys[len(q.Keys)-1] {
			t.Errorf("%q has part of a key", body)
		}
	})
}

func FuzzCandidates(f *testing.F) {
	f.Add([]byte(TopicList{}.With([]byte("t"), 7)))
	f.Fuzz(func(t *testing.T, list []byte) {
		m := &wire.Map{Roots: 1}
		topics, _ := Candidates(m, []TopicList{list})
		for _, topic := range topics {
			if Contested(m, topic) {
				t.Errorf("one group leaves %+v", topic)
			}
		}
	})
}
