package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

const (
	// renewalTimeout bounds one attempt, which has up to three handshakes on a slow link.
	renewalTimeout = 90 * time.Second
	// renewalGrace is how long closing a client waits for one.
	renewalGrace = 5 * time.Second
	// longestRenewalPause bounds the pause after a failure, and between looks at a clock that may jump.
	longestRenewalPause = time.Hour
	// A client that stays on one connection asks for the date dateChecks times in a certificate's life, and at least
	// after longestSilence. Its own clock may be behind, and only a handshake tells it of a rotation.
	dateChecks     = 12
	longestSilence = 7 * 24 * time.Hour
)

// A renewer keeps a credential's certificate fresh while any client uses it. It holds no goroutine between attempts.
type renewer struct {
	own *pki.Credential

	mu          sync.Mutex
	store       credentialStore // nil if a renewal could not be kept
	users       []*renewalRoute
	timer       *time.Timer
	running     chan struct{} // closed when the attempt that is under way ends; nil if there is none
	cancel      context.CancelFunc
	edge        pki.Edition     // of the last edge that was met
	outdated    *pki.Credential // one that still trusts an authority which the edges have retired
	skew        time.Duration   // the cluster's date less this machine's
	datedAt     time.Time       // when that was last learned, or the credential was read
	retryAt     time.Time
	failures    int
	warned      bool // of these failures
	unconfirmed bool // the signer has yet to record that the last renewal is in use
	err         error
}

// use has the renewer reach the cluster as a client does, until the function that it returns is called.
// That waits some time for an attempt that is under way, so that a program which runs only for moments also renews.
func (r *renewer) use(route *renewalRoute) (leave func(patience time.Duration)) {
	r.update(func() { r.users = append(r.users, route) })
	return func(patience time.Duration) {
		r.mu.Lock()
		running := r.running
		r.mu.Unlock()
		if running != nil && patience > 0 {
			select {
			case <-running:
			case <-time.After(patience):
			}
		}
		r.update(func() {
			r.users = slices.DeleteFunc(r.users, func(other *renewalRoute) bool { return other == route })
			if len(r.users) == 0 && r.running != nil {
				r.cancel()
			}
		})
	}
}

// meet notes what a verified edge's certificate says of a rotation.
func (r *renewer) meet(state tls.ConnectionState) {
	edge, err := pki.PeerIdentity(state)
	switch own := r.own.Current(); {
	case err != nil:
	case edge.RenewBy != 0:
		r.update(func() { r.edge = edge.Edition })
	case len(own.Trust) > 0 && len(edge.Trust) == 0 && bytes.Equal(state.PeerCertificates[0].AuthorityKeyId, own.Certificate().AuthorityKeyId) && own.Issuer() != own.Trust[0]:
		r.update(func() { r.outdated = own })
	}
}

// reread takes up a renewal that another program has saved in the credential's file, and reports whether there was one.
func (r *renewer) reread() bool {
	r.mu.Lock()
	file, isFile := r.store.(credentialFile)
	r.mu.Unlock()
	if !isFile || !file.isRegular() {
		return false
	}
	found, err := file.read(r.own.Current())
	if err != nil || found.Renewed <= r.own.Current().Renewed {
		return false
	}
	r.own.Adopt(found)
	return true
}

func (r *renewer) learnSkew(skew time.Duration) {
	r.update(func() { r.skew, r.datedAt = skew, time.Now() })
}

// update makes a change, and then begins an attempt or sets the timer for the next look.
func (r *renewer) update(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
	if r.timer != nil {
		r.timer.Stop()
	}
	if r.store == nil || len(r.users) == 0 || r.running != nil {
		return
	}
	if wait := max(min(r.untilDue(), r.untilVisit()), time.Until(r.retryAt)); wait > 0 {
		r.timer = time.AfterFunc(min(wait, longestRenewalPause), func() { r.update(func() {}) })
		return
	}
	var ctx context.Context
	ctx, r.cancel = context.WithTimeout(context.Background(), renewalTimeout)
	r.running = make(chan struct{})
	go r.attempt(ctx, r.users[0], r.store)
}

func (r *renewer) life() time.Duration {
	own := r.own.Current()
	return own.Expires.Sub(own.Began())
}

func (r *renewer) untilDue() time.Duration {
	if r.outdated == r.own.Current() {
		return 0
	}
	return time.Until(renewal.Due(r.own.Current(), r.edge)) - r.skew
}

// untilVisit is how long the client may go without asking an edge anything.
func (r *renewer) untilVisit() time.Duration {
	if r.unconfirmed || !r.own.ValidAt(time.Now().Add(r.skew)) {
		return 0
	}
	return min(r.life()/dateChecks, longestSilence) - time.Since(r.datedAt)
}

func (r *renewer) attempt(ctx context.Context, route *renewalRoute, store credentialStore) {
	err := r.renew(ctx, route, store)
	r.update(func() {
		r.cancel()
		close(r.running)
		r.running, r.err = nil, err
		if r.failures++; err == nil {
			r.failures, r.warned = 0, false
		} else if !r.warned && r.untilDue() <= 0 && r.own.ValidAt(time.Now().Add(r.skew)) {
			r.warned = true
			slog.Warn("harrowgate: the certificate is due for renewal, and that has failed", "credential", r.own.Name, "expires", r.own.Current().Expires, "error", err)
		}
		// A sixth of the life is left at the first try, so this allows at least ten more.
		pause := min(time.Second<<min(r.failures, 12), r.life()/60, longestRenewalPause)
		r.retryAt = time.Now().Add(max(pause/2+rand.N(pause/2+1), 100*time.Millisecond))
	})
}

// renew gets a new key certified, if that is due by the cluster's date. The credential is replaced
// only once it is saved, and the old certificate stays valid, so a failure at any step loses nothing.
func (r *renewer) renew(ctx context.Context, route *renewalRoute, store credentialStore) error {
	if newer, err := store.check(r.own.Current()); err != nil {
		return err
	} else if newer != nil {
		r.own.Adopt(newer)
		r.update(func() { r.unconfirmed = true })
	}
	visit, err := r.findEdge(ctx, route)
	if err != nil {
		return err
	}
	r.mu.Lock()
	wait, unconfirmed := r.untilDue(), r.unconfirmed
	r.mu.Unlock()
	if wait > 0 && unconfirmed {
		return r.confirm(ctx, visit)
	} else if wait > 0 {
		return nil
	}
	present := r.own.Current()
	key, err := pki.NewKey()
	if err != nil {
		return err
	}
	request, requestErr := pki.NewRequest(key, "")
	proof, proofErr := present.Request(renewal.ProofName(request))
	if err := errors.Join(requestErr, proofErr); err != nil {
		return err
	}
	answer, edge, err := visit.ask(ctx, renewal.Ask{Request: request, Proof: proof})
	if err != nil {
		return err
	}
	next, err := present.Successor([]byte(answer.Certificates), key, edge.Trust...)
	if err != nil {
		return err
	}
	if err := store.save(present, next); err != nil {
		return fmt.Errorf("save the renewed credential: %w", err)
	}
	r.own.Adopt(next)
	return r.confirm(ctx, visit)
}

func (r *renewer) confirm(ctx context.Context, v visit) error {
	_, _, err := v.ask(ctx, renewal.Ask{Confirm: true, Holder: v.succession.credential.holder})
	r.update(func() { r.unconfirmed = err != nil })
	return err
}
