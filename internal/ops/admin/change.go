package admin

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// MaxRevoke bounds the revocations in one [Change].
const MaxRevoke = 1000

// A Change is an operator's command. Exactly one of the fields before DeleteConsumerBytes is set.
// With Since it is safe to delay and to repeat.
type Change struct {
	Configure      *Configure       `json:"configure,omitempty"`
	Revoke         []Revocation     `json:"revoke,omitempty"`
	EndSession     *EndSession      `json:"end_session,omitempty"`
	DeleteConsumer string           `json:"delete_consumer,omitempty"`
	DeleteTopics   *DeleteTopics    `json:"delete_topics,omitempty"`
	Followers      *Followers       `json:"followers,omitempty"`
	Directory      *DirectoryChange `json:"directory,omitempty"`
	// MakeName gives an unfinished restore a name that it lacks. See broker.Name.AppendRemake.
	MakeName      *Name          `json:"make_name,omitempty"`
	FinishRestore *FinishRestore `json:"finish_restore,omitempty"`
	Resize        *Resize        `json:"resize,omitempty"`
	Split         *Split         `json:"split,omitempty"`
	Command       *FolderCommand `json:"command,omitempty"`

	// DeleteConsumerBytes stands for a DeleteConsumer that is not UTF-8.
	DeleteConsumerBytes []byte `json:"delete_consumer_bytes,omitempty"`
	// Owner narrows DeleteConsumer to one credential's position. A gateway's needs it.
	Owner string `json:"owner,omitempty"`
	// Postdated lets Revoke be dated after the cluster's date, since a certificate is known to be.
	Postdated bool `json:"postdated,omitempty"`
	// Since is a commit number that the operator has seen. The change undoes nothing
	// that was committed after it. [Client.Commit] sets it.
	Since uint64 `json:"since,omitempty"`
}

// DeletedConsumer returns the name of the position that the change deletes, if any.
func (c Change) DeletedConsumer() string {
	return cmp.Or(c.DeleteConsumer, string(c.DeleteConsumerBytes))
}

// DeleteTopics forgets the topics that begin with Prefix and have no retained
// records, or with Discard all that begin with it.
type DeleteTopics struct {
	Prefix  string `json:"prefix"`
	Discard bool   `json:"discard"`
}

// Configure sets the fields of [Limits] and [Retention] that are not nil.
type Configure struct {
	Sessions *int   `json:"sessions,omitempty"`
	LeaseMS  *int64 `json:"lease_ms,omitempty"`
	Receipts *int   `json:"receipts,omitempty"`
	Topics   *int   `json:"topics,omitempty"`
	MinAgeMS *int64 `json:"keep_at_least_ms,omitempty"`
	MaxAgeMS *int64 `json:"max_age_ms,omitempty"`
	MaxBytes *int64 `json:"max_bytes,omitempty"`
	// Archive is a store's URL, or empty for none. A store needs the operator's word that it outlives a site, which the audit trail then has.
	Archive            *string `json:"archive,omitempty"`
	StoreSurvivesASite bool    `json:"store_survives_a_site,omitempty"`
	ArchiveOrigin      string  `json:"archive_origin,omitempty"` // that of the backup in the store
}

// A Revocation refuses a name's certificates that were issued before a time.
type Revocation struct {
	Name         string `json:"name"`
	IssuedBefore uint64 `json:"issued_before"` // Unix nanoseconds
}

// EndSession ends a credential's session, if it still has this number.
type EndSession struct {
	Name    string `json:"name"`
	Session uint64 `json:"session"`
}

// Changed answers a [Change].
type Changed struct {
	Commit uint64 `json:"commit"` // the change is applied at or before this commit number
	// Groups is how many groups the last split of this one made, if it has had one.
	Groups int `json:"groups,omitempty"`
}

// Apply returns limits and retention as c changes them.
func (c Configure) Apply(limits Limits, retention Retention) (Limits, Retention) {
	set(&limits.Sessions, c.Sessions)
	set(&limits.LeaseMS, c.LeaseMS)
	set(&limits.Receipts, c.Receipts)
	set(&limits.Topics, c.Topics)
	set(&retention.MinAgeMS, c.MinAgeMS)
	set(&retention.MaxAgeMS, c.MaxAgeMS)
	set(&retention.MaxBytes, c.MaxBytes)
	set(&retention.Archive, c.Archive)
	return limits, retention
}

func set[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

const maxAge = 100 * 365 * 24 * time.Hour

func (c Configure) validate() error {
	valid := config.DefaultLimits()
	l, r := c.Apply(Limits{valid.Sessions, valid.Lease.Milliseconds(), valid.Receipts, valid.Topics}, Retention{})
	if min(l.LeaseMS, r.MinAgeMS, r.MaxAgeMS, r.MaxBytes) < 0 || max(l.LeaseMS, r.MinAgeMS, r.MaxAgeMS) > maxAge.Milliseconds() {
		return errors.New("a time or size is negative, or a time is over 100 years")
	}
	if r.Archive != "" && !c.StoreSurvivesASite {
		return errors.New("an archive has the only copy of old records, so it needs your word that its store survives the loss of a site")
	}
	if l.Receipts == broker.Automatic {
		l.Receipts = valid.Receipts
	}
	if l.Topics == broker.Automatic {
		l.Topics = valid.Topics
	}
	lease := config.Duration{Duration: time.Duration(l.LeaseMS) * time.Millisecond}
	return config.Limits{Sessions: l.Sessions, Lease: lease, Receipts: l.Receipts, Topics: l.Topics}.Validate()
}

// Validate returns an error that wraps [ErrInvalid] if c must not be logged.
func (c Change) Validate() error {
	var checks []error
	if c.Configure != nil {
		checks = append(checks, c.Configure.validate())
	}
	if len(c.Revoke) > 0 {
		checks = append(checks, validateRevocations(c.Revoke))
	}
	if c.EndSession != nil {
		checks = append(checks, pki.CheckName(c.EndSession.Name))
	}
	if name := c.DeletedConsumer(); name != "" {
		checks = append(checks, validateConsumer(name))
	}
	if c.DeleteTopics != nil {
		checks = append(checks, wire.CheckTopic([]byte(c.DeleteTopics.Prefix)))
	}
	if c.Followers != nil {
		checks = append(checks, c.Followers.validate())
	}
	if c.Directory != nil {
		checks = append(checks, c.Directory.validate())
	}
	if c.Resize != nil {
		checks = append(checks, c.Resize.validate())
	}
	if c.Split != nil {
		checks = append(checks, c.Split.validate())
	}
	if c.Command != nil {
		checks = append(checks, c.Command.validate())
	}
	if c.MakeName != nil {
		checks = append(checks, c.MakeName.validate())
	}
	if c.FinishRestore != nil {
		checks = append(checks, wire.CheckReports(c.FinishRestore.Reports))
	}
	if len(checks) != 1 {
		return fmt.Errorf("%w: a change does one thing, not %d", ErrInvalid, len(checks))
	}
	if checks[0] != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, checks[0])
	}
	return nil
}

func validateRevocations(list []Revocation) error {
	if len(list) > MaxRevoke {
		return fmt.Errorf("%d revocations at once; the most is %d", len(list), MaxRevoke)
	}
	for _, r := range list {
		if err := pki.CheckName(r.Name); err != nil {
			return err
		}
		if r.IssuedBefore == 0 {
			return fmt.Errorf("the revocation of %q has no time", r.Name)
		}
	}
	return nil
}

func validateConsumer(name string) error {
	if len(name) > pki.MaxNameLen {
		return fmt.Errorf("a consumer's name has at most %d bytes", pki.MaxNameLen)
	}
	return nil
}
