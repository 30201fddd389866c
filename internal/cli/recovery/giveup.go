package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
)

// A lostSpan is records that "archive give-up" has found lost.
type lostSpan struct {
	Group   int         `json:"group"`
	After   wire.Commit `json:"after"`
	Through wire.Commit `json:"through"`
	Object  string      `json:"object"`
}

// A groupRemedy is what the command is to log in one group, whose list it was made from.
type groupRemedy struct {
	backup.Remedy
	list archived.List
}

func newArchiveGiveUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "give-up --from URL [--force]",
		Short: "Give up the archived records that are lost for good, so that readers can go on",
		Long: `Give up the archived records that are lost for good, so that readers can go on.

It finds what the archive's store lacks, and has the replicas confirm that. Without --force
it only lists those spans. Every record that is intact stays, also within a damaged object.
It knows of a changed byte once a reader has met it, or "backup verify" has.

A reader that comes to such a span is told "truncated", and goes on with --skip-released.
This cannot be undone, so first try "archive switch" with any other backup.`,
		Example: "  harrowgate archive give-up --dir grid --from /mnt/backups/grid --force",
		Args:    cobra.NoArgs,
	}
	flags := cli.AddArchiveFlags(cmd, "the archive's ")
	gone := cmd.Flags().String("gone", "", "the `URL` of a store that is lost as a whole; its records are read from --from, or given up if that lacks them")
	force := cmd.Flags().Bool("force", false, "give the listed records up")
	return cli.OnClusterInSteps(cmd, func(ctx context.Context, op *cli.Operator, _ []string) error {
		from, err := flags.Open()
		if err != nil {
			return err
		}
		if store, err := bucket.Open(*gone); err == nil && *gone != "" { // without keys for it, the URL is taken as status shows it
			*gone = store.String()
		}
		spans, remedies := []lostSpan{}, make([]groupRemedy, len(op.Groups))
		for group := range remedies {
			if remedies[group], err = findRemedy(ctx, op, group, from, *gone); err != nil {
				return fmt.Errorf("nothing was given up, since in group %d %w", group, err)
			}
			for _, l := range remedies[group].Lacks {
				spans = append(spans, lostSpan{group, l.After, l.Commit, l.Object})
			}
		}
		for group := 0; group < len(remedies) && *force; group++ {
			if err := remedies[group].apply(ctx, op, group, from); err != nil {
				return fmt.Errorf("group %d: %w; run this again", group, err)
			}
		}
		if len(spans) > 0 && !*force {
			err = errors.New("nothing was changed; to give those records up for good, run this again with --force")
		}
		return errors.Join(op.Print(map[string]any{"spans": spans, "given_up": *force}, func(w io.Writer) { writeLostSpans(w, from.Store, spans, remedies, *force) }), err)
	})
}

func writeLostSpans(w io.Writer, store bucket.Store, spans []lostSpan, remedies []groupRemedy, givenUp bool) {
	for _, s := range spans {
		fmt.Fprintf(w, "Group %d has LOST its records after commit %d through commit %d, for want of %s.\n", s.Group, s.After, s.Through, s.Object)
	}
	switch mends := slices.ContainsFunc(remedies, func(r groupRemedy) bool { return len(r.Relistings) > 0 }); {
	case len(spans) > 0 && givenUp:
		fmt.Fprintln(w, `They are given up, with any older records that were kept among them. A reader that comes to them is told "truncated", and goes on with --skip-released.`)
	case len(spans) > 0:
	case mends && !givenUp:
		fmt.Fprintf(w, "No record in %v is lost, but the replicas need \"harrowgate archive switch\" with that URL to read them all.\n", store)
	default:
		fmt.Fprintf(w, "No record that the cluster reads in %v is lost.\n", store)
	}
}

// findRemedy fails unless all that it would give up is lost by the replicas' word too, and every other following backup says that it lacks that too.
func findRemedy(ctx context.Context, op *cli.Operator, group int, from *backup.Archive, gone string) (r groupRemedy, _ error) {
	client, isHere := op.Groups[group], func(store string) bool { return archived.SameStore(store, from.Store.String()) }
	asking, cancel := context.WithTimeout(ctx, op.Timeout)
	defer cancel()
	primary, err := client.Primary(asking)
	if err != nil {
		return r, err
	} else if !wire.Format(primary.Format).Has(rule.ArchiveHoles) {
		return r, errors.New("that needs format 8; finish the cluster's upgrade first")
	}
	from.Groups = op.Cluster.Map()
	from.Damaged = append(from.Damaged, damagedObjects(client.Status(asking))...)
	list, spent, err := askVolumes(ctx, op, group)
	if err == nil {
		r.Remedy, err = from.Remedy(ctx, list.Proved(), spent, pastOf(asking, op, group, primary.History), func(v archived.Volume) bool { return isHere(v.Store) || archived.SameStore(v.Store, gone) })
	}
	if r.list = list; err != nil || len(r.Lacks) == 0 {
		return r, err
	}
	for _, b := range primary.Backups {
		if isHere(b.To) || archived.SameStore(b.To, gone) {
			continue
		} else if err := r.checkLackedBy(b); err != nil {
			return r, err
		}
	}
	check := client.CheckLosses()
	for i := 0; i < len(r.Lacks) && err == nil; i++ {
		l := r.Lacks[i]
		err = check.Confirm(ctx, l.First, l.Last, !isHere(list.Proved()[archived.Search(list.Proved(), l.Last)].Store))
	}
	return r, err
}

// pastOf returns the past of one group, given its latest seam, if any. The sides of a split have one history's id and different logs,
// so no other group's numbers stand for this one's. Their seams only lead on to further histories, which may have this log from before the split.
func pastOf(ctx context.Context, op *cli.Operator, group int, own *admin.History) backup.Past {
	past := backup.Past{op.Cluster.History(group): math.MaxUint64}
	if own != nil {
		past = backup.Past{own.ID: math.MaxUint64, own.Parent: wire.Commit(own.Shared)}
	}
	overviews, _ := admin.AskGroups(op.Groups, func(c *admin.Client) (admin.Overview, error) { return c.Glance(ctx), nil })
	for _, o := range overviews {
		if o.Primary == nil {
			continue
		}
		if h := o.Replicas[*o.Primary].History; h != nil {
			past.Link(h.ID, h.Parent, wire.Commit(h.Shared))
		}
	}
	return past
}

// checkLackedBy fails if a backup has, or may have, any entry that is to be given up.
func (r groupRemedy) checkLackedBy(b admin.Backup) error {
	switch {
	case b.CaughtUp.IsZero():
		return fmt.Errorf(`the backup to %q has not said what it has; let it run until it has caught up, or if it is gone, run "harrowgate backup forget"`, b.To)
	case b.HasArchive():
		return fmt.Errorf(`the backup to %q has every archived record, as far as it knows; run "harrowgate archive switch" with that URL, or "backup verify" if that fails`, b.To)
	}
	for _, l := range r.Lacks {
		if v := r.list.Proved()[archived.Search(r.list.Proved(), l.Last)]; len(b.Copies.Within(archived.Claim{Group: v.Group, First: l.First, Last: l.Last})) > 0 {
			return fmt.Errorf("the backup to %q has records after commit %d that this store lacks; to give up only what both lack, run this with: --from %s --gone %s",
				b.To, l.After, cli.ShellWords(b.To), cli.ShellWords(v.Store))
		}
	}
	return nil
}

// damagedObjects names those that the replicas' readers have met.
func damagedObjects(status admin.Overview) (names []string) {
	for _, r := range status.Replicas {
		if r.Archive != nil && r.Archive.Damage != "" {
			names = append(names, strings.Fields(r.Archive.Damage)[0])
		}
	}
	return names
}

func (r groupRemedy) apply(ctx context.Context, op *cli.Operator, group int, from *backup.Archive) error {
	all := slices.Clone(r.Relistings)
	for i := range r.GiveUps {
		all = append(all, r.GiveUps[i].Relisting)
	}
	if _, err := readyStore(ctx, op, group, from, r.list, all); err != nil {
		return err
	}
	committing, cancel := context.WithTimeout(ctx, op.Timeout+relistTimeout+time.Duration(len(r.GiveUps))*time.Second)
	defer cancel()
	for i := range r.GiveUps {
		if err := op.Groups[group].GiveUp(committing, &r.GiveUps[i]); err != nil {
			return err
		}
	}
	return op.Groups[group].Relist(committing, r.Relistings)
}
