package main

import (
	"slices"
	"strings"
	"unicode/utf8"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Each group deletes a topic once it has no record of it left. But its entry may be the only sign
// that another group's record is not the topic's newest. So a deletion has to go round such topics.

// prefixesToTidy takes every group's topics of a prefix, sorted by name. It returns prefixes that
// cover the deletable ones, as far as they can without covering one that must stay.
func prefixesToTidy(m *wire.Map, prefix string, topics []topicInGroup) (prefixes []string) {
	var staying, going []string
	for first, end := 0, 0; first < len(topics); first = end {
		for end < len(topics) && topics[end].Name == topics[first].Name {
			end++
		}
		if rows := topics[first:end]; mayKeepAnOlderRecord(m, rows) {
			staying = append(staying, rows[0].Name)
		} else if slices.ContainsFunc(rows, func(t topicInGroup) bool { return t.Deletable }) {
			going = append(going, rows[0].Name)
		}
	}
	if len(staying) == 0 {
		return []string{prefix}
	}
	for _, name := range going {
		for end := len(prefix); end < len(name); {
			_, size := utf8.DecodeRuneInString(name[end:])
			end += size
			if at, _ := slices.BinarySearch(staying, name[:end]); at == len(staying) || !strings.HasPrefix(staying[at], name[:end]) {
				prefixes = append(prefixes, name[:end])
				break
			}
		}
	}
	return slices.Compact(prefixes)
}

// mayKeepAnOlderRecord takes one topic's rows, and reports whether a group keeps a record that may be older than another group's last.
func mayKeepAnOlderRecord(m *wire.Map, rows []topicInGroup) bool {
	return len(rows) > 1 && slices.ContainsFunc(rows, func(keeper topicInGroup) bool {
		return !keeper.Deletable && slices.ContainsFunc(rows, func(other topicInGroup) bool {
			last := wire.Commit(other.LastCommit)
			return other.LastCommit > keeper.LastCommit || m.Writer(*other.Group, last) != m.Writer(*keeper.Group, last)
		})
	})
}
