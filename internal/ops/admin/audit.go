package admin

import (
	"context"
	"encoding/json"
)

type operatorKey struct{}

// OperatorOf returns the name of the operator whose request a Backend is serving.
func OperatorOf(ctx context.Context) string {
	name, _ := ctx.Value(operatorKey{}).(string)
	return name
}

// A list that is longer than wholeList is recorded by its first listStart items, so that
// the rotation of a whole fleet does not push all else out of the audit trail.
const wholeList, listStart = 100, 3

// An auditEntry is the primary's part of an audit record.
type auditEntry struct {
	Operator string `json:"operator"`
	Change   any    `json:"change"`
	LeftOut  int    `json:"left_out,omitempty"` // items of the change's list
}

// Describe returns a JSON object of at most limit bytes, which says who asked for what.
func Describe(operator string, request any, limit int) (text []byte) {
	for keep := wholeList; ; keep /= 2 {
		entry := auditEntry{Operator: operator, Change: request}
		if change, isChange := request.(Change); isChange {
			entry.Change, entry.LeftOut = change.shortened(keep)
		}
		if text, _ = json.Marshal(entry); len(text) <= limit {
			return text
		} else if keep == 0 {
			text, _ = json.Marshal(auditEntry{Operator: operator, Change: "too long to record"})
			return text
		}
	}
}

// shortened returns a copy whose list has at most keep items, and how many it lacks.
func (c Change) shortened(keep int) (_ Change, leftOut int) {
	length := func(items int) int {
		if items > keep {
			leftOut = items - min(keep, listStart)
		}
		return items - leftOut
	}
	switch c.Since = 0; {
	case c.Followers != nil:
		c.Followers = new(*c.Followers)
		c.Followers.Gateways = c.Followers.Gateways[:length(len(c.Followers.Gateways))]
	case c.Directory != nil:
		c.Directory = new(*c.Directory)
		c.Directory.Adopt = c.Directory.Adopt[:length(len(c.Directory.Adopt))]
	default:
		c.Revoke = c.Revoke[:length(len(c.Revoke))]
	}
	return c, leftOut
}

// ChangesNothing reports whether c is NoChange, with which "status --wait" tries the replicas' disks.
func (c Change) ChangesNothing() bool {
	return c.Followers != nil && c.Followers.From == noRegister && len(c.Followers.Gateways) == 0
}
