// Package cursor is a reader's place in a cluster, and the rules by which every kind of reader goes on from it.
//
// As text, a cursor is the cluster's id and then a place for each group, with dots between them. A place
// is a commit number. Its view's id, and then wire.Place.Accepted, follow after hyphens unless they are 0.
//
//	5f0c3c1e9d7a4b0aa1c2d3e4f5061728.1200-9c1185a5c5e9fc54.988-0d4c2e7a61b3f580-1311
//
// A last field such as t1799245800000000000 is Cursor.Since.
//
// Over HTTPS, a zero before a bare number stands for wire.BeforeFormat5. An edge of 0.4.0 marks a place among lost records in that way.
//
// A group keeps its place in the list for good, so a cluster that gains a group can extend its readers' cursors.
package cursor

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"corvale.example/harrowgate/internal/proto/wire"
)

// maxGroups is as many as a frame can name.
const maxGroups = 255

// Text is a cursor as text, which is safe in a file, a URL or a shell.
type Text string

// A Cursor is a place in every group's log. The zero Cursor lies before the oldest record of any cluster.
type Cursor struct {
	Cluster *[16]byte    // nil if the text left it out, and then any cluster is accepted
	Groups  []wire.Place // the zero Place lies before a group's oldest record
	// Since is the wire.Fetch.Since of a read from a time, until every group has said where that time lies. Whoever goes on must ask with it.
	Since int64
}

// Parse reads a cursor. The empty text is the zero Cursor.
func Parse(text string) (Cursor, error) { return parse(text, false) }

// ParseMarked is Parse, but heeds a zero before a bare number.
func ParseMarked(text string) (Cursor, error) { return parse(text, true) }

func parse(text string, marks bool) (c Cursor, err error) {
	if text == "" {
		return c, nil
	}
	fields := strings.SplitN(text, ".", maxGroups+3)
	if id, err := hex.DecodeString(fields[0]); err == nil && len(id) == 16 {
		c.Cluster, fields = (*[16]byte)(id), fields[1:]
	}
	if last := len(fields) - 1; last > 0 && strings.HasPrefix(fields[last], "t") {
		if since, err := strconv.ParseUint(fields[last][1:], 10, 63); err == nil {
			c.Since, fields = int64(since), fields[:last]
		}
	}
	ok := len(fields) > 0 && len(fields) <= maxGroups
	for _, field := range fields {
		place, valid := parsePlace(field)
		if marks && place.Bare() && place.After != 0 && field[0] == '0' {
			place.Accepted = wire.BeforeFormat5
		}
		c.Groups, ok = append(c.Groups, place), ok && valid
	}
	if !ok {
		return Cursor{}, fmt.Errorf("%.80q is not a cursor, which is a cluster's id and then a place in each group, with dots between them", text)
	}
	return c, nil
}

func parsePlace(text string) (place wire.Place, ok bool) {
	parts, bases := strings.Split(text, "-"), [...]int{10, 16, 10}
	var numbers [len(bases)]uint64
	if len(parts) > len(bases) || len(parts) > 1 && len(parts[1]) != 16 { // a view that is cut short would pass for a lost one
		return place, false
	}
	for i, part := range parts {
		var err error
		if numbers[i], err = strconv.ParseUint(part, bases[i], 64); err != nil {
			return place, false
		}
	}
	return wire.Place{View: wire.ViewID(numbers[1]), Accepted: wire.Commit(numbers[2])}.At(wire.Commit(numbers[0])), true
}

// Append appends the text.
func (c Cursor) Append(b []byte) []byte {
	if c.Cluster != nil {
		b = hex.AppendEncode(b, c.Cluster[:])
	}
	for group, place := range c.Groups {
		if group > 0 || c.Cluster != nil {
			b = append(b, '.')
		}
		if place.View == 0 && place.Accepted == wire.BeforeFormat5 {
			b, place.Accepted = append(b, '0'), 0
		}
		b = strconv.AppendUint(b, uint64(place.After), 10)
		if !place.Bare() {
			b = AppendView(append(b, '-'), place.View)
		}
		if place.Accepted != 0 {
			b = strconv.AppendUint(append(b, '-'), uint64(place.Accepted), 10)
		}
	}
	if c.Since != 0 {
		b = strconv.AppendInt(append(b, ".t"...), c.Since, 10)
	}
	return b
}

// AppendView appends a view's id as 16 hex digits.
func AppendView(b []byte, view wire.ViewID) []byte {
	var id [8]byte
	binary.BigEndian.PutUint64(id[:], uint64(view))
	return hex.AppendEncode(b, id[:])
}

func (c Cursor) String() string { return string(c.Append(nil)) }

// With returns the cursor with another place in one group.
func (c Cursor) With(group int, place wire.Place) Cursor {
	c.Groups = slices.Clone(c.Groups)
	c.Groups[group] = place
	return c
}

// In returns a cursor that skips nothing in another cluster, which may have been salvaged from this one's.
// That cluster can judge a place by its view. A bare number could mean anything there, so it starts again.
//
// The cluster may have gone back to before a split, and then split again in another way. So a place
// stays that of its group only if it lies beyond the split that has made the group there.
func (c Cursor) In(cluster [16]byte, groups wire.Groups) Cursor {
	moved := Cursor{Cluster: &cluster, Groups: make([]wire.Place, len(c.Groups)), Since: c.Since}
	kept := min(len(c.Groups), max(1, int(groups.Count)))
	for group, place := range c.Groups {
		if place.View != 0 {
			moved.Groups[group] = place
		}
		if origin, split := groups.Origin(group); split && place.After < origin.At {
			kept = min(kept, group)
		}
	}
	return moved.Fold(kept)
}

// Fold returns a cursor of at most so many groups, which skips none of the records that the later groups had yet to serve.
// Any of the groups that stay may have been their parent, so each goes back to the earliest of their places.
func (c Cursor) Fold(count int) Cursor {
	if count >= len(c.Groups) {
		return c
	}
	earliest := slices.MinFunc(c.Groups[count:], func(a, b wire.Place) int { return cmp.Compare(a.After, b.After) })
	c.Groups = slices.Clone(c.Groups[:count])
	for group, place := range c.Groups {
		if earliest.After < place.After {
			c.Groups[group] = wire.Place{View: earliest.View}.At(earliest.After)
		}
	}
	return c
}
