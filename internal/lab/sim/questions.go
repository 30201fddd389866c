package sim

import (
	"encoding/binary"
	"time"

	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// questionEvery is how many entries pass between two rounds of questions.
const questionEvery = 16

// checkQuestions asks the state about one gateway, and holds the answers against the history. The
// digest covers what they come from, so every replica that has applied the entry would give the same.
func (o *oracle) checkQuestions(e vsr.Entry) {
	if e.Op%questionEvery != 0 || wire.Format(e.Format) < wire.Format5 || len(o.credentials) == 0 {
		return
	}
	cred := o.credentials[int(e.Op/questionEvery)%len(o.credentials)]
	owners, key := o.reference.Splits().Map, wire.KeyOf(cred.name)
	if o.ownerOf(cred.name) != o || o.reference.Ownership().Disowns([]byte(cred.name), &key) {
		return
	}
	ask := func(tag uint64) (a question.Answer) {
		q := question.Question{AtLeast: e.Last, Keys: key[:], Tag: tag}
		q.Generation, _ = owners.LastSplit(o.w.index)
		if complete, err := o.reference.Answer(o.w.index, &q, &a); !complete {
			o.w.failf("a question about %s is not answered: %v", cred.name, err)
		}
		return a
	}
	var last *write
	for _, wr := range o.writes {
		if wr.device == nil || wr.device.cred != cred {
			continue
		}
		if wr.commit != 0 && (last == nil || wr.commit > last.commit) {
			last = wr
		}
		if wr.Tag == 0 {
			continue
		}
		told := ask(wr.Tag).Tag.Stored
		o.w.count("question: a tag is "+told, 1)
		if told == question.Yes && wr.commit == 0 || told == question.No && wr.loggedTag != 0 {
			o.w.failf("%s is told %q of tag %d, whose write has commit number %d", cred.name, told, wr.Tag, wr.commit)
		}
	}
	o.checkLastStored(cred, last, ask(0))
}

func (o *oracle) checkLastStored(cred *credential, last *write, a question.Answer) {
	told := int64(binary.LittleEndian.Uint32(a.Stored))
	switch {
	case last == nil && told != 0:
		o.w.failf("%s has stored nothing, and is said to have in second %d", cred.name, told)
	case last == nil:
	case told == 0 && a.Unlisted == 0, told != 0 && told != last.seconds[0] && told != last.seconds[1]:
		o.w.failf("%s last stored a record in second %v, and is said to have in %d", cred.name, last.seconds, told)
	case told != 0:
		o.w.count("question: a gateway's last record is dated", 1)
	}
}

// dateRecords dates an entry's records, by the lead from before it and by that from after it, since any of its commands may change that.
func (o *oracle) dateRecords(e vsr.Entry, records []*write, leadBefore time.Duration) {
	for i, lead := range []time.Duration{leadBefore, o.reference.Lead()} {
		for _, wr := range records {
			wr.seconds[i] = max(1, time.UnixMilli(int64(e.Clock)).Add(-lead).Unix())
		}
	}
}
