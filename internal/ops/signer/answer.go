package signer

import (
	"errors"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

var errTaken = errors.New("another device, with another factory key, has enrolled under this name")

// A decision is a job on its way to an outcome.
type decision struct {
	claim
	grant      config.Grant
	credential *pki.Credential
	refusal    error
}

// eachOpen takes, on all processors, a step of each decision that is not a refusal yet.
func eachOpen(decisions []decision, step func(i int, d *decision)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range decisions {
		if decisions[i].refusal == nil {
			group.Go(func() error { step(i, &decisions[i]); return nil })
		}
	}
	_ = group.Wait() // no step returns an error
}

// answer decides some jobs by the folder as it is now. After an error their devices ask again.
func (s *signer) answer(jobs []renewal.Job) ([]renewal.Outcome, error) {
	var requests []renewal.Job
	var confirmed []renewal.Outcome
	var inUse [][]byte
	for _, job := range jobs {
		if job.Confirm && len(job.Chain) > 0 {
			confirmed, inUse = append(confirmed, renewal.Outcome{ID: job.ID}), append(inUse, job.Chain[0])
		} else {
			requests = append(requests, job)
		}
	}
	unrecorded := s.record(inUse)
	for i := range confirmed {
		confirmed[i].Recorded = unrecorded == nil
	}
	outcomes, err := s.answerRequests(requests)
	return append(outcomes, confirmed...), errors.Join(err, unrecorded)
}

func (s *signer) answerRequests(jobs []renewal.Job) ([]renewal.Outcome, error) {
	outcomes := make([]renewal.Outcome, len(jobs))
	for i, job := range jobs {
		outcomes[i].ID = job.ID
	}
	if len(jobs) == 0 {
		return outcomes, nil
	}
	decisions, err := s.decide(jobs)
	for i, d := range decisions {
		if d.refusal != nil {
			outcomes[i].Refusal = d.refusal.Error()
			s.sparse.Warn("refused a certificate", "names", d.names, "error", d.refusal)
			continue
		}
		c := d.credential
		outcomes[i].Certificates = string(c.PEM())
		s.log.Info("signed a certificate", "name", c.Name, "enrolment", jobs[i].Enrol, "expires", c.Expires, "authority", c.Issuer())
	}
	return outcomes, err
}

func (s *signer) decide(jobs []renewal.Job) ([]decision, error) {
	authority, err := s.cluster.Authority()
	if err != nil {
		return nil, err
	}
	factories, err := s.cluster.Factories()
	if err != nil {
		return nil, err
	}
	j, decisions := judge{authority, pki.Pool(factories...), time.Now()}, make([]decision, len(jobs))
	eachOpen(decisions, func(i int, d *decision) { d.claim, d.refusal = j.prove(jobs[i]) })
	var names []string
	for _, d := range decisions {
		names = append(names, d.names...)
	}
	slices.Sort(names)
	register, err := s.cluster.Register(slices.Compact(names))
	if err != nil {
		return nil, err
	}
	eachOpen(decisions, func(_ int, d *decision) { d.grant, d.refusal = j.grantFor(d.claim, register) })
	if err := s.bind(decisions); err != nil {
		return nil, err
	}
	eachOpen(decisions, func(_ int, d *decision) { d.credential, d.refusal = j.sign(d.claim, d.grant) })
	return decisions, nil
}

// bind refuses each enrolment whose name another device has taken.
func (s *signer) bind(decisions []decision) error {
	var enrolling []*decision
	var grants []config.Grant
	var devices [][]byte
	for i, d := range decisions {
		if d.refusal == nil && d.device != nil {
			enrolling, grants, devices = append(enrolling, &decisions[i]), append(grants, d.grant), append(devices, d.device)
		}
	}
	if len(enrolling) == 0 {
		return nil
	}
	bound, err := s.cluster.BindDevices(grants, devices)
	for i, isOwn := range bound {
		if !isOwn {
			enrolling[i].refusal = errTaken
		}
	}
	return err
}
