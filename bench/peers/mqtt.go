package main

import (
	"context"
	"errors"
	"net"
	"strconv"
	"sync"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// mqttPeer is Harrowgate with gateways that speak MQTT 3.1.1 in persistent sessions.
type mqttPeer struct {
	*harrowgatePeer
	publishing
}

// publishing is how an MQTT client publishes.
type publishing struct {
	qos          uint8
	will, retain bool
}

func (p mqttPeer) prepare(w workload, _ []int) (func() (result, error), error) {
	edges := p.cluster.Config.MQTTAddresses()
	w.ClientRetries = true // the edge does, through a failover
	return remoteLoad(w, func(conn int) (writer, error) {
		credential, err := p.cluster.Authority.Issue(pki.Identity{Name: "gateway-" + strconv.Itoa(conn), Role: pki.RoleGateway})
		if err != nil {
			return nil, err
		}
		return dialMQTTGateway(edges[conn%len(edges)], credential, "bench/"+strconv.Itoa(conn%p.topics), p.publishing, w.Depth)
	})
}

func dialMQTTGateway(edge string, credential *pki.Credential, topic string, how publishing, depth int) (writer, error) {
	stream, err := mqttclient.Dial(context.Background(), nil, edge, credential.ClientTLS(pki.RoleEdge), mqtt.V311)
	if err != nil {
		return nil, err
	}
	return startPublisher(stream, credential.Name, true, topic, how, depth)
}

// A publisher has a message in flight for each of its packet ids. Packets that are ready together share a write.
type publisher struct {
	conn     *mqttclient.Conn
	free     chan uint16
	finished []chan struct{} // by packet id
	due      chan struct{}
	broken   chan struct{}

	mu     sync.Mutex
	unsent []byte
}

var errBroken = errors.New("the MQTT connection has ended")

func startPublisher(conn *mqttclient.Conn, client string, persistent bool, topic string, how publishing, depth int) (writer, error) {
	if how.will {
		conn.Will = &mqttclient.Will{Topic: "gone"}
	}
	if _, err := conn.Ask(conn.Connect(client, persistent, 0), mqtt.ConnAck); err != nil {
		return nil, err
	}
	p := &publisher{conn: conn, free: make(chan uint16, depth), finished: make([]chan struct{}, 1+depth), due: make(chan struct{}, 1), broken: make(chan struct{})}
	for id := 1; id <= depth; id++ {
		p.finished[id] = make(chan struct{}, 1)
		p.free <- uint16(id)
	}
	go p.read()
	go p.write()
	return func(ctx context.Context, _ uint64, payload []byte) error {
		var id uint16
		select {
		case id = <-p.free:
		case <-p.broken:
			return errBroken
		}
		p.queue(func(b []byte) []byte {
			longer := conn.Publish(b, how.qos, id, topic, payload)
			if how.retain {
				mqttclient.MarkRetained(longer[len(b):])
			}
			return longer
		})
		select {
		case <-p.finished[id]:
			p.free <- id
			return nil
		case <-p.broken:
			return errBroken
		case <-ctx.Done():
			return ctx.Err()
		}
	}, nil
}

func (p *publisher) queue(add func([]byte) []byte) {
	p.mu.Lock()
	p.unsent = add(p.unsent)
	p.mu.Unlock()
	nowait.Send(p.due)
}

func (p *publisher) write() {
	var packets []byte
	for range p.due {
		p.mu.Lock()
		packets, p.unsent = p.unsent, packets[:0]
		p.mu.Unlock()
		if _, err := p.conn.Write(packets); err != nil {
			return // and so will read
		}
	}
}

// read counts a message at QoS 2 as finished only at its PUBCOMP.
func (p *publisher) read() {
	defer close(p.broken)
	for {
		got, err := p.conn.Receive()
		switch {
		case err != nil:
			return
		case got.Type == mqtt.PubRec:
			p.queue(func(b []byte) []byte { return p.conn.Ack(b, mqtt.PubRel, got.ID) })
		default:
			p.finished[got.ID] <- struct{}{}
		}
	}
}

// dialPlainMQTT connects to a peer without TLS.
func dialPlainMQTT(address string) (*mqttclient.Conn, error) {
	conn, err := net.Dial("tcp", address)
	return &mqttclient.Conn{Conn: conn, Codec: mqttclient.Codec{Version: mqtt.V311}}, err
}
