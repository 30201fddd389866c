package mqtt

import (
	"bytes"
	"strings"
	"unicode"
)

// Prefix returns what every topic that matches a filter begins with: all that comes
// before its first wildcard. It reports false if the filter is not valid.
func Prefix(filter string) (prefix string, valid bool) {
	for rest, more := filter, true; more; {
		var level string
		level, rest, more = strings.Cut(rest, "/")
		if strings.ContainsAny(level, "+#") && level != "+" && (level != "#" || more) {
			return "", false
		}
	}
	if i := strings.IndexAny(filter, "+#"); i >= 0 {
		return filter[:i], true
	}
	return filter, filter != ""
}

// Matches reports whether a topic matches a valid filter.
func Matches(filter string, topic []byte) bool {
	if len(topic) > 0 && topic[0] == '$' && filter[0] != '$' {
		return false
	}
	for {
		want, filterRest, filterGoesOn := strings.Cut(filter, "/")
		level, topicRest, topicGoesOn := bytes.Cut(topic, []byte("/"))
		switch {
		case want == "#":
			return true
		case want != "+" && want != string(level):
			return false
		case !filterGoesOn || !topicGoesOn:
			return filterGoesOn == topicGoesOn || filterRest == "#"
		}
		filter, topic = filterRest, topicRest
	}
}

// HasWildcard reports whether a topic has a character that only a filter may have.
func HasWildcard(topic []byte) bool { return bytes.ContainsAny(topic, "+#") }

// CanCarry reports whether a topic may be sent to any client. It may not have a wildcard, and a client
// may close its connection at a control character or one of Unicode's noncharacters.
func CanCarry(topic []byte) bool {
	return !HasWildcard(topic) && !bytes.ContainsFunc(topic, func(r rune) bool {
		return r >= 0x80 && (unicode.IsControl(r) || unicode.Is(unicode.Noncharacter_Code_Point, r))
	})
}
