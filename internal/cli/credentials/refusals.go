package credentials

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/edge/refusals"
	"corvale.example/harrowgate/internal/ops/admin"
)

const edgeRefusalsPath = "/v1/admin/refusals"

// edgesRefusals is what the edges remember having refused one credential.
type edgesRefusals struct {
	Refusals []refusalAtAnEdge `json:"refusals"`      // the newest first
	Unasked  []int             `json:"edges_unasked"` // those that did not answer, or are of an earlier version
}

type refusalAtAnEdge struct {
	Edge int `json:"edge"`
	refusals.Entry
}

func refusalsOf(ctx context.Context, op *cli.Operator, name string) edgesRefusals {
	all := edgesRefusals{[]refusalAtAnEdge{}, []int{}}
	for i, answer := range admin.AskEdges[[]refusals.Entry](ctx, op.Client, edgeRefusalsPath+"?name="+cli.QueryEscape(name)) {
		if answer.Err != nil {
			all.Unasked = append(all.Unasked, op.Cluster.EdgeID(i))
		}
		for _, entry := range answer.Value {
			all.Refusals = append(all.Refusals, refusalAtAnEdge{op.Cluster.EdgeID(i), entry})
		}
	}
	slices.SortStableFunc(all.Refusals, func(a, b refusalAtAnEdge) int { return b.Last.Compare(a.Last) })
	return all
}

// describe makes the topic and the reason safe to print, since a client can choose them in part.
func (r refusalAtAnEdge) describe() string {
	text := fmt.Sprintf("edge %d refused it %s by %s, last at %s", r.Edge, cli.NumberOf(int(r.Count), "time"), r.Door, r.Last.UTC().Format(time.RFC3339))
	if r.Topic != "" {
		text += fmt.Sprintf(", on %q", r.Topic)
	}
	return text + ": " + printable(r.Reason)
}

// printable replaces the characters that a terminal would act on.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return '?'
		}
		return r
	}, text)
}
