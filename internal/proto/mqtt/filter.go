package mqtt

import (
	"bytes"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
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

const sharedMark = "$share/"

// IsShared reports whether a filter is that of a shared subscription.
func IsShared(filter string) bool { return strings.HasPrefix(filter, sharedMark) }

// Unshared returns a filter without any $share/NAME/ before it, or "" if that name is not valid.
func Unshared(filter string) string {
	if !IsShared(filter) {
		return filter
	}
	name, rest, _ := strings.Cut(filter[len(sharedMark):], "/")
	if name == "" || strings.ContainsAny(name, "+#") {
		return ""
	}
	return rest
}

// Parent returns the one topic that a filter matches outside its prefix, if there is one: a for a/#.
func Parent(filter string) (topic string, found bool) {
	topic, found = strings.CutSuffix(filter, "/#")
	return topic, found && topic != "" && !strings.ContainsAny(topic, "+#")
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

// cannotCarry reports whether a client may close its connection at a character in a string: one
// of the control characters or of Unicode's noncharacters.
func cannotCarry(r rune) bool {
	return unicode.IsControl(r) || r >= 0xfdd0 && unicode.Is(unicode.Noncharacter_Code_Point, r)
}

// EscapeText returns a property's string as any client takes it. It writes each byte of a character that
// MQTT cannot carry, and each that is not UTF-8, as a percent sign and two hex digits.
// So it does for a byte order mark: the standard allows that, but Paho for Python fails at one in a property.
func EscapeText(text []byte) (carried []byte, escaped bool) { return escape(text, "\ufeff") }

// EscapeTopic does the same for a message's topic, which may have a byte order mark but no wildcard.
func EscapeTopic(topic []byte) (carried []byte, escaped bool) { return escape(topic, "+#") }

func escape(text []byte, also string) (carried []byte, escaped bool) {
	for i := 0; i < len(text); {
		r, size := utf8.DecodeRune(text[i:])
		switch {
		case r > '+' && r <= '~' && !escaped: // most text needs no further look
		case cannotCarry(r) || r == utf8.RuneError && size == 1 || strings.ContainsRune(also, r):
			if !escaped {
				carried, escaped = bytes.Clone(text[:i]), true
			}
			for _, b := range text[i : i+size] {
				carried = fmt.Appendf(carried, "%%%02X", b)
			}
		case escaped:
			carried = append(carried, text[i:i+size]...)
		}
		i += size
	}
	if !escaped {
		return text, false
	}
	return carried, true
}
