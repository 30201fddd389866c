package consume

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// commitsFormat is that of --commits, which may leave out its number of groups.
const commitsFormat = "%d/%d:%d-%d"

// A commitSpan is one such flag. It has the records that its group served when the cluster had so many groups.
// So those from before a split are only its own gateways', and a later split takes none away.
type commitSpan struct {
	group, of   int
	first, last wire.Commit
}

// A commitChoice is all those flags. Without any, it has every record.
type commitChoice struct {
	spans  []commitSpan
	groups *wire.Map
}

// chooseCommits reads the flags, and leaves out what lies before a cursor.
func chooseCommits(ctx context.Context, from *backup.Archive, flags []string, after string) (c commitChoice, err error) {
	if len(flags) == 0 {
		return c, nil
	}
	had, err := cursor.Parse(after)
	if err != nil {
		return c, fmt.Errorf("--after: %w", err)
	}
	all, err := from.Catalog(ctx)
	if err != nil {
		return c, err
	}
	c = commitChoice{make([]commitSpan, len(flags)), all.Map}
	for i, flag := range flags {
		s := &c.spans[i]
		whole := flag
		if !strings.Contains(flag, "/") {
			whole = strings.Replace(flag, ":", fmt.Sprintf("/%d:", len(all.Groups)), 1)
		}
		if _, err := fmt.Sscanf(whole+"\n", commitsFormat+"\n", &s.group, &s.of, &s.first, &s.last); err != nil || s.group < 0 || s.group >= s.of {
			return c, fmt.Errorf("--commits takes GROUP:FIRST-LAST or GROUP/GROUPS:FIRST-LAST, with a group below %d, and not %q", len(all.Groups), flag)
		} else if s.of > len(all.Groups) {
			return c, fmt.Errorf("--commits %s is of %d groups, and the backup has only %d so far", flag, s.of, len(all.Groups))
		} else if plan, _ := all.Plan(s.group, time.Time{}); plan.Chain == nil || plan.Chain.Commit < s.last {
			return c, fmt.Errorf("the backup has yet to copy commit %d of group %d", s.last, s.group)
		}
		s.first = max(s.first, c.placeOf(had, s.group)+1)
	}
	return c, nil
}

// placeOf returns how far a cursor has come in a group. One from before the group's split has come as far as in the parent.
func (c commitChoice) placeOf(had cursor.Cursor, group int) wire.Commit {
	if group < len(had.Groups) {
		return had.Groups[group].After
	}
	if split := c.groups.SplitOf(group); split != nil {
		return min(split.At, c.placeOf(had, split.Parent))
	}
	return 0
}

// has takes a record with the group that stored it.
func (c commitChoice) has(writer int, r *wire.Record) bool {
	return len(c.spans) == 0 || slices.ContainsFunc(c.spans, func(s commitSpan) bool {
		return s.first <= r.Commit && r.Commit <= s.last && c.groups.Writer(s.group, r.Commit) == writer &&
			wire.Ownership{Map: c.groups.Until(s.of), Group: s.group}.Serves(r.Commit, r.Credential, r.Topic)
	})
}
