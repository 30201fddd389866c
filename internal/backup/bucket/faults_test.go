package bucket

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/lab/s3test"
)

func checkSwap(t *testing.T, s Store) {
	var old []byte
	for round := range 20 {
		var swapping sync.WaitGroup
		var won atomic.Int32
		for racer := range min(1+round, 4) {
			swapping.Go(func() {
				if s.Swap(t.Context(), "catalog", old, fmt.Append(nil, round, racer)) == nil {
					won.Add(1)
				}
			})
		}
		swapping.Wait()
		now, err := s.Get(t.Context(), "catalog")
		if err != nil || won.Load() > 1 || bytes.Equal(now, old) != (won.Load() == 0) {
			t.Fatalf("%d swaps of %q succeeded, and left %q, %v", won.Load(), old, now, err)
		}
		old = now
	}
	for _, stale := range [][]byte{nil, []byte("0 0")} {
		if err := s.Swap(t.Context(), "catalog", stale, []byte("late")); !errors.Is(err, ErrChanged) {
			t.Errorf("a swap of %q gives %v", stale, err)
		}
	}
}

func TestAFolderThatIsUnmountedTakesNothing(t *testing.T) {
	ctx, root := t.Context(), filepath.Join(t.TempDir(), "grid")
	s := open(t, root)
	if err := errors.Join(s.Attach(ctx), s.Swap(ctx, "catalog", nil, []byte("1")), os.Rename(root, root+".away")); err != nil {
		t.Fatal(err)
	}
	for _, left := range []string{"nothing", "an empty mount point"} {
		_, listing := list(ctx, s, "log/", "")
		if listing == nil || s.Put(ctx, "log/1", nil) == nil || s.Swap(ctx, "spare", nil, nil) == nil {
			t.Errorf("a call succeeds with %s in the folder's place", left)
		}
		_ = os.Mkdir(root, 0o700)
	}
	if err := errors.Join(os.Remove(root), os.Rename(root+".away", root), s.Put(ctx, "log/1", nil)); err != nil {
		t.Error(err)
	}
}

func TestAFileCallThatHangsIsAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := make(chan struct{})
		defer close(back)
		hang := func(func()) error { <-back; return nil }
		soon, cancel := context.WithTimeout(t.Context(), 1)
		defer cancel()
		if ended, stalled := runDetached(soon, hang), runDetached(t.Context(), hang); !errors.Is(ended, context.DeadlineExceeded) || !errors.Is(stalled, errStalled) {
			t.Error(ended, stalled)
		}
	})
}

func TestS3BehindAFaultyProxy(t *testing.T) {
	server, ctx, object := s3test.New(t), t.Context(), make([]byte, 1<<20)
	for name, value := range s3test.Keys {
		t.Setenv(name, value)
	}
	rand.Read(object)
	s, always := open(t, server.URL("grid")), func(*http.Request) bool { return true }
	if err := errors.Join(s.Put(ctx, "log/1", object), s.Swap(ctx, "catalog", nil, []byte("1"))); err != nil {
		t.Fatal(err)
	}
	once := func(method string) func(*http.Request) bool {
		var done atomic.Bool
		return func(r *http.Request) bool { return r.Method == method && !done.Swap(true) }
	}
	// relay passes on so many bytes of the server's answer, in chunks.
	relay := func(most int) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			answer := httptest.NewRecorder()
			server.ServeHTTP(answer, r)
			maps.Copy(w.Header(), answer.Header())
			w.Header().Del("Content-Length")
			w.WriteHeader(answer.Code)
			_, _ = w.Write(answer.Body.Next(most))
			if _ = http.NewResponseController(w).Flush(); answer.Body.Len() > 0 {
				panic(http.ErrAbortHandler)
			}
		}
	}

	held := make(chan *http.Request, 1)
	server.Intercept(once(http.MethodPut), func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		late := r.Clone(ctx)
		late.Body = io.NopCloser(bytes.NewReader(body))
		held <- late
		panic(http.ErrAbortHandler)
	})
	err := s.Swap(ctx, "catalog", []byte("1"), []byte("2"))
	server.Intercept(once(http.MethodPut), func(_ http.ResponseWriter, r *http.Request) {
		server.ServeHTTP(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	})
	err = errors.Join(err, s.Swap(ctx, "catalog", []byte("2"), []byte("3")))
	server.ServeHTTP(httptest.NewRecorder(), <-held)
	if got, _ := s.Get(ctx, "catalog"); err != nil || string(got) != "3" {
		t.Errorf("after a late request and a lost answer the object is %q: %v", got, err)
	}

	for _, most := range []int{len(object), len(object) / 10} {
		server.Intercept(always, relay(most))
		if got, err := s.Get(ctx, "log/1"); err != nil || !bytes.Equal(got, object) {
			t.Errorf("answers of %d bytes without a length give %d bytes, %v", most, len(got), err)
		}
	}
	server.Intercept(once(http.MethodGet), relay(100))
	if names, err := list(ctx, s, "log/", ""); err != nil || len(names) != 1 {
		t.Errorf("a listing that is cut once gives %q, %v", names, err)
	}
	server.Intercept(always, http.NotFound)
	if _, err := s.Get(ctx, "log/1"); err == nil || errors.Is(err, ErrMissing) {
		t.Errorf("the proxy's own 404 gives %v", err)
	}
	server.Intercept(func(r *http.Request) bool { return r.Method == http.MethodPut }, func(http.ResponseWriter, *http.Request) {})
	if err := open(t, s.String()).Swap(ctx, "catalog", []byte("3"), []byte("4")); !errors.Is(err, ErrUnconditional) {
		t.Errorf("a server that takes every PUT gives %v", err)
	}
}

// standIn opens a store whose server answers every request alike.
func standIn(t *testing.T, answer http.HandlerFunc) Store {
	server := httptest.NewServer(answer)
	t.Cleanup(server.Close)
	for name, value := range s3test.Keys {
		t.Setenv(name, value)
	}
	return open(t, "s3://backups/grid?endpoint="+server.URL)
}

func TestAWebPageIsNoAnswerOfTheStore(t *testing.T) {
	var calls sync.WaitGroup
	for kind, page := range map[string]string{
		"text/html; charset=utf-8": "<html><body><h1>Back soon</h1></body></html>",
		"application/xml":          "<ListAllMyBucketsResult></ListAllMyBucketsResult>",
	} {
		s := standIn(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", kind)
			w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
			_, _ = io.WriteString(w, page)
		})
		tries := map[string]func() error{"a listing": func() error { _, err := list(t.Context(), s, "holds/", ""); return err }}
		if kind != "application/xml" {
			tries["a GET"] = func() error { _, err := s.Get(t.Context(), "log/1"); return err }
			tries["a PUT"] = func() error { return s.Put(t.Context(), "log/1", []byte("1")) }
		}
		for call, try := range tries {
			calls.Go(func() {
				if err := try(); !errors.Is(err, errNotTheStore) {
					t.Errorf("%s that is answered with %s gives %v", call, kind, err)
				}
			})
		}
	}
	calls.Wait()
}

func TestDeletingAMissingObjectSucceedsWhereTheServerRefusesThat(t *testing.T) {
	for code, succeeds := range map[string]bool{"NoSuchKey": true, "NoSuchBucket": false} {
		if err := standIn(t, s3test.Refusal(http.StatusNotFound, code)).Delete(t.Context(), "catalog.spare"); (err == nil) != succeeds {
			t.Errorf("the answer %s gives %v", code, err)
		}
	}
}

func TestADeniedOrColdObjectIsWithheldAndNotMissing(t *testing.T) {
	for code, want := range map[string]error{"AccessDenied": ErrDenied, "InvalidObjectState": ErrCold, "InvalidAccessKeyId": nil} {
		_, err := standIn(t, s3test.Refusal(http.StatusForbidden, code)).GetRange(t.Context(), "log/1", 0, 1)
		if err == nil || errors.Is(err, ErrMissing) || errors.Is(err, blocks.ErrWithheld) != (want != nil) || want != nil && !errors.Is(err, want) {
			t.Errorf("the answer %s gives %v", code, err)
		}
	}
}

// The next connection looks the store's name up again.
func TestAConnectionOnWhichTheServerFailsIsGivenUp(t *testing.T) {
	var first atomic.Pointer[string]
	s := standIn(t, func(w http.ResponseWriter, r *http.Request) {
		if first.CompareAndSwap(nil, &r.RemoteAddr); *first.Load() == r.RemoteAddr {
			s3test.Refusal(http.StatusServiceUnavailable, "ServiceUnavailable")(w, r)
		} else {
			w.WriteHeader(http.StatusNoContent)
		}
	})
	if err := Patient(s, time.Minute).Delete(t.Context(), "log/1"); err != nil {
		t.Error(err)
	}
}

func TestAFoldersNewObjectsBelongToTheStoresUsers(t *testing.T) {
	const service = 65534
	for mode, want := range map[fs.FileMode][2]fs.FileMode{0o755: {0o700, 0o600}, 0o750 | fs.ModeSetgid: {0o750, 0o640}} {
		root, owner := t.TempDir(), os.Geteuid()
		if owner == 0 && os.Chown(root, service, service) == nil {
			owner = service
		}
		if err := errors.Join(os.Chmod(root, mode), open(t, root).Put(t.Context(), "holds/other", nil)); err != nil {
			t.Fatal(err)
		}
		for i, name := range []string{"holds", "holds/other"} {
			info, err := os.Stat(filepath.Join(root, name))
			if err != nil {
				t.Fatal(err)
			} else if uid := int(info.Sys().(*syscall.Stat_t).Uid); info.Mode().Perm() != want[i] || uid != owner {
				t.Errorf("in a folder of user %d with the mode %v, %s is user %d's, with %v", owner, mode, name, uid, info.Mode())
			}
		}
	}
}

func TestAFileThatIsBeingWrittenStaysWhateverThisMachinesClockSays(t *testing.T) {
	root := t.TempDir()
	s, other, dead := open(t, root), filepath.Join(root, partialFolder, "other@1"), filepath.Join(root, partialFolder, "dead@1")
	old := time.Now().Add(-2 * abandonedAfter)
	if err := errors.Join(s.Put(t.Context(), "a", nil), os.WriteFile(other, nil, 0o600), os.WriteFile(dead, nil, 0o600), os.Chtimes(dead, old, old)); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(old.Add(4 * abandonedAfter))) // so the process's clock is two hours ahead of the file system's
		if err := s.Put(t.Context(), "b", nil); err != nil {
			t.Error(err)
		}
	})
	if left, _ := filepath.Glob(filepath.Join(root, partialFolder, "*")); !slices.Equal(left, []string{other}) {
		t.Errorf("it leaves %q", left)
	}
}
