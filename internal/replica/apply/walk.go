package apply

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
	"corvale.example/harrowgate/session"
)

// A Walker gives out an entry's commands with their commit numbers. Applying
// and reading share it, so they number any bytes alike: a command that does not
// decode uses one number, and the walk stops where the envelopes or the entry's
// numbers run out.
type Walker struct {
	Step       // the latest from Next
	body, rest []byte
	used, last wire.Commit // commit numbers
}

// A Step is one command, decoded.
type Step struct {
	Command    wire.Command
	Submit     wire.Submit // decoded, if WellFormed
	WellFormed bool        // the command is a submit that decodes
	Ordinary   bool        // it is known to be such a submit, whose sender's name chooses no group, and that has no audit topic
	At         wire.Commit // its first commit number
	Numbers    uint64      // how many it uses
	Offset     int         // where it starts in the body
	FirstTopic int         // where its writes start in their agenda
}

// Start begins at an entry's first command.
func (w *Walker) Start(e *vsr.Entry) {
	var body []byte
	if e.Kind == vsr.KindBatch {
		body = e.Body()
	}
	w.Over(body, e.First(), e.Last)
}

// Over begins at the first of some commands, which may use the commit numbers from first through last.
func (w *Walker) Over(commands []byte, first, last wire.Commit) {
	w.body, w.rest, w.used, w.last = commands, commands, first-1, last
}

// Next decodes the next command into w.Step, and reports whether there was one.
func (w *Walker) Next() bool { return w.Read(&w.Step) }

// Read is Next, but decodes into s.
func (w *Walker) Read(s *Step) bool {
	if len(w.rest) == 0 {
		return false
	}
	s.Offset = len(w.body) - len(w.rest)
	rest, err := s.Command.Next(w.rest)
	w.rest = nil
	if err != nil {
		return false
	}
	s.At, s.Numbers, s.Ordinary = w.used+1, 1, false
	if size := len(s.Command.Body); size > loneWriteBytes && size <= smallWindowBytes {
		flat.FetchAll(s.Command.Body)
	}
	s.WellFormed = s.Command.Kind == wire.KindSubmit && s.Command.DecodeSubmit(&s.Submit) == nil
	if s.WellFormed {
		s.Numbers = uint64(s.Submit.Numbers())
	} else if s.Command.Kind == wire.KindFleet {
		s.Numbers = fleetNumbers(&s.Command)
	}
	w.used = s.End()
	if w.used > w.last {
		return false
	}
	w.rest = rest
	return true
}

// End returns the command's last commit number.
func (s *Step) End() wire.Commit { return s.At + wire.Commit(s.Numbers) - 1 }

// FirstWrite returns the commit number of a submit's first write.
func (s *Step) FirstWrite() wire.Commit {
	return s.At + wire.Commit(s.Numbers) - wire.Commit(len(s.Submit.Writes))
}

// Each write of a submit is found from the one before, so decoding would wait for one cache
// miss after another. Between these sizes it is cheaper to ask for the whole submit at once.
const (
	loneWriteBytes   = 512
	smallWindowBytes = 8 << 10
)

// fleetNumbers returns how many commit numbers a command of wire.KindFleet uses.
func fleetNumbers(cmd *wire.Command) uint64 {
	var m wire.FleetRequest
	if m.Decode(cmd.Body) != nil {
		return 1
	}
	return uint64(m.Numbers())
}

// Registration fills in r with the submit's, and returns it.
func (s *Step) Registration(r *session.Registration) *session.Registration {
	submit := &s.Submit
	r.Credential, r.Abridged, r.Priority = s.Command.Key, s.Command.Packed, s.Command.Priority
	r.Nonce, r.Since, r.Window, r.Tenure = submit.Nonce, submit.Since, int(submit.Window), session.Tenure(submit.Tenure)
	r.Finished, r.First, r.Requests = submit.Finished, submit.First, len(submit.Writes)
	return r
}

// Request fills in r with write i of the submit, in session id, and returns it.
func (s *Step) Request(r *session.Request, id wire.SessionID, i int) *session.Request {
	r.Credential, r.Session = s.Command.Key, id
	r.Number, r.Checksum = s.Submit.First+wire.RequestNum(i), session.Checksum(s.Submit.Writes[i].Checksum)
	return r
}

// Rest returns the commands that the walker has yet to give out.
func (w *Walker) Rest() []byte { return w.rest }
