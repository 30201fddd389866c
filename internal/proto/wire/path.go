package wire

import "fmt"

// The frames by which an edge and a replica judge the path between them.
const (
	// TypeUnfit has no body. An edge sends it before each ping, while the path has failed its tests.
	TypeUnfit Type = 94
	// TypePathTest goes from an edge to a replica that knows format 7.
	TypePathTest Type = 101
	// TypePathReport goes to an edge that has sent a PathTest on that link.
	TypePathReport Type = 102
)

// PathPadding makes a frame fill a packet of any usual network, jumbo frames included.
const PathPadding = 9000

// A PathTest travels behind the batches on its link, and is answered at once.
// So its round trip is the delay of the path, without that of the cluster.
//
//	| flags 1 | rate 4 | padding |
type PathTest struct {
	// Sound says that the edge's path to the primary is prompt, and Rate how many bytes of batches it completes in a second.
	Sound  bool
	Rate   uint32
	Lossy  bool // this path loses packets, and most of the edge's others do not
	Padded bool // the answer is too
}

// Append appends the frame.
func (m *PathTest) Append(b []byte) []byte {
	return appendPathFrame(b, TypePathTest, Flag(m.Sound, 1)|Flag(m.Lossy, 2), m.Rate, m.Padded)
}

// Decode reads a body.
func (m *PathTest) Decode(body []byte) (err error) {
	var flags byte
	flags, m.Rate, m.Padded, err = decodePathFrame(body)
	m.Sound, m.Lossy = flags&1 != 0, flags&2 != 0
	return err
}

// A PathReport passes on what the other edges have said in their PathTests. It has the same layout.
type PathReport struct {
	Answers bool // the link's last PathTest; otherwise it comes unasked
	// Sound says that some other edge is sound, and Rate is the highest of those that are.
	Sound  bool
	Rate   uint32
	Padded bool
}

// Append appends the frame.
func (m *PathReport) Append(b []byte) []byte {
	return appendPathFrame(b, TypePathReport, Flag(m.Sound, 1)|Flag(m.Answers, 2), m.Rate, m.Padded)
}

// Decode reads a body.
func (m *PathReport) Decode(body []byte) (err error) {
	var flags byte
	flags, m.Rate, m.Padded, err = decodePathFrame(body)
	m.Sound, m.Answers = flags&1 != 0, flags&2 != 0
	return err
}

func appendPathFrame(b []byte, t Type, flags byte, rate uint32, padded bool) []byte {
	out := le.AppendUint32(append(Begin(b, t), flags), rate)
	if padded {
		out = append(out, make([]byte, PathPadding)...)
	}
	return End(out, len(b))
}

func decodePathFrame(body []byte) (flags byte, rate uint32, padded bool, err error) {
	const head = 5
	if len(body) != head && len(body) != head+PathPadding {
		return 0, 0, false, fmt.Errorf("%w: a test or report of a path cannot have %d bytes", ErrMalformed, len(body))
	}
	return body[0], le.Uint32(body[1:]), len(body) > head, nil
}
