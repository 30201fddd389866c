//go:build !linux

package past

// birthTime knows none, since a copy may keep its original's here.
func birthTime(string) (born int64, known bool) { return 0, false }
