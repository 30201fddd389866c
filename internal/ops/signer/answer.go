package signer

import (
	"errors"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

var errOutdated = errors.New("this folder has missed a rotation of the authority; use a newer copy of authority/")

// A decision is a job on its way to an outcome.
type decision struct {
	claim
	grant      registry.Grant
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
func (s *signer) answer(jobs []renewal.Job, edgeTrusts ...pki.Anchor) ([]renewal.Outcome, error) {
	if len(jobs) == 0 {
		return nil, nil
	}
	authority, err := s.cluster.Authority()
	if err == nil && authority.Predates(edgeTrusts) {
		err = errOutdated
	}
	var requests []renewal.Job
	var confirmed, others []renewal.Outcome
	var inUse []sighting
	now := time.Now()
	for _, job := range jobs {
		switch outcome := (renewal.Outcome{ID: job.ID}); {
		case err != nil:
			others = append(others, outcome)
		case job.Confirm && len(job.Chain) > 0:
			seen := sighting{certificate: job.Chain[0], first: now, last: now}
			if len(job.Holder) == renewal.HolderSize {
				seen.mark, seen.confirms = job.Holder.Mark(), true
			}
			confirmed, inUse = append(confirmed, outcome), append(inUse, seen)
		case job.IsForAttestation() && len(job.Chain) > 0:
			if text, err := attest(authority, job); err != nil {
				outcome.Refusal = err.Error()
			} else {
				outcome.Certificates = string(text)
			}
			others = append(others, outcome)
		default:
			requests = append(requests, job)
		}
	}
	unrecorded := s.record(inUse...)
	for i := range confirmed {
		confirmed[i].Recorded = unrecorded == nil
	}
	outcomes, undecided := s.answerRequests(requests)
	return slices.Concat(outcomes, confirmed, others), errors.Join(err, undecided, unrecorded)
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
		if errors.Is(d.refusal, errLater) {
			s.sparse.Warn("an enrolment must wait", "names", d.names, "error", d.refusal)
			continue
		} else if d.refusal != nil {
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
	factories, _ := registry.Of(s.cluster).Factories() // see send
	j, decisions := judge{authority, pki.Pool(factories...), time.Now()}, make([]decision, len(jobs))
	eachOpen(decisions, func(i int, d *decision) { d.claim, d.refusal = j.prove(jobs[i]) })
	var names []string
	for _, d := range decisions {
		names = append(names, d.names...)
	}
	slices.Sort(names)
	register, err := registry.Of(s.cluster).Register(slices.Compact(names))
	if err != nil {
		return nil, err
	}
	eachOpen(decisions, func(_ int, d *decision) { d.grant, d.refusal = j.grantFor(d.claim, register) })
	if err := s.bind(decisions, register); err != nil {
		return nil, err
	}
	eachOpen(decisions, func(_ int, d *decision) { d.credential, d.refusal = j.sign(d.claim, d.grant) })
	var signed []*pki.Credential
	for _, d := range decisions {
		if d.refusal == nil {
			signed = append(signed, d.credential)
		}
	}
	if len(signed) > 0 {
		if err := registry.Of(s.cluster).RecordSigned(signed); err != nil {
			return nil, err
		}
	}
	return decisions, nil
}
