package bucket

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/lab/s3test"
)

func TestPatienceEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for failure, want := range map[error]time.Duration{ErrRefused: time.Minute, ErrChanged: 0} {
			began, calls := time.Now(), 0
			err := patiently(t.Context(), time.Minute, func() error { calls++; return failure })
			if took := time.Since(began); !errors.Is(err, failure) || took != want || calls > 40 {
				t.Errorf("%d calls took %v: %v", calls, took, err)
			}
		}
	})
}

func TestS3ServersThatRefuseOrDiffer(t *testing.T) {
	server, ctx := s3test.New(t), t.Context()
	for name, value := range s3test.Keys {
		t.Setenv(name, value)
	}
	s := Patient(open(t, server.URL("grid")), time.Minute)
	for i := range 2 * firstPage {
		if err := s.Put(ctx, fmt.Sprintf("log/%02d", i), nil); err != nil {
			t.Fatal(err)
		}
	}
	var old []byte
	for status, calls := range map[int]func() error{
		http.StatusConflict: func() error {
			err := s.Swap(ctx, "catalog", nil, []byte("1"))
			old = []byte("1")
			return err
		},
		http.StatusTooManyRequests: func() error { return s.Put(ctx, "x", nil) },
		http.StatusServiceUnavailable: func() error {
			names, err := list(ctx, s, "log/", "")
			if len(names) != 2*firstPage {
				return fmt.Errorf("%d names: %w", len(names), err)
			}
			return err
		},
	} {
		var seen atomic.Int32
		server.Intercept(func(r *http.Request) bool { // more often than the library tries
			return (r.Method == http.MethodPut && !strings.HasSuffix(r.URL.Path, probeName) || r.URL.Query().Has("start-after")) && seen.Add(1) <= tries
		}, s3test.Refusal(status, "Refused"))
		if err := calls(); err != nil || seen.Load() <= tries {
			t.Errorf("after %d refusals with %d: %v", seen.Load(), status, err)
		}
	}

	failed := s3test.Refusal(http.StatusPreconditionFailed, "PreconditionFailed")
	server.Intercept(func(r *http.Request) bool { return strings.HasPrefix(r.Header.Get("If-Match"), `"`) }, failed)
	if err := open(t, s.String()).Swap(ctx, "catalog", old, []byte("2")); err != nil {
		t.Errorf("a server that takes an ETag only without quotes gives %v", err)
	}
	server.Intercept(func(r *http.Request) bool { return r.Header.Get("If-Match") != "" }, failed)
	if err := open(t, s.String()).Swap(ctx, "catalog", []byte("2"), []byte("3")); !errors.Is(err, ErrUnconditional) {
		t.Errorf("a server that takes no ETag gives %v", err)
	}
}
