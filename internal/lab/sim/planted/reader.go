package main

const (
	viewsFile, queryFile, judgeFile = "internal/replica/views/views.go", "internal/replica/logread/query.go", "internal/replica/logread/losses.go"
	lossesFile, acceptedFile        = "internal/replica/broker/losses.go", "internal/replica/broker/accepted.go"
	subscriptionFile                = "internal/edge/reads/subscription.go"
)

var readerBugs = []bug{
	{"cursor: a bare number from a lost history is served", viewsFile, "through = skips.Shared(through)", "_ = skips"},
	{"cursor: a place is judged by its number alone", viewsFile, "if place.View == 0 {", "if true {"},
	{"cursor: a view that went on elsewhere has no end", viewsFile, "through = min(place.After, v.after)", "through = place.After"},
	{"cursor: an unknown view shares the entries that the copies were unsure of", viewsFile, "through = min(place.After, v.sure)", "through = min(place.After, v.after)"},
	{"cursor: a replica's answer spans two views", queryFile, "q.views.At(r.Commit).Last", "^wire.Commit(0)"},
	{"cursor: the feed's answer spans two views", subscriptionFile, "view := f.views.at(records[0].commit)", "view := f.views.at(f.position)"},
	{"loss: a release is dated by its record's number", lossesFile, "markLoss(max(now, through, e.loss.moment(e.released)), exact)", "markLoss(max(through, min(now, 0), e.loss.moment(e.released)), exact)"},
	{"loss: a discard is dated by its records' numbers", "internal/replica/broker/discards.go", "d.Moment = b.release.ledger.noteDiscard(b.walk.at)", "b.release.ledger.noteDiscard(b.walk.at)"},
	{"loss: a reader that has accepted one loss passes any", lossesFile, "read.AcceptsAll() {", "read.AcceptsAll() || read.Accepted != 0 {"},
	{"remade: a new position excuses what an earlier one's reader missed", acceptedFile, "read.Made == p.made && !read.Resumed", "read.Made != 0"},
	{"the feed serves a reader from before it watched the prefix", subscriptionFile, "r.After < s.since || !c.feed.mayServe(r)", "r.After == 0 || !c.feed.mayServe(r)"},
	{"discard: a reader that missed its records is not told", judgeFile, "case q.discards.When(r.Topic, r.Commit) <= a.Accepted:", "case true:"},
	{"reader: one that skips released records asks again for ever", "internal/gateway/consumer/reading.go", "	l.at.Skip()\n", ""},
	{"unread: a new position starts at the floor", acceptedFile, "min(e.oldest-1, l.swept, max(floor.commit, e.released))", "max(floor.commit, e.released)"},
	{"unread: a reader is truncated by other topics", lossesFile, "l.beneath([]byte(s.prefix)); top != 0 {", "l.beneath(nil); top != 0 {\ns.prefix = \"\""},
	{"unread: a reader that missed records is not told", lossesFile, "a.Unaccepted = l.lacks(s)", "_ = s"},
	{"unread: a first read does not say that records were released", judgeFile, "a.Passed != LacksNone || q.After <", "q.After <"},
	{"stretch: a track that takes one over skips a commit number", "internal/gateway/consumer/stretch.go", "l.assign(s.track.at.Place, s.until)", "l.assign(wire.Place{After: s.track.at.After + 1}, s.until)"},
}
