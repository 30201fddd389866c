//go:build !linux

package stdio

import "io"

// Unread returns 0, since only Linux tells the writer of a pipe how much it holds.
func Unread(io.Writer) int64 { return 0 }
