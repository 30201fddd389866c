package local

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	pollEvery       = 20 * time.Millisecond
	greetingTimeout = 2 * time.Second
)

// ErrNotReady is wrapped by the error of a WaitReady whose context ended.
var ErrNotReady = errors.New("the cluster is not ready")

// Primary waits until a majority of the first group follows one primary, and returns its index.
func (c *Cluster) Primary(ctx context.Context) (int, error) {
	status, err := c.Admin.Primary(ctx)
	if errors.Is(err, admin.ErrTooOld) { // tests run old releases too
		err = nil
	}
	return status.Index, err
}

// WaitReady waits until there is a primary, every replica serves in its view and is not excused,
// and every edge greets gateways. It fails at once if a process is down.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for why := errors.New("no time to ask"); ; time.Sleep(pollEvery) {
		for _, n := range c.nodes() {
			if p := n.latest(); !p.running() {
				return n.ending(p)
			}
		}
		err := c.Ready(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%w: %w", ErrNotReady, why)
		}
		why = err
	}
}

// Ready asks once what WaitReady waits for.
func (c *Cluster) Ready(ctx context.Context) error {
	_, err := admin.AskGroups(c.Groups, func(group *admin.Client) (struct{}, error) { return struct{}{}, c.groupReady(ctx, group) })
	return err
}

func (c *Cluster) groupReady(ctx context.Context, group *admin.Client) error {
	overview := group.Status(ctx)
	if overview.Primary == nil {
		return errors.New(overview.Problem())
	}
	for _, r := range overview.Replicas {
		if r.Status.Status != admin.Normal || r.View != overview.View {
			return errors.New(strings.TrimSpace(fmt.Sprintf("replica %d is %s in view %d, and the primary is in view %d. %s%s",
				r.Index, r.Status.Status, r.View, overview.View, r.Waiting, r.Error)))
		}
		// A replica that has been paused hears of a new view before it hears of its fence.
		if standings := overview.Replicas[*overview.Primary].Standings; r.Index < len(standings) && standings[r.Index].Excused {
			return fmt.Errorf("replica %d is back, and still excused", r.Index)
		}
	}
	probe, err := c.Authority.Issue(pki.Identity{Name: fmt.Sprint("readiness-probe", wire.GroupSuffix, group.Group.Index), Role: pki.RoleGateway})
	if err != nil {
		return err
	}
	return Each(c.Gateways(), func(addr string) error {
		if err := greeted(ctx, addr, probe); err != nil {
			return fmt.Errorf("the edge at %s: %w", addr, err)
		}
		return nil
	})
}

func greeted(ctx context.Context, addr string, probe *pki.Credential) error {
	deadline := time.Now().Add(greetingTimeout)
	dialer := tls.Dialer{NetDialer: &net.Dialer{Deadline: deadline}, Config: probe.ClientTLS(pki.RoleEdge)}
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.SetDeadline(deadline); err != nil {
		return err
	}
	frame, err := wire.ReadFrame(conn, nil, wire.MaxFrame)
	if err == nil && frame.Type() != wire.TypeGreeting {
		err = fmt.Errorf("it answered %q", frame.Body())
	}
	return err
}
