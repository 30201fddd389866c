package load

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

func pick[T any](random *rand.Rand, list []T) T { return list[random.IntN(len(list))] }

// An author makes up one gateway's writes.
type author struct {
	*run
	name, short string
	random      *rand.Rand
	released    bool // it knows only the first release's protocol
	written     int
}

func (r *run) author(name, short string) *author {
	return &author{run: r, name: name, short: short, random: rand.New(rand.NewPCG(r.Seed, uint64(crc32.ChecksumIEEE([]byte(short)))))}
}

func (a *author) chance(percent int) bool { return a.random.IntN(100) < percent }

func (a *author) nonce() string {
	return fmt.Sprintf("%016x%016x", a.random.Uint64(), a.random.Uint64())
}

// rest pauses for a random time with the given mean.
func (a *author) rest(ctx context.Context, mean time.Duration) bool {
	return rig.Sleep(ctx, time.Duration(a.random.ExpFloat64()*a.slow*float64(mean)))
}

// outlast stays silent for about a lease: sometimes less, mostly more.
func (a *author) outlast(ctx context.Context) {
	rig.Sleep(ctx, time.Duration((0.7+a.random.Float64())*float64(a.header.Lease)))
}

func (a *author) topic() string     { return a.header.Prefix + ownTopics + "/" + a.short }
func (a *author) forbidden() string { return a.header.Prefix + "no" }

func (a *author) plainWrite(topic string) history.Write {
	a.written++
	w := history.Write{ID: fmt.Sprint(a.short, ".", a.written), Topic: topic, Forbidden: topic == a.forbidden()}
	w.Payload = []byte(w.ID + "\n")
	w.Sum = raw.Checksum(w.Topic, w.Payload)
	return w
}

// write returns a new write, padded to size bytes or, for 0, to a random few.
func (a *author) write(size int) history.Write {
	topic := a.topic()
	switch {
	case a.chance(3):
		topic = a.forbidden()
	case a.chance(50):
		topic = fmt.Sprint(a.header.Prefix, sharedTopics, a.random.IntN(3))
	case a.random.IntN(200) == 0:
		topic = a.header.Prefix + rareTopics + a.short
	}
	w := a.plainWrite(topic)
	if size == 0 {
		size = a.random.IntN(800)
	}
	for len(w.Payload) < size {
		w.Payload = append(w.Payload, byte(a.random.Uint32()))
	}
	w.Sum = raw.Checksum(w.Topic, w.Payload)
	if !a.released && a.chance(40) {
		w.Tag = 1 + a.random.Uint64N(1<<40)
	}
	if !a.released && a.chance(12) {
		w.Deadline = time.Now().UnixMilli() + pick(a.random, []int64{-100, 2, 10, 50, 300, 1500})
	}
	return w
}
