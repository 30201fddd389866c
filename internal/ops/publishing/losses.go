package publishing

import (
	"errors"
	"fmt"
	"strings"

	"corvale.example/harrowgate/client"
)

// lostLines places the lines that damage has taken from an outbox, numbers and all, by their neighbours.
type lostLines struct {
	previous  uint64 // the last line that was found, or 0
	stretches []lostStretch
}

// A lostStretch is so many lines in a row. Its neighbours are 0 if they are not known.
type lostStretch struct{ lines, after, before uint64 }

// note takes the outcome of each line that was in the outbox at the start.
func (l *lostLines) note(line uint64, err error) {
	var open *lostStretch
	if n := len(l.stretches); n > 0 && l.stretches[n-1].before == 0 {
		open = &l.stretches[n-1]
	}
	switch {
	case line != 0:
		l.previous = line
		if open != nil {
			open.before = line
		}
	case !errors.Is(err, client.ErrOutboxDamaged):
	case open != nil:
		open.lines++
	case len(l.stretches) < maxFailedRuns:
		l.stretches = append(l.stretches, lostStretch{lines: 1, after: l.previous})
	}
}

func (l *lostLines) err() error {
	if len(l.stretches) == 0 {
		return nil
	}
	var texts []string
	for _, s := range l.stretches {
		text := fmt.Sprint(s.lines)
		if s.after != 0 {
			text += fmt.Sprint(" from line ", s.after+1)
		}
		if s.before > 1 {
			text += fmt.Sprint(" up to line ", s.before-1)
		}
		texts = append(texts, text)
	}
	return fmt.Errorf("lines of an earlier run that the outbox has lost: %s", strings.Join(texts, "; "))
}
