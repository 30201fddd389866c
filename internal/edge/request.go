package edge

import (
	"cmp"
	"fmt"

	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A summary is what the edge's stages need to know of a command.
type summary struct {
	session wire.SessionID
	nonce   wire.Nonce // set exactly for a registration
	since   wire.Commit
	first   wire.RequestNum
	id      uint64 // of a position or ping
	denied  uint16
	// A part of a fleet command has so many recipients. few says that the whole command has at most fewRecipients.
	recipients uint16
	few        bool

	writes  uint8
	groups  uint8 // that the sender of a position knows of, if it reads them all
	kind    wire.Kind
	quiet   bool
	bulk    bool        // a part of a fleet command, which takes its turn with the writes
	brief   bool        // an advance that goes to the log briefly: see wire.Command.PackAdvance
	bare    bool        // a position whose client knows no places
	checks  bool        // see wire.MQTTCommand.Checks
	tenure  wire.Tenure // as the log will get it
	taken   bool        // a registration that its credential's own session is known to be in the way of
	crowded bool        // one that offered to yield, and has to wait for a lease
	offered bool        // its client was willing to yield
}

func (s *summary) registers() bool { return s.kind == wire.KindSubmit && s.session == 0 }

// includes reports whether s has every request number that other has.
func (s *summary) includes(other *summary) bool {
	return other.writes == 0 || s.first <= other.first && s.first+wire.RequestNum(s.writes) >= other.first+wire.RequestNum(other.writes)
}

// A Request is what a client asks, checked against its rights. Parse or a Set
// method fills it, and it then aliases their argument. It may be reused.
//
// Those methods are most of a request's cost, and need no Core, so a door calls
// them outside its lock. After an error it calls Fail, or tells the client.
type Request struct {
	summary
	frameType wire.Type
	forbidden bool   // a read or position outside the credential's topics
	prefix    []byte // of that
	body      []byte // of a command, as the log takes it
	submit    wire.Submit
	words     words       // of a submit
	class     kindOfWrite // set by the Core
	read      reads.Request
	choice    wire.Choose
	fleet     *fleetRequest
	needs     wire.Format // the oldest cluster format that can serve it
	buffer    *[]byte     // holds the body that SetSubmit made
}

// Quiet reports that the request will get no answer.
func (r *Request) Quiet() bool { return r.quiet }

// Parse checks a frame's shape, its checksums and the sender's rights.
func (r *Request) Parse(id *Identity, frame wire.Frame) (err error) {
	if err := r.begin(id, frame.Type(), frame.Body()); err != nil {
		return err
	}
	switch r.frameType {
	case wire.TypePing:
		var m wire.Ping
		err = m.Decode(r.body)
		r.id = m.Token
	case wire.TypeAskTicket:
		empty := wire.NewCursor(r.body)
		err = empty.Finish("a request for a ticket")
	case wire.TypeSubmit:
		if err = r.submit.Decode(r.body); err == nil {
			err = cmp.Or(r.submit.Check(), r.submit.Verify())
		}
		r.noteSubmit(id)
	case wire.TypeClose:
		var m wire.Close
		err = m.Decode(r.body)
		r.noteClose(&m)
	case wire.TypePosition:
		var m wire.Position
		err = m.Decode(r.body)
		r.notePosition(id, &m)
		r.bare = id.Speaks < wire.Format5
	case wire.TypeFleet:
		err = r.parseFleet(id)
	case wire.TypeContinue:
		var m wire.Continue
		err = m.Decode(r.body)
		r.id = m.ID
	case wire.TypeChoose:
		err = r.choice.Decode(r.body)
	case wire.TypeFetch:
		var m wire.Fetch
		err = m.Decode(r.body)
		r.noteRead(id, reads.Request{Fetch: m, Plain: id.Speaks < wire.Format5})
	}
	return err
}

// SetSubmit is Parse for a door that built the message itself. It checks rights and
// shape: m's topics and checksums must be right, and it must fit a client's frame.
func (r *Request) SetSubmit(id *Identity, m *wire.Submit) error {
	size := 128
	for i := range m.Writes {
		size += m.Writes[i].Size()
	}
	r.buffer = spare.Sized(size)
	err := r.begin(id, wire.TypeSubmit, m.AppendBody(*r.buffer))
	r.submit = *m
	r.noteSubmit(id)
	return cmp.Or(err, m.Check())
}

// Release lets another request use r's memory. It may follow Core.Receive, which copies what it keeps.
func (r *Request) Release() {
	if r.buffer != nil {
		spare.Return(r.buffer)
		r.buffer, r.body = nil, nil
	}
}

// SetClose makes r a close.
func (r *Request) SetClose(id *Identity, m *wire.Close) error {
	err := r.begin(id, wire.TypeClose, wire.Frame(m.Append(nil)).Body())
	r.noteClose(m)
	return err
}

// SetPosition makes r an operation on a position.
func (r *Request) SetPosition(id *Identity, m *wire.Position) error {
	err := r.begin(id, wire.TypePosition, wire.Frame(m.Append(nil)).Body())
	r.notePosition(id, m)
	return err
}

// SetFetch makes r a read.
func (r *Request) SetFetch(id *Identity, m *wire.Fetch) error {
	err := r.begin(id, wire.TypeFetch, nil)
	r.noteRead(id, reads.Request{Fetch: *m})
	return err
}

// begin starts r afresh, and checks that the sender's role allows its type.
func (r *Request) begin(id *Identity, t wire.Type, body []byte) error {
	r.summary, r.frameType, r.body, r.forbidden, r.needs = summary{}, t, body, false, 0
	switch t {
	case wire.TypePing, wire.TypeFleet:
		return nil
	case wire.TypeSubmit, wire.TypeClose, wire.TypeAskTicket:
		return id.mayWrite()
	case wire.TypeFetch, wire.TypeContinue, wire.TypePosition, wire.TypeChoose:
		return id.mayRead()
	default:
		return fmt.Errorf("%w: a client cannot send frame type %d", wire.ErrMalformed, t)
	}
}

func (r *Request) noteSubmit(id *Identity) {
	m := &r.submit
	r.summary = summary{
		kind: wire.KindSubmit, session: m.Session, nonce: m.Nonce, since: m.Since, tenure: m.Tenure, offered: m.Tenure != wire.Lease,
		first: m.First, writes: uint8(len(m.Writes)),
	}
	if r.words.count = 0; len(m.Writes) > 0 {
		addWords(&r.words, m.Writes[0].Topic, true)
	} else if len(id.Topics) > 0 {
		addWords(&r.words, id.Topics[0], true)
	}
	addWords(&r.words, id.Name, false)
	for i := range m.Writes {
		if !id.covers(m.Writes[i].Topic) {
			r.denied |= 1 << i
		}
	}
}

func (r *Request) noteRead(id *Identity, read reads.Request) {
	read.Gateway = id.Role == Gateway
	r.read, r.forbidden, r.prefix = read, !id.coversReading(read.Prefix), read.Prefix
	if read.View == 0 {
		read.Accepted = 0 // a replica in any format takes it: see wire.Fetch.Early
	}
	r.needs = read.Format()
}

func (r *Request) noteClose(m *wire.Close) {
	r.summary = summary{kind: wire.KindClose, session: m.Session, quiet: m.Quiet}
}

func (r *Request) notePosition(id *Identity, m *wire.Position) {
	r.summary = summary{kind: wire.KindPosition, id: m.ID, brief: id.Role == Gateway && m.MayBeBrief()}
	r.needs = m.Format()
	// A deletion names no prefix; the cluster allows it only to the owner.
	r.forbidden, r.prefix = m.Op != wire.PositionDelete && !id.coversReading(m.Prefix), m.Prefix
}
