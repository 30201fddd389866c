package edge

import "time"

const (
	// outsizedRoom is how many bytes of outsized requests may await the primary as light ones.
	outsizedRoom = 128 << 10
	// The usual size is the mean of each second's, over about usualSeconds of them.
	usualSeconds = 64
)

// A request is outsized if it is over twice the usual size of those that are within their
// allowance. A herd that reports together shows itself so: each of its gateways is within its
// allowance, but has saved up. Only the first of them pass as light, so the others are not delayed.
type outsized struct {
	usual   int // 0 until a second with writes has passed
	seconds int // that made it, up to usualSeconds
	bytes   int // of those that await the primary as light ones

	// Of this second.
	sum, count int
	began      time.Duration
}

// saw takes the size of a request with writes that is within its allowance.
func (o *outsized) saw(size int) { o.sum, o.count = o.sum+size, o.count+1 }

func (o *outsized) tick(now time.Duration) {
	if now-o.began < time.Second {
		return
	}
	if o.count > 0 {
		o.seconds = min(o.seconds+1, usualSeconds)
		o.usual = (o.usual*(o.seconds-1) + o.sum/o.count + o.seconds/2) / o.seconds
	}
	o.sum, o.count, o.began = 0, 0, now
}

func (o *outsized) is(size int) bool { return o.usual > 0 && size > 2*o.usual }

// refuses reports that a request of this size may not be light now.
func (o *outsized) refuses(size int) bool { return o.bytes >= outsizedRoom && o.is(size) }
