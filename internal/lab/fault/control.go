// Package fault injects network and disk faults into a real replica or edge process,
// without root. The process harness sends Settings over a pair of inherited
// pipes, so nothing listens for them, and only a cluster made for drills may run
// a replica that reads them.
package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

// The file descriptors on which a replica inherits its control pipes.
const (
	OrdersFD = 3
	AcksFD   = 4
)

// Settings is every fault that is in force at one node.
type Settings struct {
	CutTo       []string // peer addresses that cannot hear this replica
	CutFrom     []string // peer addresses that this replica cannot hear
	MuteEdges   bool     // edges cannot hear this replica
	DeafToEdges bool     // this replica cannot hear edges
	StallDisk   bool     // writes and syncs hang
	FullDisk    bool     // whatever needs new space fails with ENOSPC
	Unreadable  string   // reads of the files whose names begin so fail with EIO

	SyncDelay time.Duration // is added to each sync of a file

	// Limits in bytes a second, or 0 for none. The first two hold each way.
	Rate       int64 // of all connections with other nodes together
	StreamRate int64 // of each of them
	DiskRate   int64 // of writes
	ReadRate   int64 // of reads from the disk
}

// Order is one message from the harness.
type Order struct {
	Number   uint64
	Settings Settings
	// FailSync makes the next sync fail and lose its data. Later ones succeed,
	// as they do on Linux.
	FailSync bool
	// PowerLoss stops the disk for good, and drops or tears unsynced writes as
	// drawn from Seed.
	PowerLoss bool
	Seed      uint64
}

// Ack says that an Order is in force.
type Ack struct {
	Number uint64
	Error  string
}

// Injector is the faulty environment of one replica.
type Injector struct {
	Network *Network
	Disk    *Disk

	orders *json.Decoder
	acks   *json.Encoder
}

// Attach obeys the first order, so that a replica starts under the faults that
// are already in force.
func Attach(disk *Disk, orders io.Reader, acks io.Writer) (*Injector, error) {
	in := &Injector{Network: new(Network), Disk: disk, orders: json.NewDecoder(orders), acks: json.NewEncoder(acks)}
	if err := in.obey(); err != nil {
		return nil, fmt.Errorf("no orders from a drill: %w", err)
	}
	return in, nil
}

// Serve obeys orders until the harness has gone.
func (in *Injector) Serve() error {
	for {
		if err := in.obey(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (in *Injector) obey() error {
	var o Order
	if err := in.orders.Decode(&o); err != nil {
		return err
	}
	ack := Ack{Number: o.Number}
	in.Network.apply(o.Settings)
	in.Disk.apply(o)
	if o.PowerLoss {
		if err := in.Disk.losePower(o.Seed); err != nil {
			ack.Error = err.Error()
		}
	}
	return in.acks.Encode(ack)
}
