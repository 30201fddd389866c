// Package cursor is the text of a reader's place in a cluster: the cluster's id, and a
// commit number for each of its groups, with dots between them.
//
//	5f0c3c1e9d7a4b0aa1c2d3e4f5061728.1200.988
//
// A commit number names its own history (see wire.Skip), so the text needs nothing more for that.
// A zero before a number marks it. Versions that know no marks read the same number.
package cursor

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"corvale.example/harrowgate/internal/proto/wire"
)

// maxGroups is as many as a frame can name.
const maxGroups = 255

// A Cursor is a place in every group's log. The zero Cursor lies before the oldest record of any cluster.
type Cursor struct {
	Cluster *[16]byte     // nil if the text left it out, and then any cluster is accepted
	After   []wire.Commit // by group; 0 lies before its oldest record
	// Marked says, by group, that an edge has left this very reader there among released records. It may be nil.
	Marked []bool
}

// Parse reads a cursor. The empty text is the zero Cursor.
func Parse(text string) (c Cursor, err error) {
	if text == "" {
		return c, nil
	}
	malformed := fmt.Errorf("%.80q is not a cursor, which is a cluster's id and then a commit number for each group, with dots between them", text)
	fields := strings.SplitN(text, ".", maxGroups+2)
	if id, err := hex.DecodeString(fields[0]); err == nil && len(id) == 16 {
		c.Cluster, fields = (*[16]byte)(id), fields[1:]
	}
	if len(fields) == 0 || len(fields) > maxGroups {
		return Cursor{}, malformed
	}
	for _, field := range fields {
		number, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return Cursor{}, malformed
		}
		c.After, c.Marked = append(c.After, wire.Commit(number)), append(c.Marked, number != 0 && field[0] == '0')
	}
	return c, nil
}

// Append appends the text.
func (c Cursor) Append(b []byte) []byte {
	if c.Cluster != nil {
		b = hex.AppendEncode(b, c.Cluster[:])
	}
	for group, after := range c.After {
		if group > 0 || c.Cluster != nil {
			b = append(b, '.')
		}
		if group < len(c.Marked) && c.Marked[group] {
			b = append(b, '0')
		}
		b = strconv.AppendUint(b, uint64(after), 10)
	}
	return b
}

func (c Cursor) String() string { return string(c.Append(nil)) }
