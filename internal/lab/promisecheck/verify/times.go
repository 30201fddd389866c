package verify

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// clockError is how far the cluster's time may be from its machines' clocks, in
// milliseconds. Replicas learn each other's from messages, which take time.
const clockError = 250

func (c *checker) slack() int64 { return clockError + c.Header.Skew.Milliseconds() }

// checkTime takes a record, and the time of the one before it.
func (c *checker) checkTime(r history.Record, o origin, before int64) {
	sent := c.Header.Clock(o.at)
	c.Seen["ms that a record's time preceded its write at most"] = max(c.Seen["ms that a record's time preceded its write at most"], int(sent-r.Time))
	c.require(Times, r.Time >= before && r.Time >= sent-c.slack(), "%+v follows the time %d, and was sent at %d", r, before, sent)
	if deadline := o.write.Deadline; deadline != 0 {
		if o.handed { // the library restates it on the cluster's clock
			deadline += (c.Header.Skew + time.Millisecond).Milliseconds()
		}
		c.require(Deadlines, r.Time <= deadline, "%+v had the deadline %d", r, o.write.Deadline)
	}
	if o.write.Tag != 0 || r.Tag != 0 {
		c.require(Tags, r.Tag == o.write.Tag, "%+v was sent with the tag %d", r, o.write.Tag)
	}
}

// acknowledged notes that a client was told at some time that a record was made.
func (c *checker) acknowledged(at history.Time, r history.Record) {
	c.acks = append(c.acks, ack{at, r.Commit})
	c.require(Times, r.Time <= c.Header.Clock(at)+c.slack(), "%+v was acknowledged at %d", r, c.Header.Clock(at))
}

// checkRefusal takes a write that was refused by some time.
func (c *checker) checkRefusal(credential string, w history.Write, cause uint64, at history.Time, what string) {
	_, ran := c.byID[w.ID]
	c.require(NeverRan, !ran, "%s, but %s is in the log", what, w.ID)
	if cause == history.TooLate {
		c.Seen["write refused as late"]++
		c.require(Deadlines, w.Deadline != 0 && w.Deadline < c.Header.Clock(at)+c.slack(), "%s at %d, but its deadline is %d", what, c.Header.Clock(at), w.Deadline)
		return
	}
	if cause == history.TimeUnknown {
		c.Seen["write refused since the time is unknown"]++
		// A record of somebody else's cluster has no faults.
		lost := len(c.Faults) == 0 || slices.ContainsFunc(c.Faults, func(f history.Fault) bool { return f.Outage[1] != 0 && f.From < at })
		c.require(Deadlines, w.Deadline != 0 && lost, "%s since the time is unknown, but it has no deadline, or some replica has always run", what)
		return
	}
	if cause == history.TooSlow {
		c.Seen["write refused since commits are slow"]++
		c.require(Deadlines, w.Deadline != 0, "%s for lack of time, but it has no deadline", what)
		return
	}
	c.require(Rights, w.Forbidden && cause == history.NoRight, "%s, but %q is allowed, or the cause is wrong", what, w.Topic)
	if slices.Contains(c.Header.Reissued, credential) {
		c.Checked[NoWider]++
	}
}

// lastTag returns a credential's last tag as of a commit number.
func (c *checker) lastTag(credential string, commit uint64) history.LastTag {
	tagged := c.tagged[credential]
	n, _ := slices.BinarySearchFunc(tagged, commit+1, func(r history.Record, commit uint64) int { return cmp.Compare(r.Commit, commit) })
	if n == 0 {
		return history.LastTag{}
	}
	return history.LastTag{Tag: tagged[n-1].Tag, Commit: tagged[n-1].Commit}
}

// checkLastTag takes a granted registration. Its tag must be a true one, and count all that was known to have run.
func (c *checker) checkLastTag(l *life, call *history.Call, a *history.Answer, what string) {
	if !call.HTTP && !call.AsksTag {
		c.require(Documented, a.LastTag == nil, "%s, with a last tag that it did not ask for", what)
		return
	}
	known := max(a.Session, c.byID[l.writes[l.watermark(call.At)].ID].Commit)
	for _, reply := range a.Replies {
		known = max(known, reply.Commit)
	}
	least, got := c.lastTag(call.Credential, known), a.LastTag
	ok := got != nil && got.Commit >= least.Commit && *got == c.lastTag(call.Credential, got.Commit)
	c.require(Tags, ok, "%s, with the last tag %+v; the log has %+v by commit %d", what, got, least, known)
}

// checkRebootTags requires that the library gave the last tag of all that its earlier selves ever got into the log.
func (c *checker) checkRebootTags() {
	for _, t := range c.Tags {
		var want uint64
		for _, h := range c.Handed {
			if r := c.byID[h.Write.ID]; h.Credential == t.Credential && h.At < t.Asked && r.Tag != 0 {
				want = r.Tag
			}
		}
		c.Seen["last tag after a reboot"]++
		c.require(Tags, t.Tag == want, "%+v, but the log has %d", t, want)
	}
}
