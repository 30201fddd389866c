package registry

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

// CalledOffFile lists the splits that were called off from this folder, each as its parent and the number of its lineup.
// The parent's log has that too, but a salvage can take the log back to before the plan.
const CalledOffFile = "called-off.txt"

const calledOffLine = "split\t%d\t%d\n"

// RecordCallOff adds a split to the folder's list, durably.
func (folder Folder) RecordCallOff(parent, lineup int) error {
	return appendLines(folder.file(CalledOffFile), func(out io.Writer) { fmt.Fprintf(out, calledOffLine, parent, lineup) })
}

// LastCalledOff returns the highest lineup that the list has for a parent, or 0.
func (folder Folder) LastCalledOff(parent int) (last int, _ error) {
	file := folder.file(CalledOffFile)
	text, err := os.ReadFile(file)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	}
	for line := range strings.Lines(string(text)) {
		var group, lineup int
		if strings.TrimSpace(line) == "" || !strings.HasSuffix(line, "\n") { // cut short, by a command that did not finish
			continue
		} else if _, err := fmt.Sscanf(line, calledOffLine, &group, &lineup); err != nil {
			return 0, fmt.Errorf("%s: the line %q %w", file, line, errDamagedLine)
		} else if group == parent {
			last = max(last, lineup)
		}
	}
	return last, err
}
