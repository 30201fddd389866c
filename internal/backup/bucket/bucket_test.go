package bucket

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/lab/s3test"
)

func open(t *testing.T, url string) Store {
	t.Helper()
	s, err := Open(url)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func list(ctx context.Context, s Store, prefix, after string) (names []string, _ error) {
	for name, err := range s.List(ctx, prefix, after) {
		if err != nil {
			return names, err
		}
		names = append(names, name)
	}
	return names, nil
}

func checkStore(t *testing.T, s Store, objects int) {
	ctx := t.Context()
	if _, err := s.Get(ctx, "log/absent"); !errors.Is(err, ErrMissing) {
		t.Fatalf("an absent object gives %v", err)
	}
	if err := s.Attach(ctx); err != nil {
		t.Fatal(err)
	}
	checkSwap(t, s)
	var names []string
	var putting errgroup.Group
	putting.SetLimit(16)
	for i := range objects {
		name := fmt.Sprintf("log/%03d/%05d", i/10, i)
		names = append(names, name)
		putting.Go(func() error { return s.Put(ctx, name, []byte(name)) })
	}
	large := make([]byte, 20<<20)
	rand.Read(large)
	if err := errors.Join(putting.Wait(), s.Put(ctx, "logger", []byte("first")), s.Put(ctx, "logger", large), s.Delete(ctx, names[0]), s.Delete(ctx, names[0])); err != nil {
		t.Fatal(err)
	}
	if got, err := open(t, s.String()).Get(ctx, "logger"); err != nil || !bytes.Equal(got, large) {
		t.Errorf("a large object comes back as %d bytes, %v", len(got), err)
	}
	for _, r := range [][2]int{{0, 1}, {5, 3 << 20}, {len(large) - 7, 7}, {len(large) - 7, 100}, {len(large), 1}, {len(large) + 9, 9}} {
		if got, err := s.GetRange(ctx, "logger", r[0], r[1]); err != nil || !bytes.Equal(got, large[min(r[0], len(large)):min(r[0]+r[1], len(large))]) {
			t.Errorf("the range %v comes back as %d bytes, %v", r, len(got), err)
		}
	}
	if _, err := s.GetRange(ctx, names[0], 0, 1); !errors.Is(err, ErrMissing) {
		t.Errorf("a range of a deleted object gives %v", err)
	}
	for after, want := range map[string][]string{"": names[1:], names[14]: names[15:], "log/002/0": names[20:], names[objects-firstPage-1]: names[objects-firstPage:], "log/999/0": nil} {
		if got, err := list(ctx, s, "log/", after); err != nil || !slices.Equal(got, want) {
			t.Errorf("after %q come %d names, %v; want %d", after, len(got), err, len(want))
		}
	}
}

func TestAFolderIsAStore(t *testing.T) { checkStore(t, open(t, "file://"+t.TempDir()+"/new"), 30) }

func TestS3(t *testing.T) {
	server := s3test.New(t)
	for name, value := range s3test.Keys {
		t.Setenv(name, value)
	}
	s := open(t, server.URL("a b/c"))
	checkStore(t, s, 1100) // more than one page

	var left atomic.Int32
	for name, fault := range map[string]http.HandlerFunc{
		"an error":     s3test.Refusal(http.StatusServiceUnavailable, "SlowDown"),
		"a hang-up":    func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"a short body": s3test.ShortBody,
	} {
		server.Intercept(func(*http.Request) bool { return left.Add(-1) >= 0 }, fault)
		left.Store(2)
		err := s.Put(t.Context(), "x", []byte(name))
		left.Store(2)
		if got, err2 := s.Get(t.Context(), "x"); err != nil || string(got) != name {
			t.Errorf("after %s, twice: %q, %v, %v", name, got, err, err2)
		}
	}

	server.Intercept(func(r *http.Request) bool {
		return r.URL.Query().Has("continuation-token") || r.URL.Query().Has("start-after")
	}, s3test.Refusal(http.StatusForbidden, "AccessDenied"))
	if names, err := list(t.Context(), s, "log/", ""); err == nil {
		t.Errorf("a list whose second page fails ends as if it had only %d names", len(names))
	}
	server.Intercept(func(*http.Request) bool { return true }, s3test.Refusal(http.StatusNotFound, "NoSuchBucket"))
	if _, err := s.Get(t.Context(), "x"); err == nil || errors.Is(err, ErrMissing) {
		t.Errorf("a bucket that does not exist gives %v", err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := list(ended, s, "log/", ""); err == nil {
		t.Error("a list that is called off ends as if it were whole")
	}
}

func TestOpenTakesNoAddressOrKeyThatItIsNotGiven(t *testing.T) {
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		t.Setenv(name, "")
	}
	for url, want := range map[string]string{
		"s3://bucket/x":                             "address",
		"s3://bucket/x?endpoint=127.0.0.1":          "address",
		"s3://bucket/x?endpoint=http://127.0.0.1:1": "AWS_ACCESS_KEY_ID",
		"s3://bucket/x?endpiont=http://127.0.0.1:1": `"endpiont"`,
		"s3:/bucket":             "s3://BUCKET",
		"s3://id:hunter2@bucket": "password",
		"ftp://127.0.0.1/x":      "is not a folder",
		"file://relative/path":   "is not a folder",
	} {
		if _, err := Open(url); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gives %v, want %q", url, err, want)
		}
	}
}

func TestSealing(t *testing.T) {
	key, _ := age.GenerateX25519Identity()
	other, _ := age.GenerateX25519Identity()
	text, noise := bytes.Repeat([]byte("meter reading "), 20_000), make([]byte, 300_000)
	rand.Read(noise)
	for _, recipients := range [][]age.Recipient{nil, {key.Recipient()}} {
		for contents, most := range map[*[]byte]int{&text: len(text) / 10, &noise: len(noise) + 1000} {
			stored, err := Seal("name", *contents, recipients...)
			if got, err2 := Unseal("name", stored, other, key); err != nil || len(stored) > most || !bytes.Equal(got, *contents) {
				t.Fatalf("%d bytes are stored as %d, and come back as %d: %v, %v", len(*contents), len(stored), len(got), err, err2)
			}
			if _, err := Unseal("other name", stored, key); !errors.Is(err, ErrDamaged) {
				t.Errorf("under another name it gives %v", err)
			}
			if _, err := Unseal("name", stored, other); recipients != nil && (!errors.Is(err, ErrLocked) || bytes.Contains(stored, (*contents)[:12])) {
				t.Errorf("it is not secret: %v", err)
			}
			for _, at := range []int{0, 8, 13, len(stored) - 1} {
				stored[at]++
				if _, err := Unseal("name", stored, key); !errors.Is(err, ErrDamaged) {
					t.Errorf("damage at %d gives %v", at, err)
				}
				stored[at]--
			}
		}
	}
}

func FuzzUnseal(f *testing.F) {
	key, _ := age.GenerateX25519Identity()
	for _, recipients := range [][]age.Recipient{nil, {key.Recipient()}} {
		stored, _ := Seal("", make([]byte, 1000), recipients...)
		f.Add(stored[8:])
	}
	f.Fuzz(func(_ *testing.T, rest []byte) {
		stored := append(make([]byte, 8), rest...)
		binary.LittleEndian.PutUint64(stored, sum("", stored))
		_, _ = Unseal("", stored, key)
	})
}
