package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/lab/fault"
)

// ackTimeout bounds the wait for a running replica to put an order in force.
const ackTimeout = 30 * time.Second

// control is the harness's end of one replica process's fault pipes.
type control struct {
	orders, acks *os.File
	decoder      *json.Decoder
	sent         uint64
}

// newControl also returns the child's ends, for exec.Cmd.ExtraFiles.
func newControl() (*control, []*os.File, error) {
	childOrders, orders, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	acks, childAcks, err := os.Pipe()
	if err != nil {
		return nil, nil, errors.Join(err, childOrders.Close(), orders.Close())
	}
	return &control{orders: orders, acks: acks, decoder: json.NewDecoder(acks)}, []*os.File{childOrders, childAcks}, nil
}

// send queues an order. A process that has ended needs none.
func (c *control) send(o fault.Order) error {
	c.sent++
	o.Number = c.sent
	if err := json.NewEncoder(c.orders).Encode(o); !errors.Is(err, syscall.EPIPE) {
		return err
	}
	return nil
}

// await returns once every order sent is in force, or the process has ended.
func (c *control) await() error {
	if err := c.acks.SetReadDeadline(time.Now().Add(ackTimeout)); err != nil {
		return err
	}
	for {
		var ack fault.Ack
		switch err := c.decoder.Decode(&ack); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("inject a fault: %w", err)
		case ack.Error != "":
			return fmt.Errorf("inject a fault: %s", ack.Error)
		case ack.Number == c.sent:
			return nil
		}
	}
}

func (c *control) close() {
	if c != nil {
		closeAll(c.orders, c.acks)
	}
}

// closeAll closes files that hold no buffered data, so errors tell nothing.
func closeAll(files ...*os.File) {
	for _, f := range files {
		_ = f.Close()
	}
}
