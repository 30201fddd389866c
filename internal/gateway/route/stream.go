package route

import "time"

const (
	// minPatience is the least silence after which a stream counts as dead.
	minPatience = 5 * time.Second
	maxPatience = 4 * maxTrip
	// While other edges refuse to greet, a silent one is probably only waiting for the replicas.
	outagePatience = 5 * time.Minute
	pingSteps      = 6
	// IdlePing is the quiet time after which a ping checks a stream, and refreshes
	// any NAT's memory of it.
	IdlePing = 30 * time.Second
	// When a move to another stream has brought no answer, the next waits at
	// least this long, doubled for each: the cluster is probably down.
	fruitlessWait = 2 * time.Second
	// needlessMemory is how long a needless dial makes the next one wait longer.
	needlessMemory = 5 * time.Minute

	// A window above smallWindow may take long to upload, and pings queue behind it.
	smallWindow = 8 << 10
	// An edge reports progress after each TLS record, of at most recordSize. A
	// link that takes longer than slowestByte for each byte looks dead at first.
	recordSize  = 16 << 10
	slowestByte = 400 * time.Microsecond
)

// A stream is the TLS connection in use.
type stream struct {
	edge    int // or none
	since   time.Duration
	tickets bool // its edge gives them

	quietSince time.Duration // the last frame, or the first request after it
	waiting    bool          // something sent since that frame expects an answer
	pings      uint8         // sent in this silence
	firstPing  time.Duration // of those
	lastPing   time.Duration
	unponged   time.Duration // the oldest ping without a pong, or 0
	pingTrip   time.Duration // of the last pong

	largeAt    time.Duration // when part of a large window was last sent, or 0
	uploadedAt time.Duration // when a pong showed that the edge had read that far
	uploadSize int           // as Need.Bytes was then

	usedAt time.Duration // by a request
	asks   uint8         // for a ticket
	askAt  time.Duration
}

func (s *stream) up() bool { return s.edge != none }

func (s *stream) uploading() bool { return s.largeAt != 0 }

func (s *stream) expecting() bool { return s.waiting || s.uploading() }

func (s *stream) expect(now time.Duration) {
	if !s.expecting() {
		s.quietSince, s.pings = now, 0
	}
	s.waiting = true
}

func (r *Router) sentOnStream(now time.Duration) {
	s := &r.stream
	s.expect(now)
	s.usedAt = now
	if r.need.Bytes > smallWindow {
		s.largeAt, s.uploadSize = max(now, 1), r.need.Bytes
	}
}

func (r *Router) heardStream(now time.Duration, reply Reply, sentAt time.Duration) {
	s, d := &r.stream, &r.dialer
	if reply == Answer && s.uploading() && now-s.largeAt < minPatience {
		d.slowUploads = 0
	}
	s.quietSince, s.waiting, s.pings = now, false, 0
	r.edges.answered(s.edge)
	r.pace.bound(now - s.since)
	if reply == Answer {
		d.failures = 0
	}
	if reply != Pong {
		return
	}
	if r.inFirstUpload() {
		r.stallAt = max(r.stallAt, now+leastStall)
	}
	d.silences = min(d.silences, 1)
	if !r.need.Awaiting {
		d.silences, d.refusals = 0, 0
	}
	if sentAt < s.since || sentAt == 0 || sentAt > now {
		return // it reports the progress of an upload
	}
	s.unponged = 0
	if s.uploading() {
		if sentAt >= s.largeAt {
			s.largeAt, s.uploadedAt = 0, now
		}
		return
	}
	// A ping leaves out the time to commit, so it is news only if it is slow.
	s.pingTrip = now - sentAt
	r.pace.bound(s.pingTrip)
	if s.pingTrip > r.pace.mean && sentAt > s.uploadedAt {
		r.pace.sample(s.pingTrip)
	}
}

// inFirstUpload reports that the edge has yet to get the whole window, so that no answer is due. Uploading a repeat is no progress.
func (r *Router) inFirstUpload() bool {
	return r.stream.uploading() && r.stream.uploadedAt <= r.awaitedFrom
}

// uploadTime is how long the window may keep an edge silent on a slow link. The
// edge's reports of progress may not get through, so after one upload has been
// given up, the next is allowed time for all of its bytes.
func (r *Router) uploadTime() time.Duration {
	s, slow := &r.stream, r.dialer.slowUploads
	switch {
	case !s.uploading():
		return 0
	case slow == 0:
		return time.Duration(min(s.uploadSize, recordSize)) * slowestByte
	}
	return doubled(time.Duration(s.uploadSize)*slowestByte, slow-1)
}

func (r *Router) patience() time.Duration {
	if r.dialer.refusals > 0 {
		return outagePatience
	}
	return min(doubled(max(minPatience, pingSteps*r.pace.base()), r.dialer.silences), maxPatience)
}

// deadAt returns when to hang up on a silent stream, with or without another.
func (r *Router) deadAt() time.Duration {
	if s := &r.stream; s.expecting() {
		return s.quietSince + r.patience() + r.uploadTime()
	}
	return Never
}

// doubtAt returns when to try another edge beside the stream's. That is when a
// ping has gone unanswered too, which the slowest cluster does not cause.
func (r *Router) doubtAt() time.Duration {
	s, d := &r.stream, &r.dialer
	if !r.need.Awaiting {
		return Never
	}
	stallAt := Never
	if !r.path.Datagram && !r.inFirstUpload() {
		stallAt = r.stallAt
	}
	wait := r.pace.base()
	if s.quietSince < d.needlessUntil {
		wait <<= min(d.needless, 5)
	}
	if d.silences > 0 {
		wait = max(wait, min(fruitlessWait<<min(d.silences, 5), maxPatience))
	}
	wait += wait / 512 * time.Duration(r.pace.noise)
	switch {
	case s.uploading(): // the host may be unable to send a ping
		return min(stallAt, s.quietSince+r.pace.base()+wait+r.uploadTime())
	case s.waiting && s.pings > 0:
		return min(stallAt, s.firstPing+wait)
	}
	return stallAt
}

func (r *Router) pingAt() time.Duration {
	s, base := &r.stream, r.pace.base()
	switch {
	case !s.up():
		return Never
	case !s.expecting():
		return s.quietSince + IdlePing
	case r.pace.doubtful() && !s.uploading():
		return max(s.quietSince, s.lastPing) + min(base, maxBackedOff)
	case s.pings == 0:
		return s.quietSince + base + time.Duration(r.need.Bytes)*byteTime
	}
	return s.lastPing + max(min(r.patience(), maxPatience)/pingSteps, base/2)
}

// Ping reports whether to send a ping on the stream now, with now as its token.
func (r *Router) Ping(now time.Duration) (Path, bool) {
	s := &r.stream
	if now < r.pingAt() {
		return Path{}, false
	}
	if s.expecting() {
		if s.pings == 0 {
			s.firstPing = now
		}
		s.pings, s.lastPing = saturate(s.pings), now
	}
	s.expect(now)
	if s.unponged == 0 {
		s.unponged = now
	}
	return Path{Edge: s.edge}, true
}

// giveUpStream notes that the stream is being left because it has been of no use.
func (r *Router) giveUpStream(now time.Duration) {
	s, d := &r.stream, &r.dialer
	if now >= r.stallAt {
		r.stalled()
	} else {
		d.silences = saturate(d.silences)
	}
	if s.uploading() {
		d.slowUploads = saturate(d.slowUploads)
	}
}
