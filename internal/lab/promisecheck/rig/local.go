package rig

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
)

// Local is a cluster on this machine, whose processes and files are ours to break.
// Package local only starts and breaks them. All that is judged comes from outside.
type Local struct {
	*Cluster
	nodes    *local.Cluster
	replicas []*local.Replica // of the run's group
	relays   []*relay         // between edge 0 and each replica
}

// Up starts a new cluster.
func Up(ctx context.Context, options local.Options) (*Local, error) {
	options.Edges, options.Faults = 3, true
	nodes, err := local.Launch(options)
	if err != nil {
		return nil, err
	}
	l := &Local{nodes: nodes, replicas: nodes.Group(len(nodes.Groups) - 1)}
	if err = l.reroute(); err == nil {
		l.Cluster, err = Open(options.Binary, nodes.Dir)
	}
	if err == nil {
		_, err = l.Settle(ctx, patience)
	}
	if err != nil {
		return nil, errors.Join(err, l.Stop())
	}
	return l, nil
}

// Stop ends every process of the cluster.
func (l *Local) Stop() error {
	for _, r := range l.relays {
		r.listener.Close()
	}
	return errors.Join(local.Each(l.nodes.Edges, (*local.Node).Kill), l.nodes.EachReplica((*local.Replica).Kill), l.nodes.Close())
}

// Rebuild empties every replica's disk in turn, so that all it then holds came from a peer.
func (l *Local) Rebuild(ctx context.Context) error {
	for _, r := range l.replicas {
		if err := errors.Join(r.Kill(), r.EmptyDisk(), r.Start()); err != nil {
			return err
		}
		if _, err := l.Settle(ctx, patience); err != nil {
			return err
		}
	}
	return nil
}

// reroute restarts edge 0 with a relay in place of each replica's address.
func (l *Local) reroute() error {
	edge := l.nodes.Edges[0]
	file := filepath.Join(edge.Dir, "node.toml")
	stored, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	text := string(stored)
	for _, replica := range l.nodes.Config.Replicas[len(l.nodes.Replicas)-len(l.replicas):] {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		r := &relay{listener: listener, to: replica.Link}
		r.setCut(false)
		go r.serve()
		l.relays, text = append(l.relays, r), strings.ReplaceAll(text, replica.Link, listener.Addr().String())
	}
	return errors.Join(edge.Kill(), os.WriteFile(file, []byte(text), 0o600), edge.Start())
}

// A relay passes connections on, unless it is cut.
type relay struct {
	listener net.Listener
	to       string

	mu   sync.Mutex
	open context.Context
	cut  context.CancelFunc
}

func (r *relay) setCut(cut bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if cut {
		r.cut()
	} else if r.open == nil || r.open.Err() != nil {
		r.open, r.cut = context.WithCancel(context.Background())
	}
}

func (r *relay) serve() {
	for near, err := r.listener.Accept(); err == nil; near, err = r.listener.Accept() {
		r.mu.Lock()
		open := r.open
		r.mu.Unlock()
		go func() {
			defer near.Close()
			far, err := (&net.Dialer{Timeout: time.Second}).DialContext(open, "tcp", r.to)
			if err != nil {
				return
			}
			defer context.AfterFunc(open, func() { far.Close() })()
			go func() { _, _ = io.Copy(far, near); far.Close() }()
			_, _ = io.Copy(near, far)
		}()
	}
}
