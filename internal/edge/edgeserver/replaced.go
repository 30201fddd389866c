package edgeserver

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/edge/links"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// statementRepeat is how often each replica is shown the statement. It is
// repeated so that a replica which is down now does not serve when it returns.
const statementRepeat = time.Second

// An edge that has missed a split or a resize learns of more replicas later. It looks for those sooner than a write could reach them.
const newReplicasPeriod = 5 * time.Millisecond

// A herald passes on to every replica the statement that the cluster has been replaced, which stops them.
// The edge then hears no cluster, and sends its clients elsewhere.
type herald struct {
	own       *pki.Credential
	statement chan []byte
}

func newHerald(own *pki.Credential) *herald { return &herald{own, make(chan []byte, 1)} }

// take checks a client's statement, and returns the reason for closing that client's connection.
func (h *herald) take(statement []byte) *wire.Error {
	successor, err := h.own.ReplacedBy(statement)
	if err != nil {
		return &wire.Error{Code: wire.CodeMalformed, Text: pki.ErrNoStatement.Error()}
	}
	select {
	case h.statement <- wire.AppendReplaced(nil, statement):
	default: // it has one already
	}
	return &wire.Error{Code: wire.CodeBusy, Text: fmt.Sprintf("this cluster has been replaced by cluster %x, and stops", successor)}
}

// run waits for a statement, and then shows it to the replicas of these groups until ctx ends.
func (h *herald) run(ctx context.Context, groups func() []*links.Links, warn func(string, ...any)) {
	var frame []byte
	select {
	case <-ctx.Done():
		return
	case frame = <-h.statement:
	}
	warn("a client or the successor has shown that an operator has replaced this cluster, so its replicas are told to stop")
	proclaim(ctx, func() (sizes []int) {
		for _, group := range groups() {
			sizes = append(sizes, group.Count())
		}
		return sizes
	}, func(group, index int) { show(ctx, groups()[group], index, frame) })
}

// proclaim keeps calling tell for each replica of groups of these sizes, which can grow, until ctx ends.
func proclaim(ctx context.Context, sizes func() []int, tell func(group, index int)) {
	var wg sync.WaitGroup
	defer wg.Wait()
	repeat := func(period time.Duration, do func()) {
		for ctx.Err() == nil {
			do()
			select {
			case <-ctx.Done():
			case <-time.After(period):
			}
		}
	}
	begun := map[[2]int]bool{}
	repeat(newReplicasPeriod, func() {
		for group, size := range sizes() {
			for index := range size {
				if seat := [2]int{group, index}; !begun[seat] {
					begun[seat] = true
					wg.Go(func() { repeat(statementRepeat, func() { tell(group, index) }) })
				}
			}
		}
	})
}

// show drops every error, since it is repeated anyway.
func show(ctx context.Context, group *links.Links, index int, frame []byte) {
	conn, err := group.Dial(ctx, index)
	if err != nil {
		return
	}
	defer func() { _ = conn.NetConn().Close() }()
	_ = conn.SetDeadline(time.Now().Add(statementRepeat))
	if _, err := conn.Write(frame); err == nil {
		_, _ = io.Copy(io.Discard, conn) // closing first could reset the connection before the frame is read
	}
}
