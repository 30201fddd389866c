package wire

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"corvale.example/harrowgate/internal/proto/rule"
)

// A fleet command is one payload for a fixed list of gateways, whose fates the cluster tracks. It is sent
// in parts. The log holds each part once, and readers see an ordinary record for each of its recipients.
// All of this needs format 5, and takes place in the first group.
const (
	// TypeFleet is a FleetRequest, and TypeFleetAnswer its answer.
	TypeFleet       Type = 40
	TypeFleetAnswer Type = 41

	// KindFleet has a FleetRequest for its body.
	KindFleet Kind = 16
	// KindHandOver has a HandOver for its body. Only an edge itself sends one.
	KindHandOver Kind = 17
)

const (
	// CommandHeader is the name of the header that has a fleet command's id, in each of its records.
	CommandHeader = "harrowgate-command"
	// Placeholder stands for a recipient's name in a fleet command's topic.
	Placeholder = "{name}"

	// MaxCommandID bounds the bytes of a fleet command's id.
	MaxCommandID = 64
	// MaxRecipients bounds the recipients of one command, and MaxPartRecipients those of one part.
	MaxRecipients     = 1 << 24
	MaxPartRecipients = 1024
)

// CheckCommandID returns an error unless id is 1 to MaxCommandID letters, digits, dots, hyphens and underscores, and begins with a letter or digit.
func CheckCommandID(id []byte) error {
	valid := len(id) > 0 && len(id) <= MaxCommandID
	for i, c := range id {
		valid = valid && ('a' <= c|0x20 && c|0x20 <= 'z' || '0' <= c && c <= '9' || i > 0 && (c == '.' || c == '-' || c == '_'))
	}
	if !valid {
		return fmt.Errorf("%.80q is not a command's id, which has 1 to %d letters, digits, dots, hyphens and underscores, and begins with a letter or digit", id, MaxCommandID)
	}
	return nil
}

// IsFleetCommand reports whether the record is one recipient's copy of a fleet command.
// A writer can copy the header, but its session is older than its record.
func (r *Record) IsFleetCommand() bool {
	if r.Session != SessionID(r.Commit) || len(r.Headers) == 0 {
		return false
	}
	c := NewCursor(r.Headers)
	name, _ := c.header()
	return string(name) == CommandHeader
}

// A Template is a topic with a gap for a recipient's name.
type Template struct{ Before, After []byte }

// ParseTemplate reads a topic that has Placeholder once.
func ParseTemplate(topic string) (Template, error) {
	before, after, found := bytes.Cut([]byte(topic), []byte(Placeholder))
	if !found || bytes.Contains(after, []byte(Placeholder)) {
		return Template{}, fmt.Errorf("the topic %.80q must have %s once, as in commands/%[2]s/shed", topic, Placeholder)
	}
	return Template{before, after}, CheckTopic([]byte(topic))
}

// AppendTopic appends one recipient's topic.
func (t *Template) AppendTopic(dst, name []byte) []byte {
	return append(append(append(dst, t.Before...), name...), t.After...)
}

// Names is a list of credentials' names.
//
//	| length 1 | name | and so on
type Names []byte

// All yields each name with its index. It stops at one that is cut short.
func (n Names) All() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for i, rest := 0, n; len(rest) > 0 && len(rest) > int(rest[0]); i++ {
			end := 1 + int(rest[0])
			if !yield(i, rest[1:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// A Fate is what has become of a command at one recipient.
type Fate uint8

// The fates.
const (
	FatePending    Fate = iota // it has yet to confirm the command, which has not ended
	FateDelivered              // it was given the payload, and its position has passed the command
	FateExpired                // it was never given the payload
	FateCancelled              // the same
	FateMayHaveHad             // an edge was allowed to give it the payload, and the cluster does not know whether that arrived
	FateMissed                 // it has not been given the payload, and is revoked or has skipped the record, or the record is gone
	FateCount
)

var fateNames = [FateCount]string{"pending", "delivered", "expired", "cancelled", "may_have_had", "missed"}

func (f Fate) String() string {
	if f >= FateCount {
		return fmt.Sprint("fate ", uint8(f))
	}
	return fateNames[f]
}

// ParseFate reads what String wrote.
func ParseFate(name string) (Fate, error) {
	for f := range FateCount {
		if name == fateNames[f] {
			return f, nil
		}
	}
	return 0, fmt.Errorf("%.40q is none of the fates %v", name, fateNames)
}

// Fates is a set of fates, in which bit f stands for Fate f.
type Fates uint8

// FatesOf returns a set.
func FatesOf(list ...Fate) (set Fates) {
	for _, f := range list {
		set |= 1 << f
	}
	return set
}

// Has reports whether a fate is in the set.
func (s Fates) Has(f Fate) bool { return s>>f&1 != 0 }

// FleetOp is what a FleetRequest does. Each may be repeated safely.
type FleetOp uint8

// The operations on a fleet command.
const (
	FleetSend   FleetOp = iota + 1 // store a part, unless it has been stored
	FleetStatus                    // change nothing
	FleetCancel
)

// A FleetRequest operates on a fleet command. The id is encoded as its records' headers, which can then alias the log.
//
//	| token 8 | op 1 | length of the rights 2 | rights | length of the headers 1 | headers | part, or else: fates 1 | page 4 |
//	| length 1 | sender, unless it is empty |
type FleetRequest struct {
	Token uint64 // echoed in the answer
	Op    FleetOp
	// Rights are the topics of the sender's credential. The edge fills them in.
	Rights Prefixes
	ID     []byte
	// Headers are those of the command's records. Only Decode sets them.
	Headers Headers

	Part FleetPart // of a FleetSend

	// List asks for a page of the recipients that have these fates. Page is 0, or a FleetAnswer's NextPage.
	// In a FleetCancel without a List, Page may be the MarkOf a command that its sender has failed to send.
	// From format 6 on, it then cancels another sender's command only if that has the same mark.
	List Fates
	Page uint32
	// SentBy is the name of the only credential whose command is meant, or empty. A FleetSend has none.
	SentBy []byte `format:"7"`
}

// Format returns the lowest cluster format that understands the request.
func (m *FleetRequest) Format() Format {
	if len(m.SentBy) > 0 {
		return Format7
	}
	return Format5
}

// MarkOf shortens a FleetPart.Digest to a number other than 0.
func MarkOf(digest [16]byte) uint32 { return le.Uint32(digest[:]) | 1 }

// A FleetPart is a command for some consecutive recipients of its list. It uses a commit number for each.
//
//	| digest 16 | total 4 | first 4 | count 2 | expiry 8 | length 1 | topic before the name | length 1 | topic after it | length 4 | names | payload |
type FleetPart struct {
	Digest       [16]byte // of the topic, the payload and the whole list
	Total, First uint32   // the list's length, and the index in it of the first name here
	Count        uint16
	Expiry       uint64 // as in Extras
	Topic        Template
	Names        Names
	Payload      []byte
}

// PartSize returns how many recipients a part may have, so that its records are together no larger than the largest write.
func PartSize(payload, longestTopic int) int {
	return min(max(1, MaxPayload/(payload+longestTopic+1)), MaxPartRecipients)
}

// Append appends the frame.
func (m *FleetRequest) Append(b []byte) []byte {
	out := append(le.AppendUint64(Begin(b, TypeFleet), m.Token), byte(m.Op))
	out = append(le.AppendUint16(out, uint16(len(m.Rights))), m.Rights...)
	out = AppendText(out, []byte(Headers(nil).Add([]byte(CommandHeader), m.ID)))
	if m.Op != FleetSend {
		if out = le.AppendUint32(append(out, byte(m.List)), m.Page); len(m.SentBy) > 0 {
			out = AppendText(out, m.SentBy)
		}
		return End(out, len(b))
	}
	p := &m.Part
	out = le.AppendUint32(le.AppendUint32(append(out, p.Digest[:]...), p.Total), p.First)
	out = AppendText(AppendText(le.AppendUint64(le.AppendUint16(out, p.Count), p.Expiry), p.Topic.Before), p.Topic.After)
	return End(append(append(le.AppendUint32(out, uint32(len(p.Names))), p.Names...), p.Payload...), len(b))
}

// Decode reads a body in constant time. Check looks at the names.
func (m *FleetRequest) Decode(body []byte) error {
	c := NewCursor(body)
	*m = FleetRequest{Token: c.U64(), Op: FleetOp(c.U8()), Rights: Prefixes(c.Bytes(int(c.U16()))), Headers: c.Text()}
	header := NewCursor(m.Headers)
	name, id := header.header()
	p := &m.Part
	if m.ID = id; m.Op == FleetSend {
		*p = FleetPart{Digest: c.ID(), Total: c.U32(), First: c.U32(), Count: c.U16(), Expiry: c.U64(), Topic: Template{c.Text(), c.Text()}}
		p.Names = c.Bytes(int(min(c.U32(), MaxFrame)))
		p.Payload = c.Bytes(c.Len())
	} else if m.List, m.Page = Fates(c.U8()), c.U32(); c.Len() > 0 {
		if m.SentBy = c.Text(); len(m.SentBy) == 0 {
			return fmt.Errorf("%w: a fleet request names a sender without a name", ErrMalformed)
		}
	}
	switch err := errors.Join(c.Finish("fleet request"), header.Finish("a command's header")); {
	case err != nil:
		return err
	case m.Op < FleetSend || m.Op > FleetCancel || string(name) != CommandHeader:
		return fmt.Errorf("%w: a fleet request with operation %d and the header %.40q", ErrMalformed, m.Op, name)
	case CheckCommandID(id) != nil:
		return fmt.Errorf("%w: %w", ErrMalformed, CheckCommandID(id))
	case m.Op == FleetSend && (p.Count == 0 || p.Count > MaxPartRecipients || p.Total > MaxRecipients || uint64(p.First)+uint64(p.Count) > uint64(p.Total)):
		return fmt.Errorf("%w: a part with %d recipients after the first %d, of %d", ErrMalformed, p.Count, p.First, p.Total)
	}
	return nil
}

// Check returns an error unless the part has as many names as it says, each makes a valid topic, and it is within PartSize.
func (p *FleetPart) Check() error {
	var space [MaxTopic]byte
	count, size, longest := 0, 0, 0
	for _, name := range p.Names.All() {
		topic := p.Topic.AppendTopic(space[:0], name)
		if err := CheckTopic(topic); err != nil {
			return fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		count, size, longest = count+1, size+1+len(name), max(longest, len(topic))
	}
	if count != int(p.Count) || size != len(p.Names) {
		return fmt.Errorf("%w: a part has %d whole names, and says that it has %d", ErrMalformed, count, p.Count)
	}
	if len(p.Payload) > MaxPayload || count > PartSize(len(p.Payload), longest) {
		return fmt.Errorf("%w: a part with a payload of %d bytes for %d recipients", ErrTooLarge, len(p.Payload), count)
	}
	return nil
}

// Numbers returns how many commit numbers the request uses.
func (m *FleetRequest) Numbers() int { return max(1, int(m.Part.Count)) }

// A FleetAnswer answers a FleetRequest or a HandOver.
//
//	| token 8 | result 1 | flags 1: cancelled 1, expired 2, salvaged 4, useful 8 | clock 8 | expiry 8 | digest 16 | total 4 | stored 4 |
//	| count 4, for each fate | next page 4 | data |
type FleetAnswer struct {
	Token uint64
	// Result is OK, NotFound, Forbidden, Conflict (the id is of another command, or its expiry differs), Closed (it takes
	// no more parts), Refused (a limit), Truncated (its recipients have been forgotten), Invalid or RetryLater.
	Result Result
	Clock  uint64 // the expiry clock when the request was logged
	// Useful says, from format 6 on, that the request has stored a new part or ended a command.
	Useful bool
	CommandState
	NextPage uint32 // 0 after the last
	// Data is the reason for a failure, as text. Otherwise it is a page of recipients,
	// each | fate 1 | length 1 | name |, or for a HandOver a Permit for each record.
	// For a status or a cancellation without a List, it is the name of the command's sender.
	Data []byte
}

// A CommandState describes a fleet command.
type CommandState struct {
	Cancelled, Expired bool // at most one is set, by which came first
	Salvaged           bool // it could still be delivered at the time to which a salvage went back
	Expiry             uint64
	Digest             [16]byte
	Total, Stored      uint32
	Counts             [FateCount]uint32 // their sum is Total
}

// Append appends the frame.
func (m *FleetAnswer) Append(b []byte) []byte {
	out := append(le.AppendUint64(Begin(b, TypeFleetAnswer), m.Token), byte(m.Result), Flag(m.Cancelled, 1)|Flag(m.Expired, 2)|Flag(m.Salvaged, 4)|Flag(m.Useful, 8))
	out = append(le.AppendUint64(le.AppendUint64(out, m.Clock), m.Expiry), m.Digest[:]...)
	out = le.AppendUint32(le.AppendUint32(out, m.Total), m.Stored)
	for _, count := range m.Counts {
		out = le.AppendUint32(out, count)
	}
	return End(append(le.AppendUint32(out, m.NextPage), m.Data...), len(b))
}

// Decode reads a body.
func (m *FleetAnswer) Decode(body []byte) error {
	c := NewCursor(body)
	*m = FleetAnswer{Token: c.U64(), Result: Result(c.U8())}
	flags := c.U8()
	m.Cancelled, m.Expired, m.Salvaged, m.Useful = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0
	m.Clock, m.Expiry, m.Digest, m.Total, m.Stored = c.U64(), c.U64(), c.ID(), c.U32(), c.U32()
	for i := range m.Counts {
		m.Counts[i] = c.U32()
	}
	m.NextPage = c.U32()
	m.Data = c.Bytes(c.Len())
	return c.Finish("fleet answer")
}

// AppendRecipient adds to a page of recipients.
func AppendRecipient(page []byte, fate Fate, name []byte) []byte {
	return AppendText(append(page, byte(fate)), name)
}

// Recipients yields a page of recipients. It stops at one that is cut short.
func (m *FleetAnswer) Recipients() iter.Seq2[[]byte, Fate] {
	return func(yield func([]byte, Fate) bool) {
		for c := NewCursor(m.Data); c.Len() > 0; {
			if fate, name := Fate(c.U8()), c.Text(); c.Short() || !yield(name, fate) {
				return
			}
		}
	}
}

// A HandOver lists records of fleet commands that an edge is about to give to gateways. The edge does so only
// once the log has permitted it, so the log always knows which gateways may have had a command.
//
//	| commit + 2^61 * listed + 2^63 * unsure 8 | reader 8 | and so on
type HandOver []byte

// MaxHandOvers bounds the records in one HandOver.
const MaxHandOvers = MaxPayload / handOverSize

const handOverSize = 16

// A Handing is one record of a HandOver.
type Handing struct {
	Commit Commit
	Reader uint64 // ReaderOf the gateway
	// Unsure says that the gateway's position may pass the record unread: it may be too large, or the edge takes it for expired.
	Unsure bool
	// Listed says that the record goes into an HTTPS response, which may be lost unnoticed. It needs format 6. See ListingNote.
	Listed bool
}

const listedBit, unsureBit = 61, 63

// Add appends a record.
func (h HandOver) Add(r Handing) HandOver {
	return le.AppendUint64(AppendU64(h, r.Commit|Commit(Flag(r.Listed, 1))<<listedBit|Commit(Flag(r.Unsure, 1))<<unsureBit), r.Reader)
}

// Len returns the number of records.
func (h HandOver) Len() int { return len(h) / handOverSize }

// At returns record i.
func (h HandOver) At(i int) Handing {
	first := le.Uint64(h[i*handOverSize:])
	return Handing{Commit(first &^ (1<<listedBit | 1<<unsureBit)), le.Uint64(h[i*handOverSize+8:]), first>>unsureBit != 0, first>>listedBit&1 != 0}
}

// skippedMark is in both commit numbers of a HandOver that SkipOver has made.
const skippedMark Commit = 1 << 62

// A SkippedRead is a gateway's read of a prefix that has passed over a range. Its position proves nothing of the commands in that.
type SkippedRead struct {
	Reader uint64
	CommitRange
	prefix uint64 // its prefixMark
}

// prefixMark is part of a prefix's hash, and then its length in one byte.
func prefixMark(prefix []byte) uint64 {
	return ReaderOf(KeyOf(string(prefix)))<<8 | uint64(len(prefix))
}

// Covers reports whether the read has passed over a record.
func (s SkippedRead) Covers(topic []byte, commit Commit) bool {
	length := int(uint8(s.prefix))
	return s.After < commit && commit <= s.Through && length <= len(topic) && prefixMark(topic[:length]) == s.prefix
}

// SkipOver returns a HandOver that asks for no permit, and reports a SkippedRead. It needs format 6.
func SkipOver(reader uint64, prefix []byte, r CommitRange) HandOver {
	return HandOver(nil).Add(Handing{Commit: r.After | skippedMark, Reader: reader}).Add(Handing{Commit: r.Through | skippedMark, Reader: prefixMark(prefix)})
}

// Skipped returns what h reports, if SkipOver has made it.
func (h HandOver) Skipped(format Format) (_ SkippedRead, ok bool) {
	if !format.Has(rule.FleetSkips) || h.Len() != 2 || h.At(0).Commit&skippedMark == 0 || h.At(0).Listed {
		return SkippedRead{}, false
	}
	return SkippedRead{h.At(0).Reader, CommitRange{h.At(0).Commit &^ skippedMark, h.At(1).Commit &^ skippedMark}, h.At(1).Reader}, true
}

// A Permit is the log's decision on one record of a HandOver. Unless it is PermitGranted, the gateway gets a notice.
type Permit uint8

// The decisions.
const (
	PermitGranted Permit = iota + 1
	PermitExpired
	PermitWithdrawn // the command is cancelled, or has ended and been forgotten, or is for another gateway
)

// IsPermittedCommand reports whether a record is a fleet command whose payload the log has released to a gateway, and which Age
// may yet withhold. The log takes a position that passes it for proof of delivery, unless it is told otherwise.
func (r *Record) IsPermittedCommand() bool { return r.Binding && !r.Expired && r.IsFleetCommand() }

// Unhanded lists ranges of commit numbers in which a client's program may not have been given the fleet commands.
// The client found them expired or passed over them, or an earlier process read them.
//
//	| count 1 | (after 8 | through 8)... |
type Unhanded []CommitRange

// A CommitRange is the numbers after one and through another.
type CommitRange struct{ After, Through Commit }

// MaxUnhanded bounds the ranges of an Unhanded, so that an advance fits a datagram.
const MaxUnhanded = 16

// Has reports whether a commit number is in one of the ranges.
func (u Unhanded) Has(commit Commit) bool {
	return slices.ContainsFunc(u, func(r CommitRange) bool { return r.After < commit && commit <= r.Through })
}

// With returns a list that also has the numbers after one and through another. A full one widens its last range.
func (u Unhanded) With(after, through Commit) Unhanded {
	if through <= after {
		return u
	}
	if last := MaxUnhanded - 1; len(u) > last {
		u, after, through = u[:last], min(after, u[last].After), max(through, u[last].Through)
	}
	return append(slices.Clip(u), CommitRange{after, through})
}

// Above returns what is left of the ranges above a commit number.
func (u Unhanded) Above(commit Commit) (rest Unhanded) {
	for _, r := range u {
		rest = rest.With(max(r.After, commit), r.Through)
	}
	return rest
}

func (u Unhanded) append(b []byte) []byte {
	b = append(b, byte(len(u)))
	for _, r := range u {
		b = AppendU64(AppendU64(b, r.After), r.Through)
	}
	return b
}

func (c *Cursor) unhanded() (u Unhanded) {
	for range c.U8() {
		u = append(u, CommitRange{c.Commit(), c.Commit()})
	}
	return u
}
