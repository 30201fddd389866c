package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdmain"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

type etcdPeer struct{}

func serveEtcd(args []string) error {
	etcdmain.Main(append([]string{"etcd"}, args...))
	return nil
}

func dialEtcd(server int) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+clientAddr(server),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
}

// withEtcd runs f on a short-lived connection.
func withEtcd(server int, f func(context.Context, *grpc.ClientConn) error) error {
	cc, err := dialEtcd(server)
	if err != nil {
		return err
	}
	defer func() { _ = cc.Close() }()
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	return f(ctx, cc)
}

func (p *etcdPeer) start(c *cluster) error {
	var members []string
	for i := range replicas {
		members = append(members, fmt.Sprintf("%d=http://%s", i, peerAddr(i)))
	}
	for i := range replicas {
		client, peer := "http://"+clientAddr(i), "http://"+peerAddr(i)
		err := c.spawn(nil, "serve-etcd", "--name", strconv.Itoa(i), "--data-dir", "data",
			"--listen-client-urls", client, "--advertise-client-urls", client,
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer,
			"--initial-cluster", strings.Join(members, ","), "--quota-backend-bytes", "4000000000",
			"--snapshot-count", "100000", "--log-level", "error")
		if err != nil {
			return err
		}
	}
	for i := range replicas {
		if err := eventually(func() error { _, err := p.stored(i); return err }); err != nil {
			return err
		}
	}
	return nil
}

func (p *etcdPeer) leader() (int, error) {
	for i := range replicas {
		var status *pb.StatusResponse
		err := withEtcd(i, func(ctx context.Context, cc *grpc.ClientConn) (err error) {
			status, err = pb.NewMaintenanceClient(cc).Status(ctx, &pb.StatusRequest{})
			return err
		})
		if err != nil || status.Leader == status.Header.MemberId {
			return i, err
		}
	}
	return 0, errors.New("no leader")
}

func (p *etcdPeer) prepare(w workload, servers []int) (func() (result, error), error) {
	return remoteLoad(w, func(conn int) (writer, error) {
		cc, err := dialEtcd(servers[conn%len(servers)])
		if err != nil {
			return nil, err
		}
		kv := pb.NewKVClient(cc)
		// gRPC dials lazily: a read opens the connection now, untimed.
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		_, err = kv.Range(ctx, &pb.RangeRequest{Key: []byte{0}, Serializable: true})
		return func(ctx context.Context, id uint64, payload []byte) error {
			_, err := kv.Put(ctx, &pb.PutRequest{Key: binary.BigEndian.AppendUint64([]byte("k"), id), Value: payload})
			return err
		}, err
	})
}

// stored counts keys, so a put that ran twice counts once.
func (p *etcdPeer) stored(server int) (n int64, err error) {
	err = withEtcd(server, func(ctx context.Context, cc *grpc.ClientConn) error {
		r, err := pb.NewKVClient(cc).Range(ctx, &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), CountOnly: true})
		n = r.GetCount()
		return err
	})
	return n, err
}
