// Package admin is the operator's interface to a cluster: JSON over HTTPS, for
// admin credentials only. A replica serves a [Backend] with [Serve], and a
// [Client] talks to all the replicas at once.
package admin

import (
	"context"
	"errors"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Backend is one replica. Its methods are called concurrently, and return
// when their context ends.
type Backend interface {
	// Date returns the cluster's date, by which certificates are judged.
	Date() time.Time
	// Status answers in every state, even while the replica's disk is stuck.
	Status(ctx context.Context) (Status, error)

	// Opening reports that the replica is still checking its data folder. Until it has
	// finished, only Status, Revoked and TakePlace are called.
	Opening() bool

	// These read applied state on any replica, or return ErrNotServing.
	Inspect(ctx context.Context, name string) (Credential, error)
	Topics(ctx context.Context, query TopicQuery) ([]Topic, error)
	Consumers(ctx context.Context, query ConsumerQuery) ([]Consumer, error) // up to ConsumerPage
	LostNames(ctx context.Context) (LostNames, error)
	// Skips returns the commit numbers that the log has passed over.
	Skips(ctx context.Context) (wire.Skips, error)
	// Views lists those that the log remembers, oldest first. The first has no id, and stands for all earlier ones.
	Views(ctx context.Context) ([]ViewEnd, error)
	ReviewRestore(ctx context.Context, kinds TopicKinds) (RestoreReview, error)
	Directory(ctx context.Context) (Directory, error)
	Holders(ctx context.Context, query HolderQuery) (Holders, error)
	Revocations(ctx context.Context, names []string) (Revoked, error) // without its Date

	// Commit logs a valid change and returns once it is applied. It returns
	// ErrNotPrimary on a backup, or if the view changes first.
	Commit(ctx context.Context, change Change) (Changed, error)
	// Handover makes the primary give way to a replica, or to any that is
	// ready if to is AnyReplica. It may return before the new view starts. On
	// a backup it returns ErrNotPrimary.
	Handover(ctx context.Context, to int) error

	// StartWithout lets a cold start go ahead among these runs, by index. It goes without
	// the replicas that have 0.
	StartWithout(ctx context.Context, runs []uint64) error

	// ConfirmDisks records an operator's confirmation that the group's disks are current.
	ConfirmDisks(ctx context.Context) error
	// TakePlace has a replica's new machine stop waiting for a group to copy from, and start on the disk that it has. That counts as a copy.
	TakePlace() error

	// Revoked reports whether the replica knows a certificate to be revoked.
	Revoked(id pki.Identity) bool
}

// AnyReplica leaves the choice of a successor to the primary.
const AnyReplica = -1

// The errors that keep their identity across the network. Wrap them to add detail.
var (
	ErrNotPrimary = errors.New("not the primary")
	ErrNotServing = errors.New("not serving")
	ErrNotFound   = errors.New("not found")
	ErrInvalid    = errors.New("invalid request")
	ErrForbidden  = errors.New("forbidden")
)
