package outbox

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A shakyFile fails the reads of the pages from one up to another, until a time.
type shakyFile struct {
	image
	from, to   int64
	until      time.Time
	zeros      bool // they succeed, and give zeros
	failWrites bool
}

func (f *shakyFile) ReadAt(b []byte, at int64) (int, error) {
	n, err := f.image.ReadAt(b, at)
	from, to := max(f.from*rootSize-at, 0), min(f.to*rootSize-at, int64(n))
	if from >= to || !time.Now().Before(f.until) {
		return n, err
	}
	if clear(b[from:to]); f.zeros {
		return n, err
	}
	return int(from), syscall.EIO
}

func (f *shakyFile) Sync() error {
	if f.failWrites && time.Now().Before(f.until) && time.Until(f.until) < time.Minute {
		return syscall.EIO
	}
	return nil
}

// shakyLog returns an outbox whose writes fill some 30 pages.
func shakyLog(t *testing.T) (*shakyFile, *Log, content) {
	file, change := new(shakyFile), Change{}
	l, err := Format(file, 7)
	check(t, err)
	for tag := range uint64(1000) {
		change.Add = append(change.Add, numbered(tag+1, 80))
	}
	check(t, l.Commit(change, nil))
	return file, l, content{}.after(change)
}

func TestAReadErrorInAnOpenOutboxIsNotTakenForDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, l, want := shakyLog(t)
		file.from, file.to, file.until = 2, 1000, time.Now().Add(time.Hour)
		if _, err := l.Read(0); !errors.Is(err, syscall.EIO) {
			t.Errorf("the read gave %v", err)
		}
		if l.Commit(Change{Remove: 1}, nil) == nil {
			want = want.after(Change{Remove: 1})
		}
		time.Sleep(time.Hour)
		if got := contentOf(t, l); !got.equal(want) {
			t.Error("writes were lost")
		}
	})
}

func TestAReadErrorThatPassesLosesNothingAtTheStart(t *testing.T) {
	for name, c := range map[string]struct {
		shakyFile
		lasts time.Duration
	}{
		"one page, briefly":                {shakyFile{from: 5, to: 6}, 9 * time.Second},
		"all pages":                        {shakyFile{to: 1000}, time.Hour},
		"all but the cached roots":         {shakyFile{from: 2, to: 1000}, time.Hour},
		"one uncached page of a dead disk": {shakyFile{from: 5, to: 6, failWrites: true}, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				file, _, want := shakyLog(t)
				file.from, file.to, file.failWrites, file.until = c.from, c.to, c.failWrites, time.Now().Add(c.lasts)
				l, err := Load(file)
				if errors.Is(err, syscall.EIO) {
					time.Sleep(c.lasts)
					l, err = Load(file)
				}
				check(t, err)
				if got := contentOf(t, l); !got.equal(want) {
					t.Error("writes were lost")
				}
			})
		})
	}
}

func TestRemovingWritesBesideDamageThatPassesKeepsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, l, want := shakyLog(t)
		_, err := l.Read(10)
		check(t, err)
		file.from, file.to, file.zeros, file.until = 2, 1000, true, time.Now().Add(time.Second)
		check(t, l.Commit(Change{Remove: 5}, nil))
		time.Sleep(time.Second)
		if w, err := l.Read(11); err != nil || !sameWrite(w, want.writes[11]) {
			t.Errorf("the next write has tag %d, and the error is %v", w.Tag, err)
		}
		if got := contentOf(t, l); !got.equal(want.after(Change{Remove: 5})) {
			t.Error("writes were lost")
		}
	})
}

// A cachedFile is behind a page cache: a write to part of its unreadable page
// fails, since the page must be read first, and a write to all of it mends it.
type cachedFile struct{ *shakyFile }

func (f cachedFile) WriteAt(b []byte, at int64) (int, error) {
	from, to, end := f.from*pageSize, f.to*pageSize, at+int64(len(b))
	if at <= from && to <= end {
		f.until = time.Time{}
	} else if at < to && from < end && time.Now().Before(f.until) {
		return 0, syscall.EIO
	}
	return f.image.WriteAt(b, at)
}

func TestAnUnreadablePageBehindACacheTakesNewWrites(t *testing.T) {
	for _, free := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			file, l, _ := shakyLog(t)
			file.from = l.root.extents[0].end() / pageSize
			if free {
				check(t, l.Commit(Change{Remove: l.Len()}, nil))
				file.from = dataStart / pageSize
			}
			file.to, file.until = file.from+1, time.Now().Add(time.Hour)
			l, err := Load(cachedFile{file})
			check(t, err)
			change := Change{Add: []Write{numbered(1001, 3000)}}
			want := contentOf(t, l).after(change)
			check(t, l.Commit(change, nil))
			l, err = Load(cachedFile{file})
			check(t, err)
			if got := contentOf(t, l); !got.equal(want) {
				t.Errorf("with the page free: %t, the outbox holds %v, not %v", free, got, want)
			}
		})
	}
}

func TestAFailedWriteErasesNoPageThatMayBeReadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, l, want := shakyLog(t)
		l.file, file.from = cachedFile{file}, l.root.extents[0].end()/pageSize
		file.to, file.until = file.from+1, time.Now().Add(time.Second)
		change := Change{Add: []Write{numbered(1001, 3000)}}
		check(t, l.Commit(change, func(error) bool { time.Sleep(time.Second); return true }))
		if got := contentOf(t, l); !got.equal(want.after(change)) {
			t.Error("writes were lost")
		}
	})
}

func TestManyPagesThatStayUnreadableDoNotStrandTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, _, want := shakyLog(t)
		file.from, file.to, file.until = 5, 25, time.Now().Add(time.Hour)
		l, err := Load(file)
		check(t, err)
		var kept int
		for n := range want.writes {
			if w, err := l.Read(uint64(n)); err == nil && sameWrite(w, want.writes[n]) {
				kept++
			} else if !errors.Is(err, ErrDamaged) || n < 50 || n >= 950 {
				t.Fatalf("write %d has tag %d, and the error is %v", n, w.Tag, err)
			}
		}
		if kept == len(want.writes) {
			t.Error("no write was reported as lost")
		}
	})
}

// A deafFile is on a disk that takes writes and fails reads. Its roots and first writes are in a cache.
type deafFile struct{ *shakyFile }

func (f deafFile) uncache(int64, int64) { f.from = 0 }

func TestPagesInACacheAreNoSignThatTheDiskCanBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, _, _ := shakyLog(t)
		file.from, file.to, file.until = 5, 1000, time.Now().Add(time.Hour)
		if _, err := Load(deafFile{file}); !errors.Is(err, syscall.EIO) {
			t.Errorf("opening gave %v", err)
		}
	})
}
