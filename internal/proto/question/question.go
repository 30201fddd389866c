// Package question has the questions about the fleet that a replica answers from its applied state, without
// the log, and the rules for asking them. The command line and the edges' HTTPS calls share it.
package question

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// MaxKeys bounds the credentials in one Question.
	MaxKeys = 1 << 15
	keySize = len(wire.Key{})
)

// Why a replica does not answer.
var (
	ErrBehind = errors.New("the replica has yet to apply all that was acknowledged")
	ErrFormat = errors.New("the cluster can answer this only once it is in format 5; finish the upgrade first")
	ErrSplit  = errors.New("the cluster's groups have changed meanwhile; ask again")
)

// A Question goes to one replica, as JSON.
type Question struct {
	// AtLeast is a commit number at or above every write that was acknowledged before the question was asked.
	AtLeast wire.Commit `json:"at_least"`
	// Generation is the count of wire.Map.LastSplit by which the asker chose this group.
	Generation int `json:"generation"`

	// Keys are those of some gateways, one after another. The question is when each last stored a record.
	Keys []byte `json:"keys,omitempty"`
	// Tag, with one key, asks in place of that whether the gateway has stored a record with this tag.
	Tag uint64 `json:"tag,omitempty"`
	// Newest, without keys, asks for the newest record of each topic that begins with Prefix.
	Newest bool   `json:"newest,omitempty"`
	Prefix []byte `json:"prefix,omitempty"`
	// Before, without keys, asks whether every record that is dated before this time has been committed. It is in Unix nanoseconds.
	Before int64 `json:"before,omitempty"`
	// Bind, alone, has the first group's primary commit the signer's bindings, and asks which of their names are taken. It needs format 6.
	Bind *pki.Order `json:"bind,omitempty"`
	// DateNonce, alone, asks for the replica's statement of the date: see pki.Credential.WitnessDate.
	DateNonce []byte `json:"date_nonce,omitempty"`
}

// Count returns the number of keys.
func (q *Question) Count() int { return len(q.Keys) / keySize }

// Key returns one of them.
func (q *Question) Key(i int) *wire.Key { return (*wire.Key)(q.Keys[i*keySize:]) }

// Validate refuses a question that has none of those forms.
func (q *Question) Validate() error {
	if len(q.Keys)%keySize != 0 || q.Count() > MaxKeys || (q.Newest || q.Before != 0 || q.Bind != nil || q.DateNonce != nil) != (q.Count() == 0) || q.Tag != 0 && q.Count() != 1 || len(q.Prefix) > wire.MaxTopic {
		return fmt.Errorf("%w: a question has a prefix, or a time, or one key and a tag, or 1 to %d keys", wire.ErrMalformed, MaxKeys)
	}
	return nil
}

// Parse reads the body of a wire.TypeQuestion frame.
func Parse(body []byte) (q Question, err error) {
	if err := json.Unmarshal(body, &q); err != nil {
		return q, fmt.Errorf("%w: %w", wire.ErrMalformed, err)
	}
	return q, q.Validate()
}

// An Answer has the fields that its Question asked for.
type Answer struct {
	// Refusal is why there is no answer. Only an edge's link uses it.
	Refusal string `json:"refusal,omitempty"`

	Date time.Time `json:"date"` // the cluster's, now
	// WentBack is set if the group has ever gone back in time. It may have lost records that were stored before this date.
	WentBack *time.Time `json:"went_back,omitempty"`

	// Stored has, for each key, the second of its last record as 4 bytes of Unix time, or 0 if none is on record.
	Stored []byte `json:"stored,omitempty"`
	// Unlisted is the last second in which a gateway with a 0 can have stored a record. If it is 0, they never have.
	Unlisted uint32 `json:"unlisted,omitempty"`
	// Slow lists the times in which the cluster's date was behind, so that those seconds are too early.
	Slow []SlowSpell `json:"slow,omitempty"`

	Tag *TagAnswer `json:"tag,omitempty"`

	Taken   []bool `json:"taken,omitempty"`
	Witness []byte `json:"witness,omitempty"`

	// Settled is a time before which every record has been committed that ever will be.
	Settled time.Time `json:"settled,omitzero"`
	// Fell is a commit number after which the date does not fall back to before Question.Before.
	Fell wire.Commit `json:"fell,omitempty"`

	Topics  TopicList `json:"topics,omitempty"`
	TooMany bool      `json:"too_many,omitempty"` // the topics are over a limit, and left out
}

// Whether a gateway has stored a record with some tag.
const (
	Yes     = "yes"
	No      = "no" // not so far
	Unknown = "unknown"
)

// Why that is Unknown.
const (
	TooOld    = "too_old"   // only higher tags are remembered
	Untracked = "untracked" // the gateway may have stored tags that the cluster did not keep track of
	WentBack  = "went_back" // the group has no such record, but may have lost one by going back in time
)

// A TagAnswer says whether a gateway has stored a record with a tag.
type TagAnswer struct {
	Tag    uint64 `json:"tag"`
	Stored string `json:"stored"`
	Why    string `json:"why,omitempty"`
	// Unordered says that the gateway's tags have not always risen, so it may have used one number for two batches.
	Unordered bool `json:"tags_have_fallen,omitempty"`
}
