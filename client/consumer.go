package client

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// prefetch is how many batches may wait for Next.
const prefetch = 2

// Errors that end a [Consumer], for errors.Is. So do [ErrRejected] and [ErrClosed].
var (
	ErrTruncated    = errors.New("records that were not yet read have been dropped")
	ErrOtherCluster = errors.New("the position belongs to another cluster")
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
	// starts from its position, and any other from the oldest retained record.
	After uint64
	// Cluster, if set, is the [Batch.Cluster] that came with After.
	Cluster string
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

// A Batch is a run of records in commit order. Its slices, payloads included,
// are valid until the next call of [Consumer.Next].
type Batch struct {
	Records []Record
	// Through is the position after this batch: no matching record at or below
	// it remains to be read.
	Through uint64
	// Cluster identifies the cluster in which Through has its meaning.
	Cluster string
	// CaughtUp reports that the replica had applied nothing beyond Through.
	CaughtUp bool
}

// A Consumer follows a topic prefix in commit order. It reads ahead, and
// reconnects by itself. Calls of Next must not overlap; the other methods may
// be called at any time.
type Consumer struct {
	cfg     ConsumerConfig
	ctx     context.Context // ends at Close
	cancel  context.CancelCauseFunc
	fetcher sync.WaitGroup
	start   sync.Once
	fetched chan fetched // closed when fetching has ended, with err
	err     error
	reads   exchange

	opened      atomic.Bool // the named position has been made or found
	positionsMu sync.Mutex
	positions   exchange // on a connection of its own, so that a long poll delays no Commit

	frame   *[]byte // behind the last batch
	records []Record
}

// NewConsumer returns a consumer. It connects at the first call of Next.
func NewConsumer(cfg ConsumerConfig) (*Consumer, error) {
	switch {
	case len(cfg.Prefix) > wire.MaxTopic:
		return nil, fmt.Errorf("a prefix has at most %d bytes, not %d", wire.MaxTopic, len(cfg.Prefix))
	case len(cfg.Name) > wire.MaxName:
		return nil, fmt.Errorf("a position's name has at most %d bytes, not %d", wire.MaxName, len(cfg.Name))
	case cfg.Replica != nil && (*cfg.Replica < 0 || *cfg.Replica >= math.MaxUint8):
		return nil, fmt.Errorf("there is no replica %d", *cfg.Replica)
	}
	edges, err := newEdges(cfg.Edges, cfg.Credential, pki.RoleConsumer, cfg.Transport)
	if err != nil {
		return nil, err
	}
	c := &Consumer{cfg: cfg, fetched: make(chan fetched, prefetch)}
	c.reads.edges, c.positions.edges = edges, edges
	if cfg.Cluster != "" {
		id, err := hex.DecodeString(cfg.Cluster)
		if err != nil || len(id) != 16 {
			return nil, fmt.Errorf("cluster %q is not 32 hex digits", cfg.Cluster)
		}
		c.reads.cluster, c.positions.cluster = (*[16]byte)(id), (*[16]byte)(id)
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	return c, nil
}

// Next returns the next batch. A batch may be empty: the first one that catches
// up is returned promptly, and later ones at least every few seconds. If ctx
// ends, nothing is skipped and Next can be called again. Other errors are final.
func (c *Consumer) Next(ctx context.Context) (Batch, error) {
	c.start.Do(func() {
		c.fetcher.Go(func() {
			defer close(c.fetched)
			defer c.reads.hangUp()
			c.err = c.fetch()
		})
	})
	if c.frame != nil {
		frameCopies.Put(c.frame)
		c.frame = nil
	}
	select {
	case <-ctx.Done():
		return Batch{}, c.reads.explain(ctx.Err())
	case <-c.ctx.Done():
		return Batch{}, context.Cause(c.ctx)
	case f, ok := <-c.fetched:
		if c.ctx.Err() != nil {
			return Batch{}, context.Cause(c.ctx)
		}
		if !ok {
			return Batch{}, c.err
		}
		c.frame = f.frame
		var err error
		if c.records, err = decodeRecords(c.records[:0], &f.head); err != nil {
			c.cancel(err)
			return Batch{}, err
		}
		f.batch.Records = c.records
		return f.batch, nil
	}
}

// decodeRecords allocates once: all topics and names share one string.
func decodeRecords(records []Record, m *wire.Records) ([]Record, error) {
	var names strings.Builder
	names.Grow(min(int(m.Count)*32, len(m.Data)))
	intern := func(b []byte) string {
		names.Write(b)
		return names.String()[names.Len()-len(b):]
	}
	var r wire.Record
	for data := m.Data; len(data) > 0; {
		var err error
		if data, err = r.Next(data); err != nil {
			return nil, err
		}
		records = append(records, Record{
			Commit: r.Commit, Topic: intern(r.Topic), Offset: r.Offset,
			Credential: intern(r.Credential), Session: r.Session, Request: r.Request, Payload: r.Payload,
		})
	}
	if len(records) != int(m.Count) {
		return nil, fmt.Errorf("%w: %d records where %d were announced", wire.ErrMalformed, len(records), m.Count)
	}
	return records, nil
}

// Close disconnects. It leaves a named position where it was last committed.
func (c *Consumer) Close() error {
	c.cancel(ErrClosed)
	c.start.Do(func() {})
	c.fetcher.Wait()
	c.positionsMu.Lock()
	defer c.positionsMu.Unlock()
	c.positions.hangUp()
	return nil
}
