package replica

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

// A slack counts the bytes of released records in parcels that have not been replaced.
//
// Replacing a parcel frees no disk until the log is trimmed past it, and a reader that goes slowly through one
// would have its rest copied many times. So within a file system's reserve the keeper leaves
// the parcel as it is, and takes those bytes for room in which to keep other records.
type slack struct {
	bytes map[wire.Commit]int64 // by Parcel.At
	total int64
}

func (s *slack) note(p *logread.Parcel, released int) {
	if s.bytes == nil {
		s.bytes = map[wire.Commit]int64{}
	}
	s.total += int64(released) - s.bytes[p.At]
	s.bytes[p.At] = int64(released)
}

// recount forgets the parcels that have gone.
func (s *slack) recount(parcels []logread.Parcel) {
	if s.total == 0 {
		return
	}
	old := s.bytes
	*s = slack{}
	for i := range parcels {
		if released := old[parcels[i].At]; released > 0 {
			s.note(&parcels[i], int(released))
		}
	}
}
