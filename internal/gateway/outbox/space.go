package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"
)

const (
	// leastSize is what an empty outbox keeps of the disk, so that small writes
	// go on flowing when others have taken the rest.
	leastSize = dataStart + 24<<10
	// maxSize is what an extent can address.
	maxSize = math.MaxUint32 &^ (rootSize - 1)
)

// An extent is a stretch of the file.
type extent struct{ at, size int64 }

func (e extent) end() int64 { return e.at + e.size }

func total(extents []extent) (size int64) {
	for _, e := range extents {
		size += e.size
	}
	return size
}

// lastBytes returns the stretches that hold the last n bytes of extents.
func lastBytes(extents []extent, n int64) []extent {
	drop := total(extents) - n
	for len(extents) > 0 && drop >= extents[0].size {
		drop, extents = drop-extents[0].size, extents[1:]
	}
	extents = slices.Clone(extents)
	if len(extents) > 0 {
		extents[0] = extent{extents[0].at + drop, extents[0].size - drop}
	}
	return extents
}

// place extends extents by n free bytes of a file, and returns how many of them
// it found no room for. If the file grows by that many, they all fit.
func place(extents []extent, n int, fileSize int64) (extended []extent, short int64) {
	extended, short = slices.Clone(extents), int64(n)
	for short > 0 {
		gap, adjoins := nextGap(extended, fileSize)
		gap.size = min(gap.size, short)
		if gap.size <= 0 {
			break
		}
		short -= gap.size
		if adjoins {
			extended[len(extended)-1].size += gap.size
		} else {
			extended = append(extended, gap)
		}
	}
	return extended, short
}

// nextGap returns the free stretch that adjoins the last extent, or else the
// largest. The last extent that a root can list must be the one nearest the end
// of the file, since that one can always grow.
func nextGap(extents []extent, fileSize int64) (gap extent, adjoins bool) {
	used := append(slices.Clone(extents), extent{at: math.MaxInt64})
	slices.SortFunc(used, func(a, b extent) int { return cmp.Compare(a.at, b.at) })
	from := int64(dataStart)
	for i, next := range used {
		free := extent{from, min(next.at, fileSize) - from}
		if i > 0 && free.size > 0 && from == extents[len(extents)-1].end() {
			return free, true
		}
		if free.size > gap.size && (len(extents) < maxExtents-1 || len(extents) < maxExtents && i == len(extents)) {
			gap = free
		}
		from = next.end()
	}
	return gap, false
}

// Reserve makes room for as many of the writes as it can, oldest first, so that
// a commit of those needs no more of the disk. If not all fit, it also says why.
func (l *Log) Reserve(writes []Write) (fit int, err error) {
	lack := func(writes []Write) int64 {
		size := len(l.root.tail) + storedSize(writes)
		if size <= maxTail {
			return 0
		}
		_, short := place(l.root.extents, size, l.size)
		return short
	}
	for short := lack(writes); short > 0 && err == nil; short = lack(writes) {
		err = l.grow((l.size + short + rootSize - 1) &^ (rootSize - 1))
	}
	if err == nil {
		return len(writes), nil
	}
	for step := len(writes); step > 0; {
		if fit+step <= len(writes) && lack(writes[:fit+step]) == 0 {
			fit += step
		} else {
			step /= 2
		}
	}
	if fit == len(writes) {
		return fit, nil
	}
	return fit, err
}

// grow lengthens the file to size, or as far as it can. It writes zeros, since
// a hole would take no room, and a page at a time, since the kernel may cache a
// larger write as one unit and write all of it back whenever a part changes.
func (l *Log) grow(size int64) error {
	if size > maxSize {
		return fmt.Errorf("an outbox holds at most 4 GiB: %w", syscall.EFBIG)
	}
	zeros := make([]byte, rootSize)
	for l.size < size {
		n, err := l.file.WriteAt(zeros[:min(size-l.size, int64(len(zeros)))], l.size)
		if err != nil {
			reached, sizeErr := l.file.Size()
			l.size = max(l.size, reached)
			return errors.Join(err, sizeErr)
		}
		l.size += int64(n)
	}
	return nil
}
