package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

const (
	// spares is how many credentials a run has for barring. The first is left alone, as a control.
	spares = 48
	// standing is how long a spare's connections stand before it is barred, so that
	// some are at an edge that has been cut off meanwhile.
	standing = 3 * time.Second
)

func (r *run) spare(i int) string { return r.gatewayName("spare-", i) }

// barSpares spreads revocations and expiries over the load, and returns the names whose revocation was acknowledged.
func (r *run) barSpares(ctx, load context.Context) (revoked []string) {
	var all sync.WaitGroup
	for i := 1; i < spares && rig.Sleep(load, 2*r.Duration/spares); i++ {
		a, why := r.author(r.spare(i), fmt.Sprint("s", i)), history.Revoked
		if i%3 == 0 {
			why = history.Expired
		}
		all.Go(func() {
			barred, err := bar(ctx, a, why)
			r.problem(a.name, err)
			r.mu.Lock()
			defer r.mu.Unlock()
			if barred && why == history.Revoked {
				revoked = append(revoked, a.name)
			}
		})
	}
	all.Wait()
	return revoked
}

// bar opens every way in to every edge, has the certificate revoked or expire, and then writes by all of them.
func bar(ctx context.Context, a *author, why string) (barred bool, err error) {
	file := a.pem("gateway", a.name)
	if why == history.Expired {
		if err := a.cluster.Command(ctx, nil, "credential", "issue", a.name, "--role", "gateway", "--all-topics", "--lifetime", standing.String(), "--out", file); err != nil {
			return false, err
		}
	}
	config, err := raw.LoadTLS(file)
	if err != nil {
		return false, err
	}
	https := raw.NewHTTPS(config, a.log)
	defer https.Close()
	since := max(1, a.newest.Load())

	var opened, tried sync.WaitGroup
	decided := make(chan struct{})
	// way opens one way in, which returns what to do if the certificate is barred.
	way := func(open func() (try func(history.Call), hangUp func())) {
		call := history.Call{Credential: a.name, Barred: why, Nonce: a.nonce(), Since: since, Window: 1, First: 1, Writes: []history.Write{a.plainWrite(a.topic())}}
		opened.Add(1)
		tried.Go(func() {
			try, hangUp := open()
			opened.Done()
			<-decided
			if barred && try != nil {
				try(call)
			}
			if hangUp != nil {
				hangUp()
			}
		})
	}
	// What the tries get is on record, and their errors are expected.
	for i, edge := range a.cluster.Edges {
		for _, format2 := range []bool{false, true} {
			way(func() (func(history.Call), func()) {
				conn, err := raw.Dial(edge, config, format2, a.log)
				if err != nil {
					return nil, nil
				}
				return func(c history.Call) { _, _ = conn.Do(c) }, conn.Close
			})
		}
		way(func() (func(history.Call), func()) {
			ticket, err := raw.GetTicket(edge, config, a.log)
			if err != nil {
				return nil, nil
			}
			return func(c history.Call) { c.Tenure = history.Yield; _, _ = ticket.Do(edge, c) }, nil
		})
		way(func() (func(history.Call), func()) {
			https.Admitted(ctx, a.cluster.HTTPS[i])
			return func(c history.Call) {
				https.Put(ctx, a.cluster.HTTPS[i], c.Nonce, "", since, history.Put{Credential: a.name, Write: c.Writes[0], Barred: why})
			}, nil
		})
	}
	opened.Wait()
	if why == history.Expired {
		barred = rig.Sleep(ctx, time.Until(config.Certificates[0].Leaf.NotAfter)+time.Second+a.header.Skew) // its last second still counts
	} else if rig.Sleep(ctx, standing) {
		barred = a.cluster.Command(ctx, nil, "credential", "revoke", a.name, "--timeout", "3s") == nil
	}
	close(decided)
	tried.Wait()
	return barred, nil
}
