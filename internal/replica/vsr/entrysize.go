package vsr

// An entrySize estimates how many bytes recent entries have, so that a fetch asks for about as many as it has room for.
type entrySize struct{ bytes int64 }

// streamed learns from an entry that the primary has sent by itself.
func (s *entrySize) streamed(e *Entry) { s.bytes += (int64(e.Size()) - s.bytes) / 16 }

// fetched learns from entries that came together.
func (s *entrySize) fetched(entries []Entry) {
	if len(entries) == 0 {
		return
	}
	var sum int64
	for i := range entries {
		sum += int64(entries[i].Size())
	}
	s.bytes = (s.bytes + sum/int64(len(entries))) / 2
}
