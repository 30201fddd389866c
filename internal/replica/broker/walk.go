package broker

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A walker gives out an entry's commands with their commit numbers. Applying
// and reading share it, so they number any bytes alike: a command that does not
// decode uses one number, and the walk stops where the envelopes or the entry's
// numbers run out.
type walker struct {
	command    wire.Command
	submit     wire.Submit // decoded, if wellFormed
	wellFormed bool        // the command is a submit that decodes
	at         uint64      // its first commit number
	numbers    uint64      // how many it uses
	offset     int         // where it starts in the body

	body, rest []byte
	last       uint64
}

func (w *walker) start(e *vsr.Entry) {
	var body []byte
	if e.Kind == vsr.KindBatch {
		body = e.Body()
	}
	w.over(body, e.First(), e.Last)
}

func (w *walker) over(commands []byte, first, last uint64) {
	w.body, w.rest, w.at, w.numbers, w.last = commands, commands, first, 0, last
}

func (w *walker) next() bool {
	if len(w.rest) == 0 {
		return false
	}
	var err error
	w.offset = len(w.body) - len(w.rest)
	if w.rest, err = w.command.Next(w.rest); err != nil {
		return false
	}
	w.at, w.numbers = w.at+w.numbers, 1
	w.wellFormed = w.command.Kind == wire.KindSubmit && w.command.DecodeSubmit(&w.submit) == nil
	if w.wellFormed {
		w.numbers = uint64(w.submit.Numbers())
	}
	return w.end() <= w.last
}

// end returns the command's last commit number.
func (w *walker) end() uint64 { return w.at + w.numbers - 1 }

// firstWrite returns the commit number of a submit's first write.
func (w *walker) firstWrite() uint64 { return w.at + w.numbers - uint64(len(w.submit.Writes)) }
