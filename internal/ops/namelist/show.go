package namelist

import (
	"fmt"
	"strconv"
	"strings"
)

// Quote keeps a name that a client chose from acting on a terminal or a table.
func Quote(name string) string {
	if quoted := strconv.Quote(name); name == "" || quoted != `"`+name+`"` || strings.Contains(name, " ") {
		return quoted
	}
	return name
}

// Describe says what was taken from the file and what was not, so that a person can see a wrong guess.
func (l List) Describe() string {
	text := fmt.Sprintf("the list has %d names, from %s to %s", len(l.Names), Quote(l.Names[0]), Quote(l.Names[len(l.Names)-1]))
	if len(l.Names) == 1 {
		text = "the list has one name, " + Quote(l.Names[0])
	}
	if l.Heading != "" {
		text += fmt.Sprintf(", under the heading %q", l.Heading)
	}
	if len(l.Ignored) > 0 {
		text += fmt.Sprintf("; its other columns are not used: %q", l.Ignored)
	}
	if len(l.Titles) > 0 {
		text += fmt.Sprintf("; these rows above the list's heading are taken for titles, and not for names: %q", l.Titles)
	}
	return text
}

// Some returns as many of the names as a message should show.
func Some(names []string) []string { return names[:min(len(names), 10)] }

var fileNameEscapes = strings.NewReplacer("%", "%25", "/", "%2F", `\`, "%5C")

// FileName returns the name of a credential's file, which stays inside its folder and visible there.
func FileName(name string) string {
	file := fileNameEscapes.Replace(name) + ".pem"
	if file[0] == '.' || file[0] == '-' {
		return fmt.Sprintf("%%%02X%s", file[0], file[1:])
	}
	return file
}
