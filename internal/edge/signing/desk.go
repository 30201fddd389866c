// Package signing is an edge's part in renewals and enrolments. It holds devices'
// requests until the signer, which has the authority's key, fetches and answers them.
package signing

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/base/sparselog"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

const (
	maxWaiting = 1024 // requests
	// answerWait is how long a request waits for a signer that is linked.
	answerWait = 10 * time.Second
	// linkGrace is how long the signer counts as linked between two exchanges, and has to reach a new edge.
	linkGrace = 5 * time.Second
)

// A RefusalError is final. After any other error of a Desk the device tries again.
type RefusalError struct{ error }

var (
	errNoSigner = errors.New(`no signer is running; see "harrowgate signer"`)
	errCrowded  = errors.New("the signer has too many requests, or one of this device already")
	errNoAnswer = errors.New("the signer did not answer")
)

// A Desk is where devices and the signer meet. It is safe for concurrent use.
type Desk struct {
	// WitnessDate returns enough replicas' statements of the date, or nil. Set it before Serve.
	WitnessDate func(ctx context.Context, nonce []byte) [][]byte

	witnessing atomic.Int32
	date       func() time.Time
	revoked    func(pki.Identity) error
	log        *sparselog.Log
	news       chan struct{}

	overflow overflow
	trail    trail

	mu        sync.Mutex
	waiting   map[uint64]*waiter
	askers    map[string]bool // by the subject of their certificates
	queue     []uint64        // of those waiting that the signer has yet to fetch
	seen      sightings
	postdated postdated
	recent    recent
	factories []*x509.Certificate
	status    Status
	exchanges int // under way
	lastHeard time.Time
	started   time.Time
}

type waiter struct {
	job     renewal.Job
	outcome chan renewal.Outcome
}

// Status describes a Desk.
type Status struct {
	Linked   bool   `json:"linked"`
	Signed   uint64 `json:"signed"`
	Refused  uint64 `json:"refused"`
	Deferred uint64 `json:"deferred"`
	renewal.Census
}

// NewDesk returns one. date gives the cluster's, and revoked says why a certificate is revoked, if it is.
func NewDesk(date func() time.Time, revoked func(pki.Identity) error, log *sparselog.Log) *Desk {
	return &Desk{
		date: date, revoked: revoked, log: log, news: make(chan struct{}, 1), started: time.Now(),
		waiting: map[uint64]*waiter{}, askers: map[string]bool{}, seen: sightings{Held: map[sightingKey]sighting{}},
	}
}

// Status describes the desk.
func (d *Desk) Status() Status {
	d.mu.Lock()
	defer d.mu.Unlock()
	status := d.status
	status.Linked = d.linked()
	return status
}

func (d *Desk) linked() bool { return d.exchanges > 0 || time.Since(d.lastHeard) < linkGrace }

// Saw notes a client's certificate, if the register alone cannot tell that it is in use: it is a renewal, or from a rotation.
// While the edge's own certificate has the pins of a rotation it notes them all, since a credential
// may have a second holder that has not renewed. It may wait for the disk, and returns what Uses needs to know of the connection.
func (d *Desk) Saw(state tls.ConnectionState, offered []string, rotation []pki.Pin) (peer any) {
	id, err := pki.PeerIdentity(state)
	if err != nil {
		return nil
	}
	cert, now, date := state.PeerCertificates[0], time.Now(), d.date()
	key := sightingKey{string(cert.Signature), renewal.MarkIn(offered, cert.Raw)}
	v := visitorOf(state, id, key.Mark)
	d.mu.Lock()
	d.postdated.note(id, date)
	seen := sighting{Certificate: cert.Raw, First: now, Last: now}
	if v != nil && len(rotation) > 1 {
		seen.Rotation = rotation[0]
		if v.issuer.Value() != rotation[1] {
			seen.Behind = &v.Client
			d.recent.note(*v, now)
		}
	}
	d.mu.Unlock()
	if !id.Transient && (id.Renewed != 0 || len(id.Trust)+len(rotation) > 0) {
		d.hold(key, seen)
	}
	if v == nil {
		return nil
	}
	return &connection{*v, sinceStart()}
}

// hold keeps a sighting for the signer. One of a rotation's old authority is on the disk when it returns, unless the disk fails.
func (d *Desk) hold(key sightingKey, seen sighting) {
	d.mu.Lock()
	d.seen.note(key, seen)
	d.mu.Unlock()
	nowait.Send(d.news)
	if seen.Behind == nil {
		return
	}
	if err := d.trail.add(spilled{[]byte(key.Signature), key.Mark, seen}); err != nil {
		d.log.Warn(cannotStore, "error", err)
	}
}

// Ask returns a new certificate for the client of a connection, as a credential without its key.
func (d *Desk) Ask(ctx context.Context, state tls.ConnectionState, ask renewal.Ask) (*pki.Credential, error) {
	asker := state.PeerCertificates[0].Subject.String()
	credential, err := d.ask(ctx, asker, state, ask)
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, refused := errors.AsType[RefusalError](err); refused {
		d.status.Refused++
		d.log.WarnAbout(asker, "refused a certificate", "device", asker, "error", err)
	} else if err != nil {
		d.status.Deferred++
		d.log.Warn("a request for a certificate must wait", "device", asker, "error", err)
	} else {
		d.status.Signed++
	}
	return credential, err
}

func (d *Desk) ask(ctx context.Context, asker string, state tls.ConnectionState, ask renewal.Ask) (*pki.Credential, error) {
	if err := d.checkRevoked(state); err != nil {
		return nil, RefusalError{err}
	}
	_, foreign := pki.PeerIdentity(state)
	outcome, err := d.await(ctx, asker, state, renewal.Job{Enrol: foreign != nil, Ask: ask})
	if err != nil {
		return nil, err
	}
	credential, err := pki.ParseCertificate([]byte(outcome.Certificates))
	if err != nil {
		return nil, errNoAnswer
	}
	if err := d.revoked(credential.Identity); err != nil {
		return nil, RefusalError{err}
	}
	return credential, nil
}

// checkRevoked passes a factory's certificate, which has no name to revoke.
func (d *Desk) checkRevoked(state tls.ConnectionState) error {
	if id, foreign := pki.PeerIdentity(state); foreign == nil {
		return d.revoked(id)
	}
	return nil
}

// confirm returns once the signer has recorded that a connection's certificate is in use.
func (d *Desk) confirm(ctx context.Context, state tls.ConnectionState, holder renewal.Holder) error {
	outcome, err := d.await(ctx, state.PeerCertificates[0].Subject.String(), state, renewal.Job{Ask: renewal.Ask{Confirm: true, Holder: holder}})
	if err == nil && !outcome.Recorded {
		return errNoAnswer
	}
	return err
}

// Attest returns the signer's answer, in PEM, to a request that IsForAttestation.
func (d *Desk) Attest(ctx context.Context, state tls.ConnectionState, ask renewal.Ask) (string, error) {
	if err := d.checkRevoked(state); err != nil {
		return "", RefusalError{err}
	}
	outcome, err := d.await(ctx, state.PeerCertificates[0].Subject.String(), state, renewal.Job{Ask: ask})
	if err == nil && outcome.Certificates == "" {
		err = errNoAnswer
	}
	return outcome.Certificates, err
}

// await gives the signer a job. The outcome is empty if it does not answer.
func (d *Desk) await(ctx context.Context, asker string, state tls.ConnectionState, job renewal.Job) (outcome renewal.Outcome, _ error) {
	job.ID = rand.Uint64()
	w := &waiter{job, make(chan renewal.Outcome, 1)}
	for _, cert := range state.PeerCertificates {
		w.job.Chain = append(w.job.Chain, cert.Raw)
	}
	if err := d.enter(asker, w); err != nil {
		return outcome, err
	}
	defer d.leave(asker, w.job.ID)
	select {
	case outcome = <-w.outcome:
	case <-time.After(answerWait):
	case <-ctx.Done():
	}
	if outcome.Refusal != "" {
		return outcome, RefusalError{errors.New(outcome.Refusal)}
	}
	return outcome, nil
}

func (d *Desk) enter(asker string, w *waiter) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case !d.linked() && time.Since(d.started) > linkGrace:
		return errNoSigner
	case d.askers[asker] || len(d.waiting) >= maxWaiting:
		return errCrowded
	}
	d.askers[asker], d.waiting[w.job.ID], d.queue = true, w, append(d.queue, w.job.ID)
	nowait.Send(d.news)
	return nil
}

func (d *Desk) leave(asker string, job uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.askers, asker)
	delete(d.waiting, job)
	d.queue = slices.DeleteFunc(d.queue, func(id uint64) bool { return id == job })
}

// Exchange takes the signer's report, and waits a while for work to give it.
func (d *Desk) Exchange(ctx context.Context, report renewal.Report) (renewal.Work, error) {
	factories, err := x509.ParseCertificates(slices.Concat(report.Factories...))
	if err != nil {
		return renewal.Work{}, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.factories = factories; report.Census == nil {
		return renewal.Work{}, nil
	}
	for _, outcome := range report.Outcomes {
		if w := d.waiting[outcome.ID]; w != nil && len(w.outcome) == 0 {
			w.outcome <- outcome
		}
	}
	d.status.Census = *report.Census
	d.seen.settle(&report, time.Now())
	d.exchanges++
	defer func() { d.exchanges-- }()
	patience, cancel := context.WithTimeout(ctx, renewal.ExchangeWait)
	defer cancel()
	for len(d.queue) == 0 && !d.seen.unshown && patience.Err() == nil {
		d.mu.Unlock()
		select {
		case <-d.news:
		case <-patience.Done():
		}
		d.mu.Lock()
	}
	if ctx.Err() != nil { // the signer has gone
		d.lastHeard, d.started = time.Time{}, time.Time{}
		return renewal.Work{}, ctx.Err()
	}
	d.lastHeard = time.Now()
	var work renewal.Work
	d.seen.show(&work, &report, d.lastHeard)
	for ; len(d.queue) > 0 && len(work.Jobs) < renewal.MaxJobs; d.queue = d.queue[1:] {
		work.Jobs = append(work.Jobs, d.waiting[d.queue[0]].job)
	}
	return work, nil
}
