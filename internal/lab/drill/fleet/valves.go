package fleet

import (
	"context"
	"crypto/tls"
	"iter"
	"math/rand/v2"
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

// valves is a shard's share of the gateways of one [[orders]] table. Each is a whole client, or in a warm run mostly an ear.
type valves struct {
	room        *controlRoom
	credentials []*tls.Config // nil for an ear
	stop        context.CancelFunc
	running     sync.WaitGroup
}

func newValves(shard *Shard, index, of int) (all []*valves, err error) {
	for table := range shard.s.Orders {
		spec, v := &shard.s.Orders[table], new(valves)
		var names []string
		for i := index; i < spec.Count; i += of {
			name := spec.Gateway(i)
			if i%shard.s.ValveStride(spec) != 0 {
				names, v.credentials = append(names, name), append(v.credentials, nil)
				continue
			}
			issued, err := shard.authority.Issue(valveIdentity(name))
			if err != nil {
				return nil, err
			}
			names, v.credentials = append(names, name), append(v.credentials, issued.ClientTLS(pki.RoleEdge))
		}
		if v.room, err = newControlRoom(shard, spec, index, names); err != nil {
			return nil, err
		}
		v.room.delay = spec.Spread * float64(index) / float64(of)
		all = append(all, v)
	}
	return all, nil
}

func valveIdentity(name string) pki.Identity {
	return pki.Identity{Name: name, Role: pki.RoleGateway, Topics: []string{name + "/"}, Follow: []string{scenario.OrderPrefix + name + "/"}}
}

// powerOf draws one gateway's turns with and without power, without end.
func (c *controlRoom) powerOf(i int) iter.Seq2[bool, time.Duration] {
	return func(yield func(on bool, length time.Duration) bool) {
		if c.spec.Off == 0 {
			yield(true, record.Forever)
			return
		}
		dice := rand.New(rand.NewPCG(c.shard.s.Seed, wire.ReaderOf(wire.KeyOf(c.names[i]))))
		means := map[bool]float64{true: c.spec.On, false: c.spec.Off}
		for on := dice.Float64()*(c.spec.On+c.spec.Off) <= c.spec.On; yield(on, scenario.Seconds(means[on]*dice.ExpFloat64())); {
			on = !on
		}
	}
}

func (v *valves) start(ctx context.Context) {
	shard := v.room.shard
	ctx, v.stop = context.WithTimeout(ctx, scenario.Seconds(shard.s.Duration+shard.s.Drain)+tidyTime-shard.now())
	v.room.start(ctx)
	for i, credential := range v.credentials {
		if credential != nil {
			v.running.Go(func() { v.live(ctx, i) })
		}
	}
}

// live runs one gateway through its power cuts.
func (v *valves) live(ctx context.Context, i int) {
	for on, length := range v.room.powerOf(i) {
		if ctx.Err() != nil {
			return
		}
		if !on {
			_ = link.Sleep(ctx, length)
			continue
		}
		powered, cut := context.WithTimeout(ctx, length)
		v.room.powered(i, true)
		err := v.listen(powered, i)
		v.room.powered(i, false)
		failed := powered.Err() == nil
		if cut(); failed {
			v.room.mu.Lock()
			v.room.found.Add(audit.ConsumerWrong, "%s could not read: %v", v.room.names[i], err)
			v.room.mu.Unlock()
			return
		}
	}
}

func (v *valves) listen(ctx context.Context, i int) error {
	room, began := v.room, time.Now()
	config := client.ConsumerConfig{Prefix: scenario.OrderPrefix + room.names[i] + "/", Name: "commands", KeepAlive: client.DefaultGatewayKeepAlive}
	consumer, err := room.shard.audience.connect(v.credentials[i], true, config)
	if err != nil {
		return err
	}
	defer func() { _ = consumer.Close() }()
	for {
		batch, err := consumer.Next(ctx)
		if err != nil {
			return err
		}
		for _, r := range batch.Records {
			lag := time.Since(r.Time)
			if r.Time.Before(began) {
				lag = -1
			}
			acted := time.Now()
			if r.Stale() {
				acted = began // it has had the payload, and does not act on it
			}
			room.heard(i, r.Payload, r.Commit, acted, lag)
		}
		if len(batch.Records)+len(batch.Expired) > 0 {
			if err := consumer.Commit(ctx, batch.Through); err != nil {
				return err
			}
			room.confirmed(i, batch.Through)
		}
	}
}

// finish lets the last command be heard, and adds the audit to a shard's record.
func (v *valves) finish(ctx context.Context, result *record.Shard) {
	v.room.calls.Wait()
	_ = link.Sleep(ctx, time.Second) // the audit reports the context's end
	v.stop()
	v.running.Wait()
	ctx, cancel := context.WithTimeout(ctx, 3*tidyTime)
	defer cancel()
	v.room.audit(ctx)
	result.Orders = append(result.Orders, v.room.result)
	result.Findings.Merge(v.room.found)
}
