//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// broadcast sends one fleet command after another to gateways that are woken by TCP, each as soon as all have
// confirmed the last. Every gateway must get every payload in order, and the cluster must count each as delivered.
func broadcast(ctx context.Context, o *options, c *local.Cluster, roles []role, ring *seal.Ring) error {
	control, err := newCommander(c)
	if err != nil {
		return err
	}
	defer control.Close()
	ctx, end := context.WithTimeout(ctx, stepTimeout+o.length)
	defer end()
	group, ctx := errgroup.WithContext(ctx)
	names, heard, turns := make([]string, o.listeners), make(chan time.Time, o.listeners), make(chan struct{}, 256)
	for i := range names {
		names[i] = fmt.Sprint("valve-", i)
		group.Go(func() error { return newValve(names[i], ring).run(ctx, c.Gateways()[0], turns, heard) })
	}
	var waits []time.Duration
	await := func(since time.Time) error {
		for range names {
			select {
			case at := <-heard:
				waits = append(waits, at.Sub(since))
			case <-ctx.Done():
				return group.Wait()
			}
		}
		return nil
	}
	if err := await(time.Now()); err != nil {
		return err
	}
	saved := saveProfiles(ctx, o, roles)
	waits = nil
	before, began := c.Usage()[o.replicas], time.Now()
	for round := 0; time.Since(began) < o.length; round++ {
		id, sent := fmt.Sprint(round), time.Now()
		if _, err := control.Send(ctx, client.Command{ID: id, Topic: "commands/{name}/shed", Recipients: names, Payload: []byte(id)}); err != nil {
			return err
		}
		if err := await(sent); err != nil {
			return err
		}
		if s, err := control.Status(ctx, id); err != nil || s.Delivered != len(names) {
			return errors.Join(err, fmt.Errorf("the fates are %+v", s))
		}
	}
	after, count := c.Usage()[o.replicas], float64(len(waits))
	slices.Sort(waits)
	fmt.Printf("%.0f commands/s; p50 %v, p99 %v; edge %.1f µs a command, %d MiB\n", count/time.Since(began).Seconds(),
		waits[len(waits)/2].Round(time.Millisecond), waits[len(waits)*99/100].Round(time.Millisecond), (after.CPU-before.CPU).Seconds()*1e6/count, after.PeakMemory>>20)
	return saved()
}

func newCommander(c *local.Cluster) (*client.Commander, error) {
	credential, err := issue(c, pki.Identity{Name: "control", Role: pki.RoleGateway, Topics: []string{"commands/"}})
	if err != nil {
		return nil, err
	}
	return client.NewCommander(client.CommanderConfig{Edges: c.Gateways(), Credential: credential})
}

// A valve is a gateway with one TCP connection, and one request under way.
type valve struct {
	prefix []byte
	sender *seal.Sender
	conn   net.Conn
	began  time.Time
	buffer [seal.MaxDatagram]byte
}

func fillRandom(b []byte) { rand.Read(b) }

func newValve(name string, ring *seal.Ring) *valve {
	var pass seal.Pass
	now, prefix := uint32(time.Now().Unix()), "commands/"+name+"/"
	fillRandom(pass.Keys[:])
	pass.Ticket, _ = ring.Issue(now, &seal.Holder{Name: name, Follow: []string{prefix}, Issued: 1, Expires: now + seal.Period, Format5: true}, &pass.Keys, fillRandom)
	return &valve{prefix: []byte(prefix), sender: seal.NewSender(pass, 1, fillRandom), began: time.Now()}
}

// run reports when it heard each command, once it has confirmed that and registered again. It also reports its first registration.
func (v *valve) run(ctx context.Context, edge string, turns chan struct{}, heard chan<- time.Time) (err error) {
	var opened, advanced wire.Positioned
	position := wire.Position{Op: wire.PositionOpen, Name: []byte("commands"), Prefix: v.prefix, Made: wire.MadeWhenever}
	turns <- struct{}{}
	if v.conn, err = new(net.Dialer).DialContext(ctx, "tcp", edge); err == nil {
		context.AfterFunc(ctx, func() { _ = v.conn.Close() })
		_, err = v.conn.Write([]byte{seal.LineMark})
	}
	for err == nil && opened.Result != wire.OK {
		err = v.ask(&position, wire.TypePositioned, &opened)
	}
	<-turns
	position.Op, position.Made = wire.PositionAdvance, opened.Made
	place, heardAt := opened.Place(), time.Now()
	var news wire.News
	for round := 0; err == nil; {
		if !news.Registered {
			err = v.ask(&wire.Listen{After: place.After, Seconds: 3600, Prefix: v.prefix}, wire.TypeNews, &news)
		}
		if err == nil && news.Registered {
			heard <- heardAt
			err = v.receive(wire.TypeNews, &news)
		}
		var delivery wire.Delivery
		collect := wire.Collect{Fetch: wire.Fetch{ID: 1, Limit: 1, Prefix: v.prefix}}
		for collect.SetPlace(place); err == nil && delivery.Result != wire.OK; {
			err = v.ask(&collect, wire.TypeDelivery, &delivery)
		}
		if place = delivery.Place(); err != nil || delivery.Count == 0 {
			continue
		}
		var r wire.Record
		if _, err = r.NextStamped(delivery.Data); string(r.Payload) != fmt.Sprint(round) {
			return fmt.Errorf("%s has %q in place of command %d", v.prefix, r.Payload, round)
		}
		round, heardAt, advanced = round+1, time.Now(), wire.Positioned{}
		for position.SetPlace(place); err == nil && advanced.Result != wire.OK; {
			position.ID++
			err = v.ask(&position, wire.TypePositioned, &advanced)
		}
	}
	return err
}

type decoder interface{ Decode([]byte) error }

func (v *valve) clock() seal.Clock {
	return seal.Clock{Now: time.Since(v.began), Unix: uint32(time.Now().Unix())}
}

func (v *valve) ask(m wire.Message, want wire.Type, answer decoder) error {
	if _, err := v.conn.Write(seal.AppendToLine(nil, v.sender.Seal(nil, v.clock(), 0, m.Append(nil)))); err != nil {
		return err
	}
	v.sender.Stand(int(wire.Flag(want == wire.TypeNews, 1))) // a registration outlasts the other requests
	return v.receive(want, answer)
}

func (v *valve) receive(want wire.Type, answer decoder) error {
	for {
		if _, err := io.ReadFull(v.conn, v.buffer[:2]); err != nil {
			return err
		}
		datagram := v.buffer[:min(le.Uint16(v.buffer[:]), seal.MaxDatagram)]
		if _, err := io.ReadFull(v.conn, datagram); err != nil {
			return err
		}
		switch r := v.sender.Open(v.clock(), datagram); {
		case r.Kind == seal.Answered && r.Frame.Type() == want:
			return answer.Decode(r.Frame.Body())
		case r.Kind == seal.Ignored || r.Kind == seal.Answered && r.Frame.Type() == wire.TypeHeld: // which an answer may overtake
		default:
			return fmt.Errorf("%s was answered %+v", v.prefix, r)
		}
	}
}
