package client

import (
	"context"
	"errors"
)

// ConsumerConfig describes a [Consumer]. Edges and Credential are required.
type ConsumerConfig struct {
	Edges      []string
	Credential *Credential
	// Prefix selects the topics that begin with it.
	Prefix string
	// Name, if set, is a position kept in the cluster. The cluster retains the
	// records that a named consumer has yet to commit.
	Name string
	// After is the commit number to read after. If it is 0, a named consumer
	// starts from its position, and any other from the first record.
	After uint64
	// Replica, if set, is the index of the only replica to read from.
	Replica *int
	// Transport replaces the default [TLSTransport].
	Transport Transport
}

// A Record is one write that took effect.
type Record struct {
	Commit     uint64
	Topic      string
	Offset     uint64
	Credential string
	Session    uint64
	Request    uint64
	Payload    []byte
}

// A Batch is a run of records in commit order. It is valid until the next call
// of [Consumer.Next].
type Batch struct {
	Records []Record
	// Through is the position after this batch: no matching record at or below
	// it remains to be read.
	Through uint64
	// CaughtUp reports that the replica had applied nothing beyond Through.
	CaughtUp bool
}

// A Consumer follows a topic prefix in commit order, reconnecting by itself.
type Consumer struct{}

// NewConsumer returns a consumer. It connects at the first call of Next.
func NewConsumer(cfg ConsumerConfig) (*Consumer, error) { return nil, errors.ErrUnsupported }

// Next returns the next batch. A batch may be empty: the first one that catches
// up is returned at once, and later ones at least every few seconds.
func (c *Consumer) Next(ctx context.Context) (Batch, error) { return Batch{}, errors.ErrUnsupported }

// Commit stores the named position in the cluster.
func (c *Consumer) Commit(ctx context.Context, through uint64) error { return errors.ErrUnsupported }

// Close disconnects.
func (c *Consumer) Close() error { return nil }
