package wire

// A Message is a pointer to any of this package's frames in decoded form.
type Message interface {
	// Append appends the frame.
	Append(b []byte) []byte
}
