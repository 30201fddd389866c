package main

import (
	"context"
	"net"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
)

// moveEdgesAway restarts the edges with -rtt and -bandwidth between them and the
// replicas.
func moveEdgesAway(ctx context.Context, cluster *local.Cluster) error {
	for _, node := range cluster.Edges {
		edge, err := config.LoadEdge(node.Dir)
		for i := 0; i < len(edge.Replicas) && err == nil; i++ {
			edge.Replicas[i], err = farAway(ctx, edge.Replicas[i])
		}
		for _, step := range []func() error{edge.Save, node.Stop, node.Start} {
			if err == nil {
				err = step()
			}
		}
		if err != nil {
			return err
		}
	}
	return cluster.WaitReady(ctx)
}

// farAway returns an address that leads to target with -rtt and -bandwidth.
func farAway(ctx context.Context, target string) (string, error) {
	if *rtt == 0 {
		return target, nil
	}
	l, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = l.Close() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			far, err := new(net.Dialer).DialContext(ctx, "tcp", target)
			if err != nil {
				_ = near.Close()
				continue
			}
			go carry(near, far)
			go carry(far, near)
		}
	}()
	return l.Addr().String(), nil
}

func carry(to, from net.Conn) {
	type packet struct {
		data    []byte
		arrives time.Time
	}
	packets := make(chan packet, 64) // a window of up to 4 MiB
	go func() {
		defer close(packets)
		var free time.Time // when the wire has sent all so far
		buffer := make([]byte, 64<<10)
		for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
			if now := time.Now(); free.Before(now) {
				free = now
			}
			free = free.Add(time.Duration(float64(n) / *bandwidth * float64(time.Microsecond)))
			packets <- packet{append([]byte(nil), buffer[:n]...), free.Add(*rtt / 2)}
		}
	}()
	for p := range packets {
		time.Sleep(time.Until(p.arrives))
		_, _ = to.Write(p.data) // after a failure the other direction closes from
	}
	_ = to.Close()
}
