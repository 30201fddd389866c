package cli

import (
	"regexp"
	"strings"
)

var plainShellWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// ShellWords writes a command so that it can be pasted into a shell.
func ShellWords(words ...string) string {
	quoted := make([]string, len(words))
	for i, word := range words {
		quoted[i] = word
		if !plainShellWord.MatchString(word) {
			quoted[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(quoted, " ")
}
