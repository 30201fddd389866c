package outbox

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"
)

// A failed read may pass, and says nothing about the stored bytes. So it is an error, never
// damage, but for pages that keep failing during Load while the disk works otherwise.
const (
	pageSize = rootSize
	// A page is bad once it has failed every badPagePause for badPageTime.
	badPageTime  = 10 * time.Second
	badPagePause = time.Second / 2
	// If no page of writes can be read and there are more than so many, that looks like a fault
	// of the whole disk. It is left to be repaired, since giving up would save no write.
	fewPages = 16
)

func unreadable(page int64) error {
	return fmt.Errorf("the page at byte %d cannot be read: %w", page*pageSize, syscall.EIO)
}

// findBadPages sets badPages. Both roots must be up to date.
func (l *Log) findBadPages() error {
	suspects, all, err := l.unreadablePages()
	if err != nil {
		return err
	}
	if len(suspects) == all && all > fewPages {
		return fmt.Errorf("%w, nor can any other that holds writes; try again when the disk works, or move the file away to give them all up", unreadable(suspects[0]))
	}
	page := make([]byte, pageSize)
	for waited := time.Duration(0); len(suspects) > 0 && waited < badPageTime; waited += badPagePause {
		time.Sleep(badPagePause)
		if err := l.tryDisk(page); err != nil {
			return err
		}
		suspects = slices.DeleteFunc(suspects, func(n int64) bool { return !errors.Is(l.readOnce(page, n*pageSize), syscall.EIO) })
	}
	l.badPages = make(map[int64]bool)
	for _, n := range suspects {
		l.badPages[n] = true
	}
	return nil
}

// tryDisk fails unless the disk itself, and not just a cache, takes a root and gives it back.
func (l *Log) tryDisk(page []byte) error {
	if err := l.writeRoot(l.older, l.root.encode()); err != nil {
		return err
	}
	at := int64(l.older) * rootSize
	if file, ok := l.file.(interface{ uncache(at, size int64) }); ok {
		file.uncache(at, rootSize)
	}
	return l.readOnce(page, at)
}

// unreadablePages tries every page of the data area that holds writes, and also returns how many it tried.
func (l *Log) unreadablePages() (pages []int64, all int, err error) {
	buffer, tried := make([]byte, searchStep), map[int64]bool{}
	for _, e := range l.root.extents {
		for at, end := e.at, e.at+e.size; at < end; at += searchStep {
			unread, err := l.readPages(buffer[:min(searchStep, end-at)], at)
			if err != nil {
				return nil, 0, err
			}
			pages = append(pages, unread...)
		}
		for at := e.at - e.at%pageSize; at < e.end(); at += pageSize {
			tried[at/pageSize] = true
		}
	}
	slices.Sort(pages)
	return slices.Compact(pages), len(tried), nil
}

// mendPages fills with zeros the unreadable pages in which places begin or end, since the kernel
// must read a page to write part of it. It spares one that holds writes, unless that page is bad.
func (l *Log) mendPages(places []extent) error {
	for _, p := range places {
		for _, page := range []int64{p.at / pageSize, (p.end() - 1) / pageSize} {
			at := page * pageSize
			b := make([]byte, min(pageSize, l.size-at))
			used := slices.ContainsFunc(l.root.extents, func(e extent) bool { return e.at < at+pageSize && at < e.end() })
			if used && !l.badPages[page] || !errors.Is(l.readOnce(b, at), syscall.EIO) {
				continue
			}
			clear(b)
			if _, err := l.file.WriteAt(b, at); err != nil {
				return err
			}
		}
	}
	return nil
}

// readFile reads zeros for what the file has lost: by being cut short, or in a bad page.
func (l *Log) readFile(b []byte, at int64) error {
	unread, err := l.readPages(b, at)
	for _, page := range unread {
		if !l.badPages[page] {
			return unreadable(page)
		}
	}
	return err
}

// readPages reads zeros for the pages that fail with EIO, and returns their numbers.
func (l *Log) readPages(b []byte, at int64) (unread []int64, err error) {
	if err := l.readOnce(b, at); !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	for len(b) > 0 {
		part := b[:min(int64(len(b)), pageSize-at%pageSize)]
		if err := l.readOnce(part, at); errors.Is(err, syscall.EIO) {
			clear(part)
			unread = append(unread, at/pageSize)
		} else if err != nil {
			return nil, err
		}
		b, at = b[len(part):], at+int64(len(part))
	}
	return unread, nil
}

func (l *Log) readOnce(b []byte, at int64) error {
	n, err := l.file.ReadAt(b, at)
	clear(b[n:])
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
