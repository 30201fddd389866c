package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var (
	oldHome = netip.MustParseAddr("127.0.0.1")
	newHome = netip.MustParseAddr("127.0.0.2")

	errServerFailure = errors.New("server misbehaving")
)

// A fakeResolver gives every name the same answer, after a delay.
type fakeResolver struct {
	mu        sync.Mutex
	delay     time.Duration
	addresses []netip.Addr // if nil, it fails
	asked     int
}

func (r *fakeResolver) set(delay time.Duration, addresses ...netip.Addr) *fakeResolver {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.delay, r.addresses = delay, addresses
	return r
}

func (r *fakeResolver) resolve(ctx context.Context, _, _ string) ([]netip.Addr, error) {
	r.mu.Lock()
	r.asked++
	delay, addresses := r.delay, r.addresses
	r.mu.Unlock()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(delay):
	}
	if addresses == nil {
		return nil, errServerFailure
	}
	return addresses, nil
}

// inFakeTime runs a test with a resolver that answers oldHome at once.
func inFakeTime(t *testing.T, test func(t *testing.T, r *fakeResolver, names *Names)) {
	synctest.Test(t, func(t *testing.T) {
		r := new(fakeResolver).set(0, oldHome)
		test(t, r, NewNames(r.resolve))
		time.Sleep(lookupTimeout)
	})
}

func expect(t *testing.T, names *Names, within time.Duration, want ...netip.Addr) {
	t.Helper()
	began := time.Now()
	got, err := names.Lookup(t.Context(), "r0.test")
	if took := time.Since(began); err != nil || !slices.Equal(got, want) || took > within {
		t.Fatalf("got %v, %v after %v, want %v within %v", got, err, took, want, within)
	}
}

func TestALookupOutlivesTheDialsThatGaveUp(t *testing.T) {
	inFakeTime(t, func(t *testing.T, r *fakeResolver, names *Names) {
		r.set(5*time.Second, oldHome)
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			if _, err := names.Lookup(ctx, "r0.test"); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("got %v before the answer", err)
			}
			cancel()
		}
		expect(t, names, time.Second, oldHome)
	})
}

func TestTheLastAddressesServeThroughAnOutage(t *testing.T) {
	for name, delay := range map[string]time.Duration{"failing": 0, "silent": time.Hour} {
		t.Run(name, func(t *testing.T) {
			inFakeTime(t, func(t *testing.T, r *fakeResolver, names *Names) {
				expect(t, names, 0, oldHome)
				r.set(delay)
				began := time.Now()
				for time.Since(began) < time.Minute {
					time.Sleep(10 * time.Millisecond)
					expect(t, names, min(delay, grace), oldHome)
				}
				synctest.Wait()
				if most := 2 + int(time.Minute/Rest); r.asked < 2 || r.asked > most {
					t.Errorf("asked %d times, want 2 to %d", r.asked, most)
				}
			})
		})
	}
}

func TestAChangedAddressIsTakenUp(t *testing.T) {
	inFakeTime(t, func(t *testing.T, r *fakeResolver, names *Names) {
		expect(t, names, 0, oldHome)
		r.set(grace/2, newHome)
		time.Sleep(Rest)
		expect(t, names, grace, newHome)

		r.set(5*time.Second, oldHome)
		time.Sleep(Rest)
		expect(t, names, grace, newHome)
		time.Sleep(5 * time.Second)
		expect(t, names, 0, oldHome)
	})
}

func TestANameThatNeverHadAddressesGivesTheResolversError(t *testing.T) {
	inFakeTime(t, func(t *testing.T, r *fakeResolver, names *Names) {
		r.set(0)
		for range 100 {
			if _, err := names.Dial(t.Context(), "tcp", "r0.test:1"); !errors.Is(err, errServerFailure) {
				t.Fatal(err)
			}
		}
		if r.asked != 1 {
			t.Errorf("asked %d times", r.asked)
		}
		r.set(0, oldHome)
		time.Sleep(Rest)
		expect(t, names, 0, oldHome)
	})
}

func TestATimeLimitBeginsAfterTheFirstLookup(t *testing.T) {
	inFakeTime(t, func(t *testing.T, r *fakeResolver, names *Names) {
		defer func(real *Names) { System = real }(System)
		System = names
		r.set(5*time.Second, oldHome)
		ctx, cancel := WithTimeout(t.Context(), "r0.test:1", time.Second)
		defer cancel()
		if _, err := names.Lookup(ctx, "r0.test"); err != nil {
			t.Error(err)
		}
	})
}

func TestNamesAreBounded(t *testing.T) {
	inFakeTime(t, func(t *testing.T, r *fakeResolver, names *Names) {
		for i := range 2 * maxNames {
			names.Known(fmt.Sprint(i, ".test"), Rest)
			time.Sleep(time.Microsecond)
			expect(t, names, 0, oldHome)
		}
		if len(names.byHost) != maxNames || r.asked != 2*maxNames+1 {
			t.Errorf("%d names are kept, after %d look-ups", len(names.byHost), r.asked)
		}
	})
}

func TestAddressesOutliveTheProcess(t *testing.T) {
	for _, left := range []string{"", `{"r0.test": ["127.0.`, `{"r0.test": [""], "": ["::1"]}`, `[7]`, "null"} {
		inFakeTime(t, func(t *testing.T, r *fakeResolver, names *Names) {
			dir := t.TempDir()
			if err := os.WriteFile(filepath.Join(dir, File), []byte(left), 0o600); err != nil {
				t.Fatal(err)
			}
			names.KeepIn(dir)
			expect(t, names, 0, oldHome)
			synctest.Wait()

			names = NewNames(r.set(time.Hour).resolve)
			names.KeepIn(dir)
			expect(t, names, grace, oldHome)
		})
	}
}

func TestAFolderThatCannotBeWrittenIsTriedAgain(t *testing.T) {
	inFakeTime(t, func(t *testing.T, _ *fakeResolver, names *Names) {
		dir := filepath.Join(t.TempDir(), "missing")
		names.KeepIn(dir)
		expect(t, names, 0, oldHome)
		time.Sleep(Rest)
		if err := os.Mkdir(dir, 0o700); err != nil {
			t.Fatal(err)
		}
		expect(t, names, 0, oldHome)
		synctest.Wait()
		if text, err := os.ReadFile(filepath.Join(dir, File)); string(text) != `{"r0.test":["127.0.0.1"]}`+"\n" {
			t.Errorf("the file has %q, %v", text, err)
		}
	})
}

func TestADialTriesEachAddress(t *testing.T) {
	listener, err := net.Listen("tcp", netip.AddrPortFrom(newHome, 0).String())
	if err != nil {
		t.Skip("this machine has only one loopback address:", err)
	}
	defer listener.Close()
	names := NewNames(new(fakeResolver).set(0, netip.MustParseAddr("127.0.0.3"), newHome).resolve)
	conn, err := names.Dial(t.Context(), "tcp", fmt.Sprint("r0.test:", listener.Addr().(*net.TCPAddr).Port))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if conn.RemoteAddr().String() != listener.Addr().String() {
		t.Errorf("connected to %v", conn.RemoteAddr())
	}
}

func TestAHintServesUntilALookUpSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resolver := new(fakeResolver)
		names := NewNames(resolver.resolve)
		expect := func(want netip.Addr) {
			t.Helper()
			if got, err := names.Lookup(t.Context(), "r0"); !slices.Equal(got, []netip.Addr{want}) || !slices.Equal(names.Hint("r0"), got) {
				t.Errorf("got %v, want %v: %v", got, want, err)
			}
		}
		names.Suggest("r0", []netip.Addr{oldHome})
		expect(oldHome)
		resolver.set(0, newHome)
		time.Sleep(Rest)
		expect(newHome)
		names.Suggest("r0", []netip.Addr{oldHome})
		resolver.set(0)
		time.Sleep(Rest)
		expect(newHome)
	})
}
