package past

import (
	"time"

	"golang.org/x/sys/unix"
)

// birthTime returns when a file was made, in Unix nanoseconds, if its file system records that. No call can set it.
func birthTime(name string) (born int64, known bool) {
	var s unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, name, 0, unix.STATX_BTIME, &s)
	born = time.Unix(s.Btime.Sec, int64(s.Btime.Nsec)).UnixNano()
	return born, err == nil && s.Mask&unix.STATX_BTIME != 0 && born != 0
}
