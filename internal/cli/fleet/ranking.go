package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/edge/refusals"
	"corvale.example/harrowgate/internal/ops/admin"
)

// shortHistory names an edge that remembers less than a ranking's time.
type shortHistory struct {
	Edge  int       `json:"edge"`
	Since time.Time `json:"since"`
}

// printRanking adds up what the edges answer at a path of package refusals.
func printRanking(ctx context.Context, op *cli.Operator, path string) (unanswered error) {
	ctx, cancel := context.WithTimeout(ctx, op.Timeout)
	defer cancel()
	op.LearnEdges(ctx)
	sums, gaps := map[string]refusals.Ranked{}, []shortHistory{}
	for i, answer := range admin.AskEdges[refusals.Ranking](ctx, op.Client, path) {
		if answer.Err != nil {
			unanswered = errors.Join(unanswered, fmt.Errorf("the list is not complete: edge %d: %w", op.Cluster.EdgeID(i), answer.Err))
		} else if answer.Value.Partial {
			gaps = append(gaps, shortHistory{op.Cluster.EdgeID(i), answer.Value.Since})
		}
		for _, r := range answer.Value.Credentials {
			before := sums[r.Name]
			if r.Count += before.Count; before.Latest.Last.After(r.Latest.Last) {
				r.Latest = before.Latest
			}
			sums[r.Name] = r
		}
	}
	list := slices.SortedFunc(maps.Values(sums), refusals.Ranked.Compare)
	list = cli.OrEmpty(list[:min(len(list), refusals.MaxRanked)])
	return errors.Join(unanswered, op.Print(map[string]any{"credentials": list, "gaps": gaps}, func(w io.Writer) {
		cli.TableRow(w, "CREDENTIAL", "COUNT", "LAST", "DOOR", "ADDRESS", "TOPIC", "REASON")
		for _, r := range list {
			e, address := r.Latest, "-"
			if e.Address.IsValid() {
				address = e.Address.String()
			}
			cli.TableRow(w, cli.Quote(r.Name), r.Count, e.Last.UTC().Format(time.RFC3339), e.Door, address, fmt.Sprintf("%q", e.Topic), fmt.Sprintf("%q", e.Reason))
		}
		for _, gap := range gaps {
			fmt.Fprintf(w, "Edge %d remembers only what has happened since %s.\n", gap.Edge, gap.Since.UTC().Format(time.RFC3339))
		}
	}))
}
