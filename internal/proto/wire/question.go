package wire

// An edge sends a TypeQuestion frame on a link of its own, from format 5 on. The replica's answer
// is the bodies of TypeAnswerPart frames, up to an empty one. Package question has the contents.
const (
	TypeQuestion   Type = 140
	TypeAnswerPart Type = 141
)
