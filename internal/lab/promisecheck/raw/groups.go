package raw

import (
	"fmt"
	"strconv"
	"strings"
)

// Groups is the number of a cluster's groups. Of several, a run writes only to the last,
// so one commit number still says where a reader is.
type Groups int

// Name returns a gateway's name that puts it in the run's group.
func (g Groups) Name(stem string) string {
	if g <= 1 {
		return stem
	}
	return fmt.Sprint(stem, "@group-", int(g)-1)
}

// Cursor returns the place after a commit number of the run's group. With one group it is that number.
func (g Groups) Cursor(commit uint64) string {
	return fmt.Sprint(strings.Repeat("0.", max(0, int(g)-1)), commit)
}

// At returns a query's parameter for that place. With one group it has the given name.
func (g Groups) At(name string, commit uint64) string {
	if g > 1 {
		name = "cursor"
	}
	return name + "=" + g.Cursor(commit)
}

// Opening returns what the query that opens a position must end with.
func (g Groups) Opening() string {
	if g <= 1 {
		return ""
	}
	return "&cursor=0"
}

// CommitIn returns the commit number that a cursor has for the last group.
func CommitIn(cursor string) (uint64, error) {
	number, _, _ := strings.Cut(cursor[strings.LastIndex(cursor, ".")+1:], "-")
	return strconv.ParseUint(number, 10, 64)
}
