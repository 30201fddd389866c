package main

const (
	viewsFile, queryFile, judgeFile = "internal/replica/views/views.go", "internal/replica/logread/query.go", "internal/replica/logread/losses.go"
	lossesFile, acceptedFile        = "internal/replica/broker/losses.go", "internal/replica/broker/accepted.go"
	subscriptionFile                = "internal/edge/reads/subscription.go"
)

var readerBugs = []bug{
	{"loss: a share is not told of its own gateways' records", "internal/replica/topiclog/authors.go", "by != 0 && by != severalAuthors && !share.MayHave(wire.ShareMark(by-1))", "by != 0 && share.Count > 1"},
	{"cursor: a bare number from a lost history is served", viewsFile, "through = skips.Shared(through)", "_ = skips"},
	{"cursor: a place is judged by its number alone", viewsFile, "if place.View == 0 {", "if true {"},
	{"cursor: a view that went on elsewhere has no end", viewsFile, "through = min(place.After, v.after)", "through = place.After"},
	{"cursor: an unknown view shares the entries that the copies were unsure of", viewsFile, "through = min(place.After, v.sure)", "through = min(place.After, v.after)"},
	{"cursor: a replica's answer spans two views", queryFile, "q.views.At(r.Commit).Last", "^wire.Commit(0)"},
	{"cursor: the feed's answer spans two views", subscriptionFile, "view := f.views.at(records[0].commit)", "view := f.views.at(f.position)"},
	{"loss: a release is dated by its record's number", "internal/replica/topiclog/losses.go", "return markLoss(max(now, through, e.loss.moment(e.released)), exact)", "return markLoss(max(through, min(now, 0), e.loss.moment(e.released)), exact)"},
	{"loss: a discard is dated by its records' numbers", "internal/replica/topiclog/discards.go", "d.Moment = st.release.ledger.noteDiscard(st.entry.At)", "st.release.ledger.noteDiscard(st.entry.At)"},
	{"loss: a reader that has accepted one loss passes any", "internal/replica/topiclog/losses.go", "if a.Accepted = min(max(a.Accepted, accepted), a.Now); read.AcceptsAll() {", "if a.Accepted = min(max(a.Accepted, accepted), a.Now); read.AcceptsAll() || read.Accepted != 0 {"},
	{"remade: a new position excuses what an earlier one's reader missed", "internal/replica/topiclog/accepted.go", "own := read.Made == p.made && !read.Resumed", "own := read.Made != 0"},
	{"the feed serves a reader from before it watched the prefix", subscriptionFile, "r.After < s.since || !c.feed.mayServe(r)", "r.After == 0 || !c.feed.mayServe(r)"},
	{"discard: a reader that missed its records is not told", judgeFile, "case q.discards.When(r.Topic, r.Commit) <= a.Accepted:", "case true:"},
	{"reader: one that skips released records asks again for ever", "internal/gateway/consumer/reading.go", "	l.at.Skip()\n", ""},
	{"unread: a new position starts at the floor", "internal/replica/topiclog/accepted.go", "start.After = max(from.After, min(e.oldest-1, l.swept, max(floor.commit, e.released)), 1)", "start.After = max(from.After, max(floor.commit, e.released), 1)"},
	{"unread: a reader is truncated by other topics", "internal/replica/topiclog/losses.go", "if top := l.beneath([]byte(s.prefix)); top != 0 {", "if top := l.beneath(nil); top != 0 {\ns.prefix = \"\""},
	{"unread: a reader that missed records is not told", "internal/replica/topiclog/losses.go", "a.Unaccepted = l.lacks(s)", "_ = s"},
	{"unread: a first read does not say that records were released", judgeFile, "a.Passed != LacksNone || q.After <", "q.After <"},
	{"stretch: a track that takes one over skips a commit number", "internal/gateway/consumer/stretch.go", "l.assign(s.track.at.Place, s.until)", "l.assign(wire.Place{After: s.track.at.After + 1}, s.until)"},
	{"cursor: a replica that lags calls a new view lost", "internal/edge/reads/scan.go", " || m.Foreign && p.view != 0)", ")"},
	{"a stale replica shows that a position is another cluster's", "internal/gateway/consumer/reading.go", "case m.Result == wire.RetryLater:\n", "case m.Head != 0 && m.Head < l.config.After:\n		l.stopReading(ErrOtherCluster)\n	case m.Result == wire.RetryLater:\n"},
	{"remade: a consumer follows a position that was made anew", "internal/replica/topiclog/positions.go", "case ref == 0 || p.Op != wire.PositionOpen && p.Made != 0 && c.created > p.Made:", "case ref == 0 || p.Op != wire.PositionOpen && false:"},
}
