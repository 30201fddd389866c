package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// wellBefore is how long before its expiry a confirmation must be stored to count as a delivery.
	wellBefore = 2*time.Second + clockSlack
	// lingering is how long an edge may go on serving the read of a gateway that has lost power, since it may be frozen.
	lingering = time.Minute
)

// A controlRoom sends and cancels fleet commands. Its gateways tell it what they see, and at the end it
// holds each fate against that. They are numbered as in its list of names. It is safe for concurrent use.
type controlRoom struct {
	shard     *Shard
	spec      *scenario.Orders
	names     []string
	delay     float64 // its turn within the scenario's spread, in seconds
	commander *client.Commander
	calls     sync.WaitGroup

	mu     sync.Mutex
	orders map[string]*order
	// offSince has when each gateway lost power, or record.Forever while it has some.
	offSince []time.Duration
	result   record.Orders
	found    record.Findings
}

type order struct {
	began     time.Time
	expires   time.Time
	cancelled bool // that has been asked for
	ended     bool // and has succeeded
	stored    bool // for every recipient
	seen      []audit.Sighting
}

func newControlRoom(shard *Shard, spec *scenario.Orders, index int, names []string) (*controlRoom, error) {
	name := fmt.Sprintf("%s%s-control-%d%s0", scenario.Root, spec.Name, index, wire.GroupSuffix)
	issued, err := shard.authority.Issue(pki.Identity{Name: name, Role: pki.RoleGateway, Priority: true, Topics: []string{scenario.OrderPrefix + scenario.Root}})
	if err != nil {
		return nil, err
	}
	credential, err := client.ParseCredential(issued.PEM())
	if err != nil {
		return nil, err
	}
	c := &controlRoom{shard: shard, spec: spec, names: names, orders: map[string]*order{}, offSince: make([]time.Duration, len(names))}
	for i := range c.offSince {
		c.offSince[i] = -lingering
	}
	c.result.Fates = map[string]int{}
	c.commander, err = client.NewCommander(client.CommanderConfig{Edges: shard.edges, Credential: credential})
	return c, err
}

// start sends the scenario's commands in the background.
func (c *controlRoom) start(ctx context.Context) {
	c.calls.Go(func() {
		for n, at := 0, c.spec.First+c.delay; at < c.shard.s.Duration && len(c.names) > 0; n, at = n+1, at+c.spec.Every {
			if link.Sleep(ctx, scenario.Seconds(at)-c.shard.now()) != nil {
				return
			}
			id, o := client.NewCommandID(), &order{began: time.Now(), expires: time.Now().Add(scenario.Seconds(c.spec.Life)), seen: make([]audit.Sighting, len(c.names))}
			c.mu.Lock()
			c.orders[id] = o
			for i, now := 0, c.shard.now(); i < len(o.seen); i++ {
				o.seen[i].Asked = c.offSince[i] > now-lingering
			}
			c.mu.Unlock()
			c.calls.Go(func() { c.send(ctx, id, o) })
			if n%2 == 1 && c.spec.CancelAfter > 0 {
				c.calls.Go(func() { c.cancel(ctx, id, o) })
			}
		}
	})
}

func (c *controlRoom) send(ctx context.Context, id string, o *order) {
	began := time.Now()
	_, err := c.commander.Send(ctx, client.Command{ID: id, Topic: scenario.OrderPrefix + "{name}/shed", Recipients: c.names, Payload: []byte(id), Expires: o.expires})
	c.mu.Lock()
	defer c.mu.Unlock()
	if o.stored = err == nil; o.stored {
		c.result.Send.Add(time.Since(began))
	} else if ended := o.cancelled || time.Until(o.expires) < wellBefore; !ended || !errors.Is(err, client.ErrRefused) {
		c.found.Add(audit.Unfinished, "command %s of %s was not sent: %v", id, c.spec.Name, err)
	}
}

func (c *controlRoom) cancel(ctx context.Context, id string, o *order) {
	_ = link.Sleep(ctx, scenario.Seconds(c.spec.CancelAfter)) // Cancel reports the context's end
	c.mu.Lock()
	o.cancelled = true
	c.mu.Unlock()
	began := time.Now()
	_, reached, err := c.commander.Cancel(ctx, id)
	took, named := time.Since(began), fatesByName(reached)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil && !errors.Is(err, client.ErrNoCommand) {
		c.found.Add(audit.Unfinished, "command %s of %s was not cancelled: %v", id, c.spec.Name, err)
		return
	}
	c.result.Cancel.Add(took)
	o.ended = true
	for i, name := range c.names {
		o.seen[i].Spared = named[name] == ""
	}
}

func fatesByName(lists map[client.Fate][]string) map[string]client.Fate {
	fates := map[string]client.Fate{}
	for fate, names := range lists {
		for _, name := range names {
			fates[name] = fate
		}
	}
	return fates
}

// powered is called before a gateway first asks for records, and after it has lost power.
func (c *controlRoom) powered(gateway int, on bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.offSince[gateway] = c.shard.now(); !on {
		return
	}
	c.offSince[gateway] = record.Forever
	for _, o := range c.orders {
		o.seen[gateway].Asked = o.seen[gateway].Asked || !o.ended
	}
}

// heard is called when a gateway is handed a payload. Its client must have checked the expiry after
// notBefore. The lag is left out of the figures if it is negative.
func (c *controlRoom) heard(gateway int, payload []byte, commit uint64, notBefore time.Time, lag time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	o := c.orders[string(payload)]
	if o == nil {
		return // an earlier drill's
	}
	seen := &o.seen[gateway]
	if seen.Commit == 0 && lag >= 0 {
		c.result.Lag.Add(lag)
		c.result.Reach.Add(time.Since(o.began))
	}
	seen.Twice, seen.Late = seen.Twice || seen.Commit != 0 && seen.Commit != commit, seen.Late || notBefore.After(o.expires)
	seen.Commit = commit
}

// confirmed is called when a gateway's position has been stored.
func (c *controlRoom) confirmed(gateway int, through uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, o := range c.orders {
		if seen := &o.seen[gateway]; seen.Commit != 0 && seen.Commit <= through && !o.cancelled && time.Until(o.expires) > wellBefore {
			seen.Confirmed = true
		}
	}
}

// audit must follow the end of every call and every gateway.
func (c *controlRoom) audit(ctx context.Context) {
	defer c.commander.Close()
	for id, o := range c.orders {
		lists, err := c.commander.Recipients(ctx, id, "all")
		if err != nil && (o.stored || !errors.Is(err, client.ErrNoCommand)) {
			c.found.Add(audit.Unfinished, "the recipients of command %s could not be listed: %v", id, err)
			continue
		}
		c.result.Commands++
		fates := fatesByName(lists)
		for i, name := range c.names {
			fate := fates[name]
			if fate == "" && !o.stored {
				fate = client.FateCancelled // or it expired, before this part was stored
			} else {
				c.result.Fates[fate]++
			}
			if wrong := o.seen[i].Contradicts(fate); wrong != "" || fate == "" {
				c.found.Add(audit.WrongFate, "the fate of command %s at %s is %q: %s", id, name, fate, wrong)
			}
		}
	}
}
