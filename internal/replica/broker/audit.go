package broker

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/logread"
)

// kindAudit follows an operator's commands in their entry, from format 5 on.
const kindAudit = wire.KindBroker + 63 // the operator's name; | commands before it 2 | a JSON object |

const (
	// MaxAuditBytes bounds the audit trail. Its oldest records make room for new ones.
	MaxAuditBytes = 4 << 20
	// MaxAuditText bounds the description of one change.
	MaxAuditText = 32 << 10
	// auditOverhead is what a record counts for beside its payload.
	auditOverhead = 128
)

// AppendAudit appends the command that records a change in the audit trail. It must follow the change's
// count commands, in the same entry. description is a JSON object with at least one member.
func AppendAudit(dst []byte, operator string, count int, description []byte) []byte {
	return named(kindAudit, operator, append(le.AppendUint16(nil, uint16(count)), description...)).Append(dst)
}

// An auditTrail is the state behind logread.Trail.
type auditTrail struct {
	logread.Trail
	bytes int
	next  uint64 // the next record's offset
	// refusedAt is the last of the primary's commands that changed nothing. Only
	// an audit command of the same entry looks at it, so no checkpoint has it.
	refusedAt wire.Commit
}

// record runs a command of kindAudit.
func (t *auditTrail) record(entry *apply.Entry, date time.Time) error {
	cmd, at := &entry.Command, entry.At
	c := wire.NewCursor(cmd.Body)
	count, description := wire.Commit(c.U16()), c.Rest()
	members, isObject := bytes.CutPrefix(description, []byte("{"))
	if !isObject || len(description) > MaxAuditText || count > at-entry.Commit-1 {
		entry.Malformed++
		return fmt.Errorf("%w: an audit record of %d bytes, after %d commands", wire.ErrMalformed, len(description), count)
	}
	date = date.UTC()
	payload := fmt.Appendf(nil, `{"time":"%s","refused":%t,%s`, date.Format("2006-01-02T15:04:05.000Z"), t.refusedAt >= at-count, members)
	t.add(auditRecord(at, t.next, date, bytes.Clone(cmd.Name), payload))
	entry.Fold(xxh3.Hash(payload), uint64(at))
	return nil
}

var auditTopic = []byte(wire.AuditTopic)

func auditRecord(commit wire.Commit, offset uint64, date time.Time, operator, payload []byte) wire.Record {
	return wire.Record{Commit: commit, Offset: offset, Topic: auditTopic, Credential: operator, Payload: payload, Time: date.UnixNano()}
}

func (t *auditTrail) add(r wire.Record) {
	t.Records, t.bytes, t.next = append(t.Records, r), t.bytes+len(r.Payload)+auditOverhead, r.Offset+1
	for t.bytes > MaxAuditBytes {
		oldest := &t.Records[0]
		t.Records, t.bytes, t.Dropped = t.Records[1:], t.bytes-len(oldest.Payload)-auditOverhead, oldest.Commit
	}
}

// | dropped | first offset | count | commit | time 8 | operator | payload |...
var auditSection = section{
	Name: "audit", Since: rule.AuditTrail,
	Capture: func(b *Broker) checkpoint.Image {
		records, dropped := slices.Clip(b.trail.Records), b.trail.Dropped
		if len(records) == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Uints(uint64(dropped), records[0].Offset, uint64(len(records)))
			for i := range records {
				r := &records[i]
				e.Uint(uint64(r.Commit))
				e.Word(uint64(r.Time))
				e.Bytes(r.Credential)
				e.Bytes(r.Payload)
			}
		}}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		t := &b.trail
		t.Dropped, t.next = wire.Commit(d.AtMost("the last audit record to be dropped", uint64(b.entry.Commit))), d.Uint()
		last := t.Dropped
		for range d.List("audit records", MaxAuditBytes/auditOverhead) {
			commit, date := wire.Commit(d.AtMost("the commit number of an audit record", uint64(b.entry.Commit))), time.Unix(0, int64(d.Word()))
			operator := bytes.Clone(d.Bytes("an operator's name", wire.MaxName+1))
			t.add(auditRecord(commit, t.next, date, operator, bytes.Clone(d.Bytes("an audit record", 2*MaxAuditText))))
			if commit <= last {
				d.Fail("the audit record at commit %d is out of order", commit)
			}
			last = commit
		}
	},
}
