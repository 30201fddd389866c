package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The defaults of [ConsumerConfig.KeepAlive], and its limits.
const (
	DefaultKeepAlive        = 2 * time.Second
	DefaultGatewayKeepAlive = 210 * time.Second
	MinKeepAlive            = 100 * time.Millisecond
	MaxKeepAlive            = 25 * time.Minute
)

// stretchBytes is how much each connection of a consumer that is far behind reads in its turn.
// A share reads its part of that, so that its stretches stay near those of the other shares.
const stretchBytes = 8 << 20

// Going over to stretches takes three handshakes, and wastes the 16 MiB that the edge has read ahead.
// That costs about spreadAfter, so a consumer does it only once it has been behind for as long.
const spreadAfter = 100 * time.Millisecond

// Errors that end a [Consumer], for errors.Is. So do [ErrRejected] and [ErrClosed].
var (
	ErrTruncated    = consumer.ErrTruncated
	ErrOtherCluster = consumer.ErrOtherCluster
	ErrFenced       = consumer.ErrFenced
	ErrGroups       = consumer.ErrGroups
	ErrDamaged      = consumer.ErrDamaged
)

// ErrMayHaveMissed is the [ErrTruncated] of a cluster that has dropped records, and no longer knows whether the consumer had read them all.
var ErrMayHaveMissed = consumer.ErrMayHaveMissed

// ErrUnread refuses a commit that would pass unread records: see [ConsumerConfig.Since].
var ErrUnread = consumer.ErrUnread

// ConsumerConfig describes a [Consumer]. Edges and Credential are required.
type ConsumerConfig struct {
	Edges []string
	// Credential is a consumer's, or that of a gateway with the right to follow Prefix.
	Credential *Credential
	// Prefix selects the topics that begin with it.
	Prefix string
	// Name, if set, is a position kept in the cluster. The cluster retains the
	// records that a named consumer has yet to commit.
	Name string
	// Share, if set, selects one part of the gateways, so that several workers can divide the
	// prefix. Each share of a Name has its own position, and one reader at a time: a second
	// one ends the first with [ErrFenced]. The workers use credentials of one name.
	Share Share
	// AllGroups says that the program goes by [Batch.Cursor] and [Consumer.CommitCursor], and
	// not by Through and Commit. Setting Cursor says so too. A cluster of several groups refuses
	// any other consumer with [ErrGroups], but for a gateway's, which reads only commands.
	AllGroups bool
	// Cursor, if set, is a position that the program keeps itself: a [Batch.Cursor], or
	// the empty one to start at the oldest retained record. The reading starts there,
	// wherever the named position is.
	Cursor *Cursor
	// Rewind says that an empty Cursor only chooses where a named consumer begins. After a restore
	// or a salvage it then goes back to its named position, in place of [ErrOtherCluster].
	Rewind bool
	// After is the commit number to read after, in place of Cursor. If it is 0, a named
	// consumer starts from its position, and any other from the oldest retained record.
	After uint64
	// Cluster, if set, is the [Batch.Cluster] that came with After.
	Cluster string
	// Since, if set, passes over the records whose time is earlier. If the named position
	// had yet to pass some of those, a commit fails with [ErrUnread], unless SkipUnread is set.
	Since      time.Time
	SkipUnread bool
	// SkipReleased goes on with the records that remain when some that the consumer has
	// yet to read are gone, and says so in [Batch.Released]. Without it that is [ErrTruncated].
	SkipReleased bool
	// Replica, if set, is the index of the only replica to read from.
	Replica *int
	// KeepAlive is the longest that an idle consumer goes without reading. It sets what that costs in data, and
	// how soon it notices a link that has died without a word. Records come at once, whatever it is. The default is
	// [DefaultKeepAlive]. A gateway that can be woken needs none: by default it only checks its link, every seven minutes,
	// and Next returns an empty batch that has not caught up in each [DefaultGatewayKeepAlive].
	// With 14 seconds or less, a gateway keeps its TLS connection.
	KeepAlive time.Duration
	// Wake is how a gateway's consumer learns of a record while it is idle.
	Wake Wake
	// Publisher, if set, is the same gateway's client. The consumer borrows its ticket, which
	// spares a handshake, and learns from the answers to its writes whether records wait.
	Publisher *Client
	// OnTrouble is told why, when no edge has served the consumer for five seconds,
	// and then once a minute. It gets nil when that is over. The consumer goes
	// on trying meanwhile. The default writes to [slog.Default].
	OnTrouble func(error)
	// Transport replaces the default [TLSTransport].
	Transport Transport
}

// A Consumer follows a topic prefix in commit order, in each of the cluster's groups.
// It reads ahead, over several connections while it is far behind, and reconnects by itself.
// Calls of Next must not overlap; the other methods may be called at any time.
type Consumer struct {
	stopRenewing func(patience time.Duration)

	cfg ConsumerConfig

	mu      sync.Mutex
	steady  steady.Clock
	merge   *consumer.Merge
	changed change // the core may have a batch or a finished operation
	closed  bool
	consumerLink
	sealedLink

	// Next's own.
	frame   []byte // behind the last batch
	records []Record
	hint    string // until it has been given, or a record has come
	broken  error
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
	case cfg.Share != Share{} && !cfg.Share.valid():
		return nil, fmt.Errorf("there is no share %v: they count from 0, and a prefix has at most %d", cfg.Share, wire.MaxShares)
	case cfg.KeepAlive != 0 && (cfg.KeepAlive < MinKeepAlive || cfg.KeepAlive > MaxKeepAlive):
		return nil, fmt.Errorf("a keep-alive is from %v to %v, not %v", MinKeepAlive, MaxKeepAlive, cfg.KeepAlive)
	}
	role, keepAlive, stretch := pki.RoleConsumer, DefaultKeepAlive, stretchBytes/max(1, cfg.Share.Count)
	if len(identityOf(cfg.Transport, cfg.Credential).Follow) > 0 {
		role, keepAlive, stretch = pki.RoleGateway, DefaultGatewayKeepAlive, 0
	}
	edges, err := newEdges(cfg.Edges, cfg.Credential, role, cfg.Transport)
	if err != nil {
		return nil, err
	}
	config := consumer.Config{
		Prefix: cfg.Prefix, Name: cfg.Name,
		KeepAlive: cmp.Or(cfg.KeepAlive, keepAlive), Edges: len(cfg.Edges), StretchBytes: stretch, SpreadAfter: spreadAfter,
		Rejected: ErrRejected, Random: rand.Uint64,
		SkipReleased: cfg.SkipReleased, Rewinds: cfg.Rewind, Gateway: role == pki.RoleGateway, IsReplaced: edges.succession.isReplaced,
	}
	if config.Wake, err = cfg.wakeConfig(edges.transport); err != nil {
		return nil, err
	}
	config.Thrifty = cfg.KeepAlive == 0
	if cfg.Replica != nil {
		config.Replica = uint8(*cfg.Replica + 1)
	}
	start, err := cfg.start()
	if err != nil {
		return nil, err
	}
	config.Since = max(wire.Since(cfg.Since), start.Since)
	config.Claim.Share = wire.Share{Index: uint16(cfg.Share.Index), Count: uint16(cfg.Share.Count)}
	if cfg.Share.Count != 0 && cfg.Name != "" {
		config.Claim.Holder = wire.NewHolder(time.Now().UnixMilli(), rand.Uint32())
	}
	config.Cluster, config.Own, config.SkipUnread = start.Cluster, cfg.Cursor != nil, cfg.SkipUnread
	if cfg.OnTrouble == nil {
		cfg.OnTrouble = func(err error) {
			if err != nil {
				slog.Warn("harrowgate: the consumer is not being served, and goes on trying", "prefix", cfg.Prefix, "error", err)
			}
		}
	}
	c := &Consumer{cfg: cfg, steady: steady.New(steady.Unslewed()), merge: consumer.NewMerge(config, start.Groups, cfg.AllGroups || cfg.Cursor != nil), hint: wire.WildcardHint(cfg.Prefix)}
	c.groups, c.bulk = []*tracks{{&track{edges: edges}}}, role == pki.RoleConsumer
	c.addGroups()
	c.stopRenewing = edges.keepRenewing(cfg.Credential)
	if cfg.Publisher != nil {
		cfg.Publisher.follow(c, true)
	}
	return c, nil
}

// Next returns the next batch. A batch may be empty: the first one that catches
// up is returned promptly, and later ones at least once in each KeepAlive. If ctx
// ends, nothing is skipped and Next can be called again. Other errors are final.
func (c *Consumer) Next(ctx context.Context) (Batch, error) {
	recycle(c.frame)
	c.frame = nil
	if c.broken != nil {
		return Batch{}, c.broken
	}
	var batch Batch
	var taken consumer.Batch
	moment := taking{consumer: c}
	err := c.await(ctx, c.merge.Start, func() (ok bool, err error) {
		taken, batch.ServedBy, ok, err = c.merge.Take(c.now())
		if ok {
			moment.wall, moment.steady = time.Now(), c.now()
			moment.sinceFetch = taken.SinceFetch(moment.steady)
			c.frame, batch.Group, batch.Groups = taken.Frame, c.merge.Writer(batch.ServedBy, &taken), c.merge.Groups()
			batch.Cursor = Cursor(c.merge.Cursor(&taken.Cluster).String())
		}
		if ok && !taken.CaughtUp && batch.Groups > 1 {
			batch.Awaited = c.merge.Awaited()
		}
		c.drive()
		return ok, err
	})
	if err != nil {
		return Batch{}, err
	}
	c.records, batch.Expired, c.broken = decodeRecords(c.records[:0], &taken.Delivery, moment)
	if c.broken != nil {
		return Batch{}, c.broken
	}
	batch.Records, batch.Through, batch.Cluster = c.records, uint64(taken.Through), hex.EncodeToString(taken.Cluster[:])
	batch.CaughtUp, batch.Released, batch.Rewound = taken.CaughtUp, taken.Released, taken.Rewound
	batch.MayHaveMissed, batch.accepted = taken.Released && !taken.Sure, taken.Accepted
	if taken.Count > 0 {
		c.hint = ""
	} else if batch.CaughtUp {
		batch.Hint, c.hint = c.hint, ""
	}
	return batch, nil
}

// Receiving returns the groups from which part of an answer has arrived within the last period. On a slow link
// one batch can take minutes, so a program whose call has timed out can tell by this whether the cluster is silent.
func (c *Consumer) Receiving(period time.Duration) (groups []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for group := range c.merge.Groups() {
		if last := c.merge.Core(group).Flowed(); last != 0 && c.now()-last < period {
			groups = append(groups, group)
		}
	}
	return groups
}

// await calls begin, and then done after each change until it returns true or an
// error. Both run with the consumer locked.
func (c *Consumer) await(ctx context.Context, begin func(), done func() (bool, error)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	begin()
	if !c.closed {
		c.drive()
	}
	for {
		switch {
		case c.closed:
			return ErrClosed
		case ctx.Err() != nil:
			return explain(ctx.Err(), cmp.Or(c.trouble(), c.groups[0][0].edges.trouble))
		}
		if ok, err := done(); ok || err != nil {
			return err
		}
		c.changed.wait(ctx, &c.mu)
	}
}

// Close disconnects. It leaves a named position where it was last committed.
// If a full disk has declined the last commit, it first waits up to two seconds for that, and fails if it is not stored.
func (c *Consumer) Close() error {
	defer c.stopRenewing(renewalGrace)
	err := c.flushDeclined()
	if c.cfg.Publisher != nil {
		c.cfg.Publisher.follow(c, false)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range c.merge.Core(0).Leave() {
		if !c.closed {
			c.performSealed(&a)
		}
	}
	c.closed = true
	c.closeSealed()
	for _, tracks := range c.groups {
		for _, l := range tracks {
			if l != nil {
				l.hangUp()
			}
		}
	}
	if c.timer != nil {
		c.timer.Stop()
	}
	c.changed.broadcast()
	return err
}
