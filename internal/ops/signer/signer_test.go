package signer

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func signerOfNewFolder(t testing.TB) *signer {
	var spec config.Spec
	must(0, spec.Place([]string{"localhost", "localhost", "localhost"}, []string{"localhost"}, 1, config.DefaultBasePort))
	s := newSigner(must(folders.Create(t.TempDir(), spec, func(config.Cluster) error { return nil })), slog.New(slog.DiscardHandler))
	s.logBindings = func(asked []registry.Binding) ([]bool, error) { return make([]bool, len(asked)), nil }
	return s
}

// issue records a gateway whose certificate lasts 100 hours, and has some age.
func (s *signer) issue(name string, age time.Duration) *pki.Credential {
	id := pki.Identity{Name: name, Role: pki.RoleGateway, Topics: []string{name + "/"}, Issued: uint64(time.Now().Add(-age).UnixNano())}
	c := must(must(s.cluster.Authority()).IssueFor(100*time.Hour, id))
	must(0, registry.Of(s.cluster).Record([]registry.Grant{registry.GrantOf(c)}))
	return c
}

func jobOf(shown, asker *pki.Credential) renewal.Job {
	return renewal.Job{Chain: [][]byte{shown.Certificate().Raw}, Ask: renewal.Ask{Request: must(asker.Request(""))}}
}

func TestAnEdgesWordGetsNoCertificate(t *testing.T) {
	s := signerOfNewFolder(t)
	gateway, ended, edge := s.issue("gw", 0), s.issue("ended", 101*time.Hour), must(pki.Load(s.cluster.CredentialPath("edge-0")))
	stranger := must(must(pki.NewAuthority(false)).Issue(gateway.Identity))
	ownProof, reusedProof, asFactory := jobOf(gateway, edge), jobOf(gateway, edge), jobOf(gateway, gateway)
	ownProof.Proof = must(edge.Request(renewal.ProofName(ownProof.Request)))
	reusedProof.Proof = must(gateway.Request(renewal.ProofName(must(stranger.Request("")))))
	asFactory.Enrol = true
	for _, bad := range []struct {
		job renewal.Job
		why string
	}{
		{renewal.Job{}, "cannot be read"},
		{renewal.Job{Chain: asFactory.Chain}, "not a certificate signing request"},
		{jobOf(gateway, edge), "another key"},
		{ownProof, "the proof is not"},
		{reusedProof, "the proof is not"},
		{jobOf(edge, edge), "only gateways and consumers"},
		{jobOf(stranger, stranger), "unknown authority"},
		{asFactory, "unknown authority"},
		{jobOf(ended, ended), "expired"},
	} {
		outcomes := must(s.answer([]renewal.Job{bad.job, jobOf(gateway, gateway)}))
		if got := outcomes[0]; got.Certificates != "" || !strings.Contains(got.Refusal, bad.why) {
			t.Errorf("got %+v, want a refusal with %q", got, bad.why)
		}
		if _, err := gateway.Successor([]byte(outcomes[1].Certificates), nil); err != nil {
			t.Errorf("the good request beside it: %v", err)
		}
	}
}

func TestOnlyARenewalThatIsUsedCounts(t *testing.T) {
	s := signerOfNewFolder(t)
	s.issue("young", 80*time.Hour)
	old, revoked := s.issue("old", 95*time.Hour), s.issue("revoked", 95*time.Hour)
	must(0, registry.Of(s.cluster).RecordRevocations(registry.RevocationApplied, []registry.Revocation{{Name: "revoked", IssuedBefore: revoked.Issued + 1}}))
	renewed := must(old.Successor([]byte(must(s.answer([]renewal.Job{jobOf(old, old)}))[0].Certificates), nil))
	if life := renewed.Expires.Sub(renewed.Began()); life.Round(time.Minute) != 100*time.Hour {
		t.Errorf("the renewal lasts %v", life)
	}
	forged := must(must(pki.NewAuthority(false)).Renew(old.Certificate().PublicKey, 100*time.Hour, old.Identity))
	for _, step := range []struct {
		seen   *pki.Credential
		ending int
	}{{forged, 1}, {renewed, 0}, {old, 0}} {
		must(0, s.record(sighting{step.seen.Certificate().Raw, time.Now(), time.Now(), 0, false}))
		if got := must(count(t.Context(), s.cluster)).Ending; got != step.ending {
			t.Errorf("%d end soon, want %d", got, step.ending)
		}
	}
}

func FuzzJob(f *testing.F) {
	s := signerOfNewFolder(f)
	gateway := s.issue("gw", 0)
	f.Add(must(json.Marshal(jobOf(gateway, gateway))))
	f.Fuzz(func(t *testing.T, text []byte) {
		var job renewal.Job
		_ = json.Unmarshal(text, &job)
		if outcome := must(s.answer([]renewal.Job{job}))[0]; outcome.Certificates != "" {
			if _, err := gateway.Successor([]byte(outcome.Certificates), nil); err != nil {
				t.Errorf("something was signed that is not the gateway's renewal: %v", err)
			}
		}
	})
}

func BenchmarkRenewals(b *testing.B) {
	s := signerOfNewFolder(b)
	jobs := make([]renewal.Job, renewal.MaxJobs)
	for i := range jobs {
		gateway := s.issue(fmt.Sprint("gw-", i), 0)
		jobs[i].Chain, jobs[i].Request = [][]byte{gateway.Certificate().Raw}, must(pki.NewRequest(must(pki.NewKey()), ""))
		jobs[i].Proof = must(gateway.Request(renewal.ProofName(jobs[i].Request)))
	}
	for b.Loop() {
		if refusal := must(s.answer(jobs))[0].Refusal; refusal != "" {
			b.Fatal(refusal)
		}
	}
	b.ReportMetric(float64(b.N*len(jobs))/b.Elapsed().Seconds(), "renewals/s")
}
