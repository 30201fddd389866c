package backup

// SetPieceBytes has a writer make small objects.
func (w *Writer) SetPieceBytes(n int) { w.pace = newPace(n) }

// For FuzzParse.
var (
	ParseFacts = parseFacts
	FactsBytes = Facts.bytes
)
