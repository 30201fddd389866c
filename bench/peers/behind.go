package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/prometheus/procfs"

	"corvale.example/harrowgate/internal/lab/local"
)

// readBehind has a consumer read every record from disks of a limited rate, and again after all replicas have restarted.
func (p *harrowgatePeer) readBehind() (count int64, err error) {
	if count, err = p.readSlowly("behind"); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	c := p.cluster
	if err := errors.Join(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start), c.WaitReady(ctx)); err != nil {
		return 0, err
	}
	again, err := p.readSlowly("behind, after a restart")
	if err == nil && again != count {
		err = fmt.Errorf("%d records were read before the restart, and %d after it", count, again)
	}
	return count, err
}

func (p *harrowgatePeer) readSlowly(note string) (count int64, err error) {
	limit := func(rate int64) error {
		return p.cluster.EachReplica(func(r *local.Replica) error { return r.SlowReads(rate) })
	}
	if err := limit(p.readRate * 1e6); err != nil {
		return 0, err
	}
	before := p.bytesRead()
	count, err = p.readAll(nil, "records/s "+note)
	p.notes["disk bytes a record "+note] = float64(p.bytesRead()-before) / float64(max(count, 1))
	return count, errors.Join(err, limit(0))
}

// bytesRead returns how much the replicas have read from the device.
func (p *harrowgatePeer) bytesRead() (total uint64) {
	for _, r := range p.cluster.Replicas {
		if proc, err := procfs.NewProc(r.PID()); err == nil {
			counts, _ := proc.IO()
			total += counts.ReadBytes
		}
	}
	return total
}
