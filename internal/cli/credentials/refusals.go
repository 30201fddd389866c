package credentials

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/edge/refusals"
	"corvale.example/harrowgate/internal/ops/admin"
)

// edgesRefusals is what the edges remember of one credential. Each list has the newest first.
type edgesRefusals struct {
	Refusals       []entryAtAnEdge `json:"refusals"`
	Disconnections []entryAtAnEdge `json:"disconnections"`
	Unasked        []int           `json:"edges_unasked"` // those that did not answer, or are of an earlier version
	// Since is the time from which every edge that answered remembers. forgetful is the one that remembers least.
	Since     time.Time `json:"history_since,omitzero"`
	forgetful int
}

type entryAtAnEdge struct {
	Edge int `json:"edge"`
	refusals.Entry
}

func refusalsOf(ctx context.Context, op *cli.Operator, name string) edgesRefusals {
	all := edgesRefusals{Refusals: []entryAtAnEdge{}, Disconnections: []entryAtAnEdge{}, Unasked: []int{}}
	for i, answer := range admin.AskEdges[refusals.History](ctx, op.Client, refusals.HistoryPath+"?name="+cli.QueryEscape(name)) {
		edge, history := op.Cluster.EdgeID(i), answer.Value
		if answer.Err != nil {
			all.Unasked = append(all.Unasked, edge)
		} else if history.Since.After(all.Since) {
			all.Since, all.forgetful = history.Since, edge
		}
		all.Refusals, all.Disconnections = withEntries(all.Refusals, edge, history.Refusals), withEntries(all.Disconnections, edge, history.Disconnections)
	}
	return all
}

func withEntries(list []entryAtAnEdge, edge int, entries []refusals.Entry) []entryAtAnEdge {
	for _, entry := range entries {
		list = append(list, entryAtAnEdge{edge, entry})
	}
	slices.SortStableFunc(list, func(a, b entryAtAnEdge) int { return b.Last.Compare(a.Last) })
	return list
}

// describe says that the edge did something. It makes the topic and the reason safe to print, since a client can choose them in part.
func (r entryAtAnEdge) describe(did string) string {
	text := fmt.Sprintf("edge %d %s %s by %s", r.Edge, did, cli.NumberOf(int(r.Count), "time"), r.Door)
	if r.Count > 1 {
		text += " since " + r.First.UTC().Format(time.RFC3339)
	}
	if text += ", last at " + r.Last.UTC().Format(time.RFC3339); r.Address.IsValid() {
		text += " from " + r.Address.String()
	}
	if r.Topic != "" {
		text += fmt.Sprintf(", on %q", r.Topic)
	}
	return text + ": " + printable(r.Reason)
}

// writeHistory prints all but the refusals, which are among an inspection's findings.
func (all *edgesRefusals) writeHistory(w io.Writer) {
	for _, r := range all.Disconnections {
		fmt.Fprintf(w, "Connections: %s.\n", r.describe("saw one end"))
	}
	if len(all.Unasked) > 0 {
		fmt.Fprintf(w, "These edges did not say what they have refused: %s.\n", strings.Trim(fmt.Sprint(all.Unasked), "[]"))
	}
	if !all.Since.IsZero() {
		fmt.Fprintf(w, "The edges' history may have gaps before %s, when edge %d started or ran out of room.\n", all.Since.UTC().Format(time.RFC3339), all.forgetful)
	}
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
