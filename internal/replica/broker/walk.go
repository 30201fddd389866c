package broker

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A walker gives out an entry's commands with their commit numbers. Applying
// and reading share it, so they number any bytes alike: a command that does not
// decode uses one number, and the walk stops where the envelopes or the entry's
// numbers run out.
type walker struct {
	step       // the latest from next
	body, rest []byte
	used, last wire.Commit // commit numbers
}

// A step is one command, decoded.
type step struct {
	command    wire.Command
	submit     wire.Submit // decoded, if wellFormed
	wellFormed bool        // the command is a submit that decodes
	at         wire.Commit // its first commit number
	numbers    uint64      // how many it uses
	offset     int         // where it starts in the body
	firstTopic int         // where its writes start in their agenda

	receipt, tag flat.Ref // where its credential's probably are, or 0: see scout.go
}

func (w *walker) start(e *vsr.Entry) {
	var body []byte
	if e.Kind == vsr.KindBatch {
		body = e.Body()
	}
	w.over(body, e.First(), e.Last)
}

func (w *walker) over(commands []byte, first, last wire.Commit) {
	w.body, w.rest, w.used, w.last = commands, commands, first-1, last
}

func (w *walker) next() bool { return w.read(&w.step) }

// read is next, but decodes into s.
func (w *walker) read(s *step) bool {
	if len(w.rest) == 0 {
		return false
	}
	s.offset = len(w.body) - len(w.rest)
	rest, err := s.command.Next(w.rest)
	w.rest = nil
	if err != nil {
		return false
	}
	s.at, s.numbers = w.used+1, 1
	if size := len(s.command.Body); size > loneWriteBytes && size <= smallWindowBytes {
		flat.FetchAll(s.command.Body)
	}
	s.wellFormed = s.command.Kind == wire.KindSubmit && s.command.DecodeSubmit(&s.submit) == nil
	if s.wellFormed {
		s.numbers = uint64(s.submit.Numbers())
	} else if s.command.Kind == wire.KindFleet {
		s.numbers = fleetNumbers(&s.command)
	}
	w.used = s.end()
	if w.used > w.last {
		return false
	}
	w.rest = rest
	return true
}

// end returns the command's last commit number.
func (s *step) end() wire.Commit { return s.at + wire.Commit(s.numbers) - 1 }

// firstWrite returns the commit number of a submit's first write.
func (s *step) firstWrite() wire.Commit {
	return s.at + wire.Commit(s.numbers) - wire.Commit(len(s.submit.Writes))
}

// Each write of a submit is found from the one before, so decoding would wait for one cache
// miss after another. Between these sizes it is cheaper to ask for the whole submit at once.
const (
	loneWriteBytes   = 512
	smallWindowBytes = 8 << 10
)
