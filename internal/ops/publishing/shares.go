package publishing

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
)

const (
	// A client's turn ends at about turnLines or turnBytes.
	turnLines = 512
	turnBytes = 128 << 10
)

// A dealer shares lines out among clients in turn, many at a time: a line that
// finds room in its client's window is sent alone, whereas those that queue behind
// it leave a window at a time. Turns grow with the input, so that a short one is
// shared evenly too.
type dealer struct {
	clients, turn int
	taken, total  int // in this turn, and in all
}

// next returns the client for a line of this size.
func (d *dealer) next(size int) int {
	if d.taken > 0 && d.taken >= min(turnBytes, d.total/d.clients/2) {
		d.turn, d.taken = (d.turn+1)%d.clients, 0
	}
	size += turnBytes / turnLines
	d.taken, d.total = d.taken+size, min(d.total+size, 2*turnBytes*d.clients)
	return d.turn
}

// shares hold the lines of one read of the input, and then queue them on several clients
// at once. One goroutine could not checksum and copy lines as fast as a cluster takes them.
type shares struct {
	clients []*client.Client
	tally   *tally
	dealer  dealer
	lines   [][]heldLine // by client
	text    []byte       // their payloads
}

type heldLine struct {
	number uint64
	write  client.Write
}

func newShares(clients []*client.Client, tally *tally) *shares {
	return &shares{clients: clients, tally: tally, dealer: dealer{clients: len(clients)}, lines: make([][]heldLine, len(clients))}
}

func (s *shares) hold(number uint64, w client.Write) {
	i := s.dealer.next(len(w.Payload))
	s.text = append(s.text, w.Payload...)
	w.Payload = s.text[len(s.text)-len(w.Payload):]
	s.lines[i] = append(s.lines[i], heldLine{number, w})
}

// queue gives each of the held lines an outcome. So an interrupted run leaves no line
// out before the last that it published.
func (s *shares) queue(sending context.Context) error {
	if len(s.text) == 0 {
		return nil
	}
	var group errgroup.Group
	for i, lines := range s.lines {
		if len(lines) == 0 {
			continue
		}
		s.lines[i] = nil
		s.tally.queued.Add(uint64(len(lines)))
		group.Go(func() (failure error) {
			for _, l := range lines {
				done := s.tally.of(l.number)
				if err := s.clients[i].PublishAsync(sending, l.write, done); err != nil {
					done(client.Result{}, err)
					if failure == nil {
						failure = fmt.Errorf("line %d: %w", l.number, err)
					}
				}
			}
			return failure
		})
	}
	s.text = s.text[:0]
	return group.Wait()
}
