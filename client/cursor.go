package client

import (
	"encoding/hex"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Cursor is a reader's place in a cluster, as text that is safe in a file, a URL or
// a shell. Beside commit numbers it says which history they are of, and which losses its reader has
// been told of. The empty Cursor lies before the oldest retained record.
type Cursor = cursor.Text

// A Share is one of Count parts of the gateways, by a hash of their credentials' names.
// Index counts from 0. The zero Share is all of them.
type Share struct{ Index, Count int }

// ParseShare reads a share that is written "Index/Count".
func ParseShare(text string) (Share, error) {
	share, err := wire.ParseShare(text)
	return Share{int(share.Index), int(share.Count)}, err
}

func (s Share) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Count) }

func (s Share) valid() bool { return s.Index >= 0 && s.Index < s.Count && s.Count <= wire.MaxShares }

// A HistoryError says that a position is from the part of the log that a restore or a salvage
// has lost. It is an [ErrOtherCluster].
type HistoryError = consumer.HistoryError

// ResumeAt takes an error of [Consumer.Next] that refuses the position as another history's or another
// cluster's. It returns a cursor from which reading skips no record, though it may repeat some.
// The program must first undo or accept what it did with the records that the cluster has lost.
//
// The cursor answers only this refusal. A salvaged cluster may refuse it once more for each group.
func ResumeAt(err error) (at Cursor, ok bool) { return consumer.ResumeAt(err) }

// start returns where the consumer begins.
func (cfg *ConsumerConfig) start() (cursor.Cursor, error) {
	if cfg.Cursor != nil {
		if cfg.After != 0 || cfg.Cluster != "" {
			return cursor.Cursor{}, errors.New("a consumer takes a Cursor, or else After and Cluster, but not both")
		}
		return cursor.Parse(string(*cfg.Cursor))
	}
	var start cursor.Cursor
	if cfg.After != 0 {
		start.Groups = []wire.Place{{After: wire.Commit(cfg.After)}}
	}
	if cfg.Cluster != "" {
		id, err := hex.DecodeString(cfg.Cluster)
		if err != nil || len(id) != 16 {
			return start, fmt.Errorf("cluster %q is not 32 hex digits", cfg.Cluster)
		}
		start.Cluster = (*[16]byte)(id)
	}
	return start, nil
}

// CursorAt returns the place just after one of the batch's records, for a reader that stops there.
func (b *Batch) CursorAt(record *Record) Cursor {
	place, err := cursor.Parse(string(b.Cursor))
	if err != nil || b.ServedBy >= len(place.Groups) {
		return b.Cursor // it is not a batch that Next returned
	}
	place.Groups[b.ServedBy] = wire.Place{View: place.Groups[b.ServedBy].View, Accepted: b.accepted}.At(wire.Commit(record.Commit))
	return Cursor(place.String())
}
