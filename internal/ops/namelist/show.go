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
