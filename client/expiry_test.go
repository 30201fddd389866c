package client

import (
	"errors"
	"path/filepath"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

var someHeaders = []Header{{"unit", []byte("kWh")}, {"", []byte{0, 0xff}}, {"unit", []byte{}}}

func expiringIn(payload string, d time.Duration) Write {
	return Write{Topic: "commands/7", Payload: []byte(payload), Expires: time.Now().Add(d), Headers: someHeaders}
}

// wantLives checks the records' headers, and that each expires no later than its writer meant and hardly earlier.
func (f *fake) wantLives(writes ...Write) {
	f.t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	records := f.cluster.Records()
	if len(records) != len(writes) {
		f.t.Fatalf("the cluster has %d records, want %d", len(records), len(writes))
	}
	for i, r := range records {
		meant := 1000*time.Hour + writes[i].Expires.Sub(f.born)
		if early := meant - wire.Milliseconds(r.Expiry); early < 0 || early > 2*time.Second || !reflect.DeepEqual(decodeHeaders(r.Headers), someHeaders) {
			f.t.Errorf("record %q expires %v before it should, and has the headers %q", r.Payload, early, r.Headers)
		}
	}
}

func TestAWriteThatIsHeldUpGetsNoLongerLife(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		c := f.client(Config{})
		f.with(func() { f.cluster.Full = true })
		time.AfterFunc(time.Minute, func() { f.with(func() { f.cluster.Full = false }) })
		writes := []Write{expiringIn("runs though it has expired", 10*time.Second), expiringIn("long", time.Hour)}
		for _, w := range writes {
			check(t, c.PublishAsync(t.Context(), w, nil))
		}
		check(t, c.Close(t.Context()))
		f.wantLives(writes...)
	})
}

func TestHeadersAndExpiriesOutlastARestart(t *testing.T) {
	for _, inFile := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFake(t, nil)
			var box Outbox = new(MemoryOutbox)
			if inFile {
				file, err := OpenOutbox(filepath.Join(t.TempDir(), "outbox"))
				check(t, err)
				t.Cleanup(func() { _ = file.Close() })
				box = file
			}
			var writes, recovered []Write
			config := Config{Outbox: box, Recovered: func(w Write, _ Result, err error) {
				check(t, err)
				recovered = append(recovered, w)
			}}
			f.with(func() { f.cluster.Full = true })
			c := f.client(config)
			for i := range 5 * wire.MaxWindow { // some are in flight, and some only in the file
				writes = append(writes, expiringIn("w", time.Duration(i+1)*time.Second))
				check(t, c.PublishAsync(t.Context(), writes[i], nil))
			}
			time.Sleep(time.Second)
			c.Kill()
			time.Sleep(30 * time.Second)
			f.with(func() { f.cluster.Full = false })
			check(t, f.client(config).Close(t.Context()))
			f.wantLives(writes...)
			if last := recovered[len(writes)-1]; !reflect.DeepEqual(last.Headers, someHeaders) || string(last.Payload) != "w" || last.Expires.IsZero() {
				t.Errorf("the last write was recovered as %+v", last)
			}
		})
	}
}

// Version 0.4.0 reads the first eight bytes as the deadline, and would otherwise send the headers as part of the payload.
func TestAnEarlierClientTakesAStoredWriteWithHeadersForLate(t *testing.T) {
	stored := toStored(Write{Topic: "t", Headers: someHeaders})
	if seen := decodeExtra(stored.Extra[:8]).deadline; seen.IsZero() || seen.Unix() != 0 {
		t.Errorf("it sees the deadline %v", seen)
	}
}

func TestAClusterInFormat4RefusesHeadersAndTakesOtherWrites(t *testing.T) {
	var left Snapshot // by a power cut during the report
	synctest.Test(t, func(t *testing.T) {
		f, box := newFake(t, nil), new(MemoryOutbox)
		f.cluster.Format4 = true
		c := f.client(Config{Outbox: box})
		var refusals []error
		for _, w := range []Write{{Topic: "t", Headers: someHeaders}, expiringIn("expiring", time.Hour)} {
			check(t, c.PublishAsync(t.Context(), w, func(_ Result, err error) {
				left, _ = box.Load()
				refusals = append(refusals, err)
			}))
		}
		_, err := c.Publish(t.Context(), "t", []byte("plain"))
		check(t, err)
		wantError(t, refusals[0], DidNotRun, ErrOldCluster)
		wantError(t, refusals[1], DidNotRun, ErrOldCluster)

		f.with(func() { f.cluster.Format4 = false })
		_, err = c.PublishWrite(t.Context(), expiringIn("after the switch", time.Hour))
		check(t, err)
		f.wantStored("plain", "after the switch")
	})
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		check(t, f.client(Config{Outbox: &MemoryOutbox{content: left}}).Close(t.Context()))
		f.wantStored("plain") // and neither of those that were reported as refused
	})
}

func TestHeadersOverTheLimitAreInvalid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFake(t, nil).client(Config{})
		for _, w := range []Write{
			{Headers: []Header{{"n", make([]byte, MaxHeaders-4)}}},
			{Headers: []Header{{"\xff", nil}}},
			{Headers: someHeaders, Payload: make([]byte, MaxPayload)},
		} {
			w.Topic = "t"
			if _, err := c.PublishWrite(t.Context(), w); !errors.Is(err, ErrInvalid) {
				t.Errorf("got %v", err)
			}
		}
		_, err := c.PublishWrite(t.Context(), Write{Topic: "t", Headers: []Header{{"n", make([]byte, MaxHeaders-5)}}, Payload: make([]byte, MaxPayload-MaxHeaders)})
		check(t, err)
	})
}
