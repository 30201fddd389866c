package topiclog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestGatewaysWithManyDifferentFiltersHoldNoTopicThatAllRead(t *testing.T) {
	var w waiting
	var gateways [][]Scope
	random, answers := rand.New(rand.NewPCG(1, 1)), map[bool]int{}
	for i := range 20 * maxPlans {
		wide := []Scope{{"a/", "a/+"}, {prefix: "a/all"}, {"a/all", "a/all/#"}}[random.IntN(3)]
		if random.IntN(3*maxPlans) == 0 {
			wide = Scope{"a/", "a/+/none"}
		}
		gateways = append(gateways, []Scope{wide, {prefix: fmt.Sprint("a/", i)}})
		if w.count("a/", gateways[len(gateways)-1], 1); len(gateways) > 2*maxPlans {
			w.count("a/", gateways[0], -1)
			gateways = gateways[1:]
		}
		for _, topic := range []string{"a/all", "a/all/none", fmt.Sprint("a/", i)} {
			want := !slices.ContainsFunc(gateways, func(scopes []Scope) bool {
				return !slices.ContainsFunc(scopes, func(s Scope) bool { return s.Covers([]byte(topic)) })
			})
			if w.allRead([]byte(topic), wire.Format6) != want {
				t.Fatalf("at step %d, all of %d gateways read %s: %t", i, len(gateways), topic, want)
			}
			if len(gateways) > maxPlans && topic == "a/all" {
				answers[want]++
			}
		}
	}
	if len(answers) < 2 {
		t.Errorf("the only answers were %v", answers)
	}
}
