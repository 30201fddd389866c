package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

type natsPeer struct {
	streams    int
	syncAlways bool
}

const natsConfig = `
server_name: "%d"
listen: %q
jetstream { store_dir: data, max_file_store: 5GB, max_buffered_msgs: 1000000, max_buffered_size: 1GB %s }
cluster { name: peers, listen: %q, routes: [%s] }
`

func serveNATS([]string) error {
	opts, err := server.ProcessConfigFile("nats.conf")
	if err != nil {
		return err
	}
	s, err := server.NewServer(opts)
	if err != nil {
		return err
	}
	s.ConfigureLogger()
	s.Start()
	s.WaitForShutdown()
	return nil
}

func streamName(i int) string { return "s" + strconv.Itoa(i) }

func dialNATS(server int) (jetstream.JetStream, error) {
	nc, err := nats.Connect("nats://"+clientAddr(server), nats.NoReconnect(), nats.Timeout(10*time.Second))
	if err != nil {
		return nil, err
	}
	return jetstream.New(nc)
}

// withJetStream runs f on a short-lived connection.
func withJetStream(server int, f func(context.Context, jetstream.JetStream) error) error {
	js, err := dialNATS(server)
	if err != nil {
		return err
	}
	defer js.Conn().Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return f(ctx, js)
}

func (p *natsPeer) start(c *cluster) error {
	var routes []string
	for i := range replicas {
		routes = append(routes, strconv.Quote("nats://"+peerAddr(i)))
	}
	sync := ""
	if p.syncAlways {
		sync = ", sync_interval: always"
	}
	for i := range replicas {
		conf := fmt.Sprintf(natsConfig, i, clientAddr(i), sync, peerAddr(i), strings.Join(routes, ", "))
		if err := c.spawn(map[string]string{"nats.conf": conf}, "serve-nats"); err != nil {
			return err
		}
	}
	for i := range p.streams {
		create := func(ctx context.Context, js jetstream.JetStream) error {
			_, err := js.CreateStream(ctx, jetstream.StreamConfig{
				Name: streamName(i), Storage: jetstream.FileStorage, Replicas: replicas,
			})
			return err
		}
		if err := eventually(func() error { return withJetStream(0, create) }); err != nil {
			return err
		}
	}
	return nil
}

func (p *natsPeer) leader() (int, error) { return streamLeader(0) }

func streamLeader(stream int) (leader int, err error) {
	err = eventually(func() error {
		return withJetStream(0, func(ctx context.Context, js jetstream.JetStream) error {
			s, err := js.Stream(ctx, streamName(stream))
			if err == nil {
				leader, err = strconv.Atoi(s.CachedInfo().Cluster.Leader)
			}
			return err
		})
	})
	return leader, err
}

// prepare connects each client to its stream's leader, which saves NATS a hop,
// except in a failover.
func (p *natsPeer) prepare(w workload, servers []int) (func() (result, error), error) {
	if !w.failover() {
		servers = nil
		for i := range p.streams {
			leader, err := streamLeader(i)
			if err != nil {
				return nil, err
			}
			servers = append(servers, leader)
		}
	}
	return remoteLoad(w, func(conn int) (writer, error) {
		js, err := dialNATS(servers[conn%len(servers)])
		if err != nil {
			return nil, err
		}
		// The first request subscribes the connection's inbox: do that now, untimed.
		_, _ = js.Conn().Request("nobody", nil, time.Second)
		subject := streamName(conn % p.streams)
		return func(ctx context.Context, id uint64, payload []byte) error {
			_, err := js.Publish(ctx, subject, payload,
				jetstream.WithMsgID(strconv.FormatUint(id, 36)), jetstream.WithRetryAttempts(0))
			return err
		}, nil
	})
}

func (p *natsPeer) stored(server int) (n int64, err error) {
	err = withJetStream(server, func(ctx context.Context, js jetstream.JetStream) error {
		for i := range p.streams {
			s, err := js.Stream(ctx, streamName(i))
			if err != nil {
				return err
			}
			n += int64(s.CachedInfo().State.Msgs)
		}
		return nil
	})
	return n, err
}
