package admin

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// scripted is a replica that says what the test tells it to.
type scripted struct {
	Backend
	BackupBackend
	mu       sync.Mutex
	status   Status
	frozen   bool
	revoked  bool
	ahead    time.Duration // the cluster's date, of this machine's clock
	onCommit func() error
	changes  []Change
	giveWay  func(to int)
	leave    error // its answer to a leave to start
	store    error // its answer to a relisting
}

func (s *scripted) edit(change func(*scripted)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(s)
}

func (s *scripted) Status(ctx context.Context) (status Status, err error) {
	var frozen bool
	s.edit(func(s *scripted) { status, frozen = s.status, s.frozen })
	if frozen {
		<-ctx.Done()
	}
	return status, ctx.Err()
}

func (s *scripted) Date() (date time.Time) {
	s.edit(func(s *scripted) { date = time.Now().Add(s.ahead) })
	return date
}

func (*scripted) Opening() bool { return false }

func (s *scripted) Revoked(pki.Identity) (revoked bool) {
	s.edit(func(s *scripted) { revoked = s.revoked })
	return revoked
}

func (s *scripted) Commit(_ context.Context, change Change) (Changed, error) {
	var hook func() error
	s.edit(func(s *scripted) { s.changes, hook = append(s.changes, change), s.onCommit })
	if hook != nil {
		return Changed{}, hook()
	}
	return Changed{Commit: 7}, nil
}

func (s *scripted) Handover(_ context.Context, to int) error {
	var hook func(int)
	s.edit(func(s *scripted) { hook = s.giveWay })
	hook(to)
	return nil
}

func (s *scripted) StartWithout(context.Context, []uint64) (err error) {
	s.edit(func(s *scripted) { err = s.leave })
	return err
}

type fixture struct {
	replicas []*scripted
	cluster  config.Cluster
	issue    func(pki.Role) *pki.Credential
	client   *Client
	log      *os.File // of all the replicas
}

// serve starts five normal replicas, of which 0 is the primary.
func serve(t *testing.T) *fixture {
	t.Helper()
	authority, err := pki.NewAuthority(false)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{issue: func(role pki.Role) *pki.Credential {
		c, err := authority.Issue(pki.Identity{Name: "x", Role: role})
		if err != nil {
			t.Fatal(err)
		}
		return c
	}}
	if f.log, err = os.Create(filepath.Join(t.TempDir(), "log")); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.log.Close() })
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	for i := range 5 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		replica, own := &scripted{status: Status{Index: i}}, f.issue(pki.RoleReplica)
		wg.Go(func() {
			if err := Serve(t.Context(), listener, own, replica, slog.New(slog.NewTextHandler(f.log, nil))); err != nil {
				t.Error(err)
			}
		})
		f.replicas = append(f.replicas, replica)
		f.cluster.Replicas = append(f.cluster.Replicas, config.ReplicaAddresses{Admin: listener.Addr().String()})
	}
	f.enter(0, 0, 1, 2, 3, 4)
	f.client = NewClient(f.cluster, f.issue(pki.RoleAdmin))
	t.Cleanup(f.client.Close)
	return f
}

func (f *fixture) enter(view uint64, members ...int) {
	for _, i := range members {
		f.replicas[i].edit(func(s *scripted) {
			s.status = Status{Index: i, Status: Normal, View: view, IsPrimary: int(view%5) == i, Commit: 100 * view, LatestFormat: int(wire.LatestFormat)}
		})
	}
}

func TestDeposedPrimaryIsNotBelieved(t *testing.T) {
	f := serve(t)
	f.enter(2, 2, 3)
	f.replicas[4].edit(func(s *scripted) { s.status.Status = ViewChange })
	if o := f.client.Status(t.Context()); o.Primary != nil {
		t.Fatalf("replica %d passed for the primary with no majority", *o.Primary)
	}
	f.enter(2, 4)
	if o := f.client.Status(t.Context()); o.Primary == nil || *o.Primary != 2 || o.Replicas[0].Lag != 200 {
		t.Fatalf("got %+v", o)
	}
}

func TestFrozenReplicas(t *testing.T) {
	slow.Skip(t)
	f := serve(t)
	f.enter(2, 2, 3, 4)
	for _, r := range f.replicas[:2] {
		r.edit(func(s *scripted) { s.frozen = true })
	}
	f.client.Timeout = time.Hour
	if primary, err := f.client.Primary(t.Context()); err != nil || primary.Index != 2 {
		t.Fatalf("primary is %d, %v", primary.Index, err)
	}

	f.replicas[2].edit(func(s *scripted) { s.frozen = true })
	client := NewClient(f.cluster, f.issue(pki.RoleAdmin))
	defer client.Close()
	o := client.Status(t.Context())
	if !strings.Contains(o.Replicas[0].Error, "no answer from") || !strings.HasPrefix(o.Problem(), "waiting for replicas 0, 1, 2:") {
		t.Fatalf("error %q, problem %q", o.Replicas[0].Error, o.Problem())
	}
}

func TestCommitFollowsAViewChange(t *testing.T) {
	f := serve(t)
	f.replicas[0].edit(func(s *scripted) {
		s.onCommit = func() error {
			f.enter(1, 0, 1, 2, 3, 4)
			return ErrNotPrimary
		}
	})
	changed, err := f.client.Commit(t.Context(), Change{DeleteConsumer: "billing"})
	f.replicas[1].edit(func(s *scripted) {
		if err != nil || changed.Commit != 7 || len(s.changes) != 1 || s.changes[0].DeleteConsumer != "billing" {
			t.Errorf("got %+v, %v; the new primary saw %+v", changed, err, s.changes)
		}
	})
}

func TestHandoverOutlastsAnElectionThatChoosesAnother(t *testing.T) {
	f := serve(t)
	f.replicas[0].edit(func(s *scripted) { s.giveWay = func(int) { f.enter(1, 0, 1, 2, 3, 4) } })
	f.replicas[1].edit(func(s *scripted) { s.giveWay = func(to int) { f.enter(uint64(to), 0, 1, 2, 3, 4) } })
	if before, after, err := f.client.Handover(t.Context(), 3); err != nil || before.Index != 0 || after.Index != 3 {
		t.Errorf("the role went from %d to %d: %v", before.Index, after.Index, err)
	}
}

func TestHandoverGoesToAnHeirThatIsBrieflyWithoutAPrimary(t *testing.T) {
	f := serve(t)
	f.replicas[3].edit(func(s *scripted) { s.status.Status = ViewChange })
	f.replicas[0].edit(func(s *scripted) { s.giveWay = func(to int) { f.enter(uint64(to), 0, 1, 2, 3, 4) } })
	if _, after, err := f.client.Handover(t.Context(), 3); err != nil || after.Index != 3 {
		t.Errorf("the role went to %d: %v", after.Index, err)
	}
}

func TestOnlyAnUnrevokedAdminIsServed(t *testing.T) {
	f := serve(t)
	for _, role := range []pki.Role{pki.RoleGateway, pki.RoleConsumer, pki.RoleEdge, pki.RoleReplica} {
		if _, err := NewClient(f.cluster, f.issue(role)).ReplicaStatus(t.Context(), 0); err == nil {
			t.Errorf("a %s was served", role)
		}
	}
	if _, err := f.client.ReplicaStatus(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	for _, r := range f.replicas {
		r.edit(func(s *scripted) { s.revoked = true })
	}
	if _, err := f.client.Primary(t.Context()); !errors.Is(err, ErrForbidden) {
		t.Errorf("a revoked admin got %v", err)
	}
}

func TestInvalidChangesNeverReachTheBackend(t *testing.T) {
	f := serve(t)
	for _, change := range []any{
		Change{},
		Change{DeleteConsumer: "a", EndSession: &EndSession{Name: "b"}},
		Change{Configure: &Configure{Sessions: new(0)}},
		Change{Configure: &Configure{Sessions: new(1<<20 + 1)}},
		Change{Configure: &Configure{LeaseMS: new(int64(1) << 62)}},
		Change{Configure: &Configure{MaxBytes: new(int64(-1))}},
		Change{Revoke: []Revocation{{Name: "gw"}}},
		Change{Revoke: make([]Revocation, MaxRevoke+1)},
		map[string]any{"delete_consumer": "a", "only_if_idle": true},
		"nonsense",
	} {
		if _, err := ask[Changed](t.Context(), f.client.replicas, 0, time.Minute, pathCommit, change); !errors.Is(err, ErrInvalid) {
			t.Errorf("%.80v: got %v", change, err)
		}
	}
	f.replicas[0].edit(func(s *scripted) {
		if len(s.changes) > 0 {
			t.Errorf("the backend saw %+v", s.changes)
		}
	})
}

func TestOutcome(t *testing.T) {
	c := Credential{
		Commit: 900, Horizon: 100, Current: true,
		Session:  &Session{Number: 500, AppliedThrough: 9, Replies: []Reply{{Request: 8, Refused: true}, {Request: 9, Commit: 600}}},
		Receipts: []Receipt{{Session: 300, AppliedThrough: 20, Refused: 0b10}},
	}
	for _, want := range []Outcome{
		{Session: 500, Request: 10, Result: NotYet},
		{Session: 500, Request: 9, Result: Applied},
		{Session: 500, Request: 8, Result: Refused},
		{Session: 500, Request: 7, Result: Ran},
		{Session: 300, Request: 21, Result: NotApplied},
		{Session: 300, Request: 20, Result: Applied},
		{Session: 300, Request: 19, Result: Refused},
		{Session: 300, Request: 5, Result: Applied},
		{Session: 300, Request: 4, Result: Ran},
		{Session: 101, Request: 1, Result: NotApplied},
		{Session: 100, Request: 1, Result: Unknown}, // its receipt may have been dropped
		{Session: 901, Request: 1, Result: Unknown}, // this replica may be behind
		{Session: 700, Request: 1, Result: Unknown}, // it never had this session in this cluster
	} {
		if got := c.Outcome(want.Session, want.Request); got.Result != want.Result {
			t.Errorf("got %+v, want %s", got, want.Result)
		}
	}
}

func TestOutcomeIsNegativeOnlyOnProof(t *testing.T) {
	live, ended := &Session{Number: 500, AppliedThrough: 9}, []Receipt{{Session: 300, AppliedThrough: 20}}
	for name, test := range map[string]struct {
		state            Credential
		session, request uint64
		result, why      string
	}{
		"its only session":           {Credential{Current: true, Receipts: ended}, 0, 21, NotApplied, ""},
		"its only session, live":     {Credential{Current: true, Session: live}, 0, 10, NotYet, ""},
		"a number out of its reach":  {Credential{Current: true, Receipts: ended}, 0, 4411, Unknown, NameSession},
		"an earlier session's":       {Credential{Current: true, Session: live, Receipts: ended}, 0, 10, Unknown, NameSession},
		"a forgotten session's":      {Credential{Current: true, Horizon: 7, Receipts: ended}, 0, 21, Unknown, NameSession},
		"a later session may exist":  {Credential{Receipts: ended}, 0, 21, Unknown, Behind},
		"it may have run since":      {Credential{Session: live}, 500, 10, Unknown, Behind},
		"an ended session is final":  {Credential{Receipts: ended}, 300, 21, NotApplied, ""},
		"an empty session has ended": {Credential{LastEnded: 400, Receipts: ended}, 400, 1, NotApplied, ""},
	} {
		if got := test.state.Outcome(test.session, test.request); got.Result != test.result || got.Why != test.why {
			t.Errorf("%s: got %+v, want %s %s", name, got, test.result, test.why)
		}
	}
}

func FuzzChange(f *testing.F) {
	f.Add([]byte(`{"configure":{"sessions":5,"lease_ms":1000}}`))
	f.Add([]byte(`{"revoke":[{"name":"gw","issued_before":1}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		var change Change
		if err := errors.Join(decodeRequest(bytes.NewReader(body), &change), change.Validate()); err != nil && !errors.Is(err, ErrInvalid) {
			t.Fatalf("not reported as invalid: %v", err)
		}
	})
}

func TestAChangeIsLoggedBeforeItCanBeCommitted(t *testing.T) {
	f := serve(t)
	f.replicas[0].edit(func(s *scripted) {
		s.onCommit = func() error {
			if text, err := os.ReadFile(f.log.Name()); err != nil || !strings.Contains(string(text), "operator=x") || !strings.Contains(string(text), "billing") {
				t.Errorf("the log has %q: %v", text, err)
			}
			return nil
		}
	})
	if _, err := f.client.Commit(t.Context(), Change{DeleteConsumer: "billing"}); err != nil {
		t.Fatal(err)
	}
}

// The connection is open before the certificate ends, so no handshake refuses it.
func TestAnAdminIsJudgedByTheClustersDate(t *testing.T) {
	f := serve(t)
	if _, err := f.client.InspectAt(t.Context(), 0, ""); errors.Is(err, ErrForbidden) {
		t.Fatal(err)
	}
	f.replicas[0].edit(func(s *scripted) { s.ahead = 100 * 365 * 24 * time.Hour })
	if _, err := f.client.InspectAt(t.Context(), 0, ""); !errors.Is(err, ErrForbidden) {
		t.Errorf("an admin whose certificate has ended got %v", err)
	}
}

func TestAStepThatDoesNotWaitForAPrimaryStillOutlastsAViewChange(t *testing.T) {
	f := serve(t)
	f.client.Timeout = time.Hour
	for _, r := range f.replicas {
		r.edit(func(s *scripted) { s.status.Status = ViewChange })
	}
	defer time.AfterFunc(200*time.Millisecond, func() { f.enter(1, 1, 2, 3) }).Stop()
	if primary, err := f.client.primaryNow(t.Context()); err != nil || primary.Index != 1 {
		t.Fatalf("got %+v, %v", primary, err)
	}
}

func TestAHandoverIsNotTakenForAClusterWithoutAPrimary(t *testing.T) {
	f := serve(t)
	f.client.Timeout = time.Hour
	f.enter(5, 0, 1, 2, 3, 4)
	f.replicas[0].edit(func(s *scripted) { s.status.View, s.status.IsPrimary = 6, false })
	defer time.AfterFunc(200*time.Millisecond, func() { f.enter(6, 0, 1, 2, 3, 4) }).Stop()
	if o := f.client.Settled(t.Context()); o.Primary == nil || *o.Primary != 1 || len(o.with(Unreachable)) > 0 {
		t.Fatalf("got %+v", o)
	}
}

// Replicas that took their leave in an earlier try start as soon as the last one has it.
func TestAStartThatOvertakesItsLeaveIsNoFailure(t *testing.T) {
	f := serve(t)
	overview := f.client.Status(t.Context())
	for _, c := range []struct {
		first, second error
		fails         bool
	}{
		{nil, vsr.ErrHasPrimary, false},
		{vsr.ErrHasPrimary, vsr.ErrHasPrimary, true},
		{nil, errors.New("replica 1 does not hear replica 0"), true},
	} {
		f.replicas[0].edit(func(s *scripted) { s.leave = c.first })
		f.replicas[1].edit(func(s *scripted) { s.leave = c.second })
		if err := f.client.StartWithout(t.Context(), overview, []int{4}, 0); (err != nil) != c.fails {
			t.Errorf("after the answers %v and %v: %v", c.first, c.second, err)
		}
	}
}

func TestAGlanceGivesUpOnAClusterThatGetsNoPrimary(t *testing.T) {
	for status, timeout := range map[string]time.Duration{Recovering: time.Hour, ViewChange: 100 * time.Millisecond} {
		f := serve(t)
		f.client.Timeout = timeout
		for _, r := range f.replicas[:3] {
			r.edit(func(s *scripted) { s.status.Status = status })
		}
		if o := f.client.Glance(t.Context()); o.Primary != nil {
			t.Errorf("with most replicas in %s, replica %d passed for the primary", status, *o.Primary)
		}
	}
}
