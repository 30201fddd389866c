package upload

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const size = 256 << 10

// A crowd is uploads, each of its own credential.
type crowd struct {
	t         *testing.T
	room      Room
	begun     int
	pushedOut map[int]bool
}

func (c *crowd) begin(count int, priority bool) (uploads []*Upload) {
	for range count {
		n := c.begun
		c.begun++
		u, refusal := c.room.Begin(fmt.Sprint("g", n), priority, size, func(*wire.Error) { c.pushedOut[n] = true })
		if refusal != nil {
			c.t.Fatal(refusal)
		}
		uploads = append(uploads, u)
	}
	return uploads
}

func TestSlowUploadsFinishWhateverFollowsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := crowd{t: t, pushedOut: make(map[int]bool)}
		slow := c.begin(keptBytes/size, false)
		const record = 16 << 10
		for range size / record {
			time.Sleep(record * time.Second / 3000)
			for _, u := range slow {
				if _, err := u.Write(make([]byte, record)); err != nil {
					t.Fatal(err)
				}
			}
			c.begin(500, false)
		}
		if usage := c.room.Usage(); usage.UploadBytes != keptBytes+trialBytes || int(usage.RefusedUploads) != len(c.pushedOut) {
			t.Fatalf("%+v, and %d were told", usage, len(c.pushedOut))
		}
		for _, u := range slow {
			if data, err := u.Complete(); err != nil || len(data) != size {
				t.Fatalf("%d bytes, %v", len(data), err)
			}
		}
	})
}

func TestStalledAndTricklingUploadsMakeRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := crowd{t: t, pushedOut: make(map[int]bool)}
		idle := c.begin(keptBytes/size, false)
		for _, u := range idle {
			_, _ = u.Write(make([]byte, size-100)) // a quick start earns no more than the slack
		}
		for range slack/time.Second + 1 {
			time.Sleep(time.Second)
			for _, u := range idle {
				_, _ = u.Write([]byte{0})
			}
		}
		newcomer := c.begin(1, false)[0]
		c.begin(2000, false)
		if _, err := newcomer.Complete(); err != nil || !c.pushedOut[0] {
			t.Fatalf("the newcomer got %v, and the first of the idle was pushed out: %t", err, c.pushedOut[0])
		}
		if _, err := idle[0].Write([]byte{0}); err == nil {
			t.Fatal("an upload that was pushed out takes bytes")
		}
	})
}

func TestPriorityAndThoseWhoWaitedLongestAreKept(t *testing.T) {
	c := crowd{t: t, pushedOut: make(map[int]bool)}
	first := c.begin(keptBytes/size, false)
	waiting := c.begin(1, false)[0]
	first[0].End()
	urgent := c.begin(1, true)[0]
	c.begin(2000, false)
	for _, u := range []*Upload{waiting, urgent} {
		if _, err := u.Complete(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOneCredentialHasItsShareAndGivesItBack(t *testing.T) {
	var room Room
	var uploads []*Upload
	for {
		u, refusal := room.Begin("greedy", false, size, func(*wire.Error) { t.Error("pushed out") })
		if refusal != nil {
			if !strings.Contains(refusal.Text, `"greedy"`) || len(uploads) != credentialBytes/size {
				t.Fatalf("after %d: %v", len(uploads), refusal)
			}
			break
		}
		uploads = append(uploads, u)
	}
	for _, u := range uploads {
		u.End()
		u.End()
	}
	if room.Usage().UploadBytes != 0 || len(room.byCredential) != 0 {
		t.Fatalf("%+v is left", room.Usage())
	}
}
