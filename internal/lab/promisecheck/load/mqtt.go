package load

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

// mqttLeaves end the topics of MQTT messages. The subscriber wants the first, and the late listener the second.
var mqttLeaves = [2]string{"a", "b"}

// An mqttPublisher follows the standard as awkwardly as it can. It reuses packet ids at once, for equal
// payloads too, and changes edges with messages on their way, often leaving the old connection open.
type mqttPublisher struct {
	*author
	five bool
	qos  int
	leaf string

	messages   []*history.Message
	unfinished []*flight // oldest first
}

type flight struct {
	*history.Message
	id uint16
}

// dialMQTT keeps trying edges. It returns nil once ctx has ended.
func (r *run) dialMQTT(ctx context.Context, credential string, config *tls.Config, five, again bool) *raw.MQTT {
	for ctx.Err() == nil {
		conn, err := raw.DialMQTT(ctx, r.cluster.MQTT[rand.IntN(len(r.cluster.MQTT))], config, five)
		if err != nil {
			rig.Sleep(ctx, 50*time.Millisecond)
			continue
		}
		if again {
			r.log.Add(history.Event{Resumption: &history.Resumption{At: r.log.Now(), Credential: credential, Present: conn.Present}})
		}
		return conn
	}
	return nil
}

// run publishes until load ends, and then finishes its messages.
func (p *mqttPublisher) run(ctx, load context.Context) error {
	config, err := raw.LoadTLS(p.pem("gateway", p.name))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(load, func() { time.AfterFunc(p.Settle, cancel) })
	for again := false; err == nil && (load.Err() == nil || len(p.unfinished) > 0); again = true {
		conn := p.dialMQTT(ctx, p.name, config, p.five, again)
		if conn == nil {
			err = fmt.Errorf("%d MQTT messages are unfinished", len(p.unfinished))
			break
		}
		err = p.converse(load, conn)
		time.AfterFunc(time.Duration(p.random.IntN(2))*time.Second, conn.Close)
	}
	for _, m := range p.messages {
		p.log.Add(history.Event{Message: m})
	}
	return err
}

// converse uses a connection until it fails, or at random. An error is a breach of the protocol.
func (p *mqttPublisher) converse(load context.Context, conn *raw.MQTT) error {
	for _, f := range p.unfinished {
		p.send(conn, f)
	}
	for load.Err() == nil || len(p.unfinished) > 0 {
		if len(p.unfinished) == 0 {
			p.rest(load, 150*time.Millisecond)
			p.begin(conn, pick(p.random, []int{1, 1, 2, 4, 16}))
		} else if load.Err() == nil && p.chance(20) {
			p.begin(conn, 1)
		}
		if load.Err() == nil && p.chance(3) {
			return nil
		}
		packet, err := conn.Next()
		if err != nil {
			return nil //nolint:nilerr // the caller connects again
		}
		if err := p.take(conn, packet); err != nil {
			return err
		}
	}
	return nil
}

// begin sends new messages under the lowest ids that are free, of 16.
func (p *mqttPublisher) begin(conn *raw.MQTT, count int) {
	for id := uint16(1); id <= 16 && count > 0; id++ {
		if p.find(id) >= 0 {
			continue
		}
		m := &history.Message{At: p.log.Now(), Credential: p.name, QoS: p.qos, Write: p.plainWrite(p.header.Prefix + mqttTopics + p.short + "/" + p.leaf)}
		if n := len(p.messages); n > 0 && p.qos == 2 && p.chance(30) {
			m.Write = p.messages[n-1].Write
		}
		f := &flight{m, id}
		p.messages, p.unfinished, count = append(p.messages, m), append(p.unfinished, f), count-1
		p.send(conn, f)
	}
}

func (p *mqttPublisher) find(id uint16) int {
	return slices.IndexFunc(p.unfinished, func(f *flight) bool { return f.id == id })
}

func (p *mqttPublisher) send(conn *raw.MQTT, f *flight) {
	if f.Acknowledged != 0 {
		conn.Release(f.id)
		return
	}
	f.Sendings++
	conn.Publish(f.id, f.QoS, f.Sendings > 1, f.Write.Topic, f.Write.Payload)
}

func (p *mqttPublisher) take(conn *raw.MQTT, packet raw.MQTTPacket) error {
	i := p.find(packet.ID)
	const notFound = 0x92 // the answer to a PUBREL that is repeated
	switch {
	case i < 0 || packet.Reason != 0 && (packet.Type != raw.PubComp || packet.Reason != notFound):
	case packet.Type == raw.PubRec && p.qos == 2 && p.unfinished[i].Acknowledged == 0:
		p.unfinished[i].Acknowledged = p.log.Now()
		conn.Release(packet.ID)
		return nil
	case packet.Type == raw.PubAck && p.qos == 1:
		p.unfinished[i].Acknowledged = p.log.Now()
		fallthrough
	case packet.Type == raw.PubComp && p.unfinished[i].Acknowledged != 0:
		p.unfinished = slices.Delete(p.unfinished, i, i+1)
		return nil
	}
	return fmt.Errorf("at %v it got the MQTT packet %+v, which answers nothing that it sent", p.log.Now(), packet)
}

// subscribes reports whether the run has subscribers. Of several groups, a gateway may follow only commands.
func (r *run) subscribes() bool {
	return r.Rebuild != nil && r.cluster.Groups <= 1 && r.Split == nil && len(r.cluster.MQTT) > 0
}

func (r *run) matches(s *history.Subscription) func(topic string) bool {
	return func(topic string) bool {
		return strings.HasPrefix(topic, r.header.Prefix+s.Prefix) && strings.HasSuffix(topic, "/"+s.Leaf)
	}
}

// subscribe takes messages until ctx ends. It subscribes once, and changes edges at random.
func (r *run) subscribe(ctx context.Context, pem string, s *history.Subscription, f *follower) error {
	config, err := raw.LoadTLS(pem)
	if err != nil {
		return err
	}
	defer r.log.Add(history.Event{Subscription: s})
	for subscribed := false; ; {
		conn := r.dialMQTT(ctx, filepath.Base(pem), config, true, len(s.Connections) > 0)
		if conn == nil {
			return nil
		}
		if !subscribed {
			conn.Subscribe(r.header.Prefix + s.Prefix + "+/" + s.Leaf)
		}
		var got []history.Delivery
		for ctx.Err() == nil {
			packet, err := conn.Next()
			if err != nil {
				break
			}
			if packet.Type != raw.Publish {
				subscribed = packet.Reason == 1
				continue
			}
			got = append(got, history.Delivery{Commit: packet.Commit, Sum: raw.Checksum(packet.Topic, packet.Payload), Released: packet.Released})
			f.reached.Store(max(f.reached.Load(), packet.Commit))
			if rand.IntN(500) == 0 {
				break
			}
			conn.Acknowledge(packet.ID)
		}
		conn.Close()
		s.Connections = append(s.Connections, got)
	}
}

func (r *run) listener() string { return r.name + "-listener" }

// issueListener makes a gateway that follows the MQTT topics, and does not connect before listenLate.
func (r *run) issueListener(ctx context.Context) error {
	if !r.subscribes() {
		return nil
	}
	return r.cluster.Issue(ctx, filepath.Join(r.Scratch, "listener"), []string{r.listener()},
		"--role", "gateway", "--topics", r.header.Prefix+"none/", "--follow", r.header.Prefix+mqttTopics)
}

// listenLate records what that gateway gets, after others have read its prefix and the log has been released.
func (r *run) listenLate(ctx context.Context) error {
	if !r.subscribes() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.Settle)
	defer cancel()
	s, f := &history.Subscription{Prefix: mqttTopics, Leaf: mqttLeaves[1], Late: true}, new(follower)
	last := r.log.Last(r.matches(s))
	go func() {
		f.await(ctx, last)
		cancel()
	}()
	return r.subscribe(ctx, r.pem("listener", r.listener()), s, f)
}
