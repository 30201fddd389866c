package observe

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/audited"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// consumer plays one of the scenario's consumers, with a reader for each source.
type consumer struct {
	o       *Observer
	spec    *scenario.Consumer
	breaks  []span // when it is not reading, by beginning
	limiter *rate.Limiter
	sources []source

	mu     sync.Mutex
	result record.Consumer
}

type span struct{ from, to time.Duration }

type source struct {
	through atomic.Uint64 // its saved position
	cursor  client.Cursor // takes the place of that in a run with splits
	err     error
}

// chunk is the most records that are processed at one instant.
const chunk = 1024

func (o *Observer) newConsumer(index int) *consumer {
	spec := &o.s.Consumers[index]
	c := &consumer{o: o, spec: spec, sources: make([]source, len(spec.Sources)), limiter: rate.NewLimiter(rate.Inf, chunk)}
	c.result.Sources = make([]record.Sequence, len(spec.Sources))
	if speed := spec.Speed / float64(o.route.last.Map.Count()); !math.IsInf(speed, 1) { // each replication group has its part
		// A second may hold a full burst as well as the steady rate.
		burst := min(chunk, max(1, int(speed/100)))
		c.limiter = rate.NewLimiter(rate.Limit(speed-float64(burst-1)), burst)
	}
	for i := range c.sources {
		c.sources[i].through.Store(o.after)
	}
	c.breaks = []span{{0, scenario.Seconds(spec.Start)}}
	for _, e := range o.s.Events {
		if e.On == scenario.OnConsumer && e.Index == index && e.At.Lo < o.s.Duration {
			c.breaks = append(c.breaks, span{scenario.Seconds(e.At.Lo), scenario.Seconds(min(e.At.Lo+e.Length.Lo, o.s.Duration))})
		}
	}
	slices.SortStableFunc(c.breaks, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	return c
}

// run reads one source. After a break it starts afresh from its saved position.
func (c *consumer) run(ctx context.Context, i int) {
	for n, pause := range c.breaks {
		if link.Sleep(ctx, pause.to-c.o.now()) != nil {
			return
		}
		reading, cancel := ctx, context.CancelFunc(func() {})
		if n+1 < len(c.breaks) {
			reading, cancel = context.WithDeadline(ctx, c.o.start.Add(c.breaks[n+1].from))
		}
		read := c.read
		if c.o.route.grows {
			read = c.readAllGroups
		}
		if err := read(reading, i); reading.Err() == nil {
			c.sources[i].err = err
		}
		cancel()
	}
}

func (c *consumer) read(ctx context.Context, i int) error {
	position := &c.sources[i].through
	reader, err := c.o.reader(client.ConsumerConfig{Prefix: c.o.s.Groups[c.spec.Sources[i]].Prefix(), After: position.Load()})
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	process := func(records []client.Record, _ uint64) { c.process(i, records) }
	for {
		batch, err := reader.Next(ctx)
		if err != nil {
			return err
		}
		for records := range slices.Chunk(batch.Records, c.limiter.Burst()) {
			if err := link.Sleep(ctx, c.limiter.ReserveN(time.Now(), len(records)).Delay()); err != nil {
				return err
			}
			c.o.take(records, records[len(records)-1].Commit, position, process)
		}
		c.o.take(nil, batch.Through, position, process)
		if batch.CaughtUp {
			_ = link.Sleep(ctx, pollInterval/2)
		}
	}
}

// readAllGroups is read for a run with splits, which the client must follow by itself. The cluster is new, so it begins at the oldest record.
func (c *consumer) readAllGroups(ctx context.Context, i int) error {
	s, last := &c.sources[i], c.o.route.last
	reader, err := client.NewConsumer(client.ConsumerConfig{
		Edges: c.o.edges, Transport: &client.TLSTransport{Config: c.o.tls}, Prefix: c.o.s.Groups[c.spec.Sources[i]].Prefix(), Cursor: new(s.cursor),
	})
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	for {
		batch, err := reader.Next(ctx)
		if err != nil {
			return err
		}
		for records := range slices.Chunk(c.o.route.own(batch.Records, false), c.limiter.Burst()) {
			if err := link.Sleep(ctx, c.limiter.ReserveN(time.Now(), len(records)).Delay()); err != nil {
				return err
			}
			c.process(i, records)
			s.cursor = batch.CursorAt(&records[len(records)-1])
		}
		if s.cursor = batch.Cursor; batch.ServedBy == last.Group {
			s.through.Store(batch.Through)
		}
	}
}

func (c *consumer) process(i int, records []client.Record) {
	if len(records) == 0 {
		return
	}
	var stored, seen uint64
	for _, group := range c.spec.Sources {
		stored += c.o.log.count(group)
	}
	lag := c.o.log.age(records[0].Commit, c.o.now())
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.result.Sources {
		seen += s.Count
	}
	c.result.MostBehind = max(c.result.MostBehind, stored-min(stored, seen))
	before := c.result.Sources[i].Count
	for r := range records {
		if !scenario.IsEarlier(records[r].Payload) {
			audit.Extend(&c.result.Sources[i], audited.Record(&records[r]))
		}
	}
	if n := c.result.Sources[i].Count - before; n > 0 {
		c.result.Lag.AddMany(lag, n)
	}
}

func (c *consumer) close(found *record.Findings) record.Consumer {
	for i := range c.sources {
		c.result.Unfinished = c.result.Unfinished || c.sources[i].through.Load() < c.o.end
		if err := c.sources[i].err; err != nil {
			found.Add(audit.ConsumerWrong, "%s could not read: %v", c.spec.Name, err)
		}
	}
	return c.result
}
