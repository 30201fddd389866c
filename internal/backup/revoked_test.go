package backup_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"filippo.io/age"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/blocklist"
)

var (
	authority, _ = pki.NewAuthority(false)
	ownOperator  = issue(authority, "backup-host", pki.RoleAdmin)
)

func operator() *pki.Credential { return ownOperator }

func issue(a *pki.Authority, name string, role pki.Role) *pki.Credential {
	credential, err := a.Issue(pki.Identity{Name: name, Role: role})
	if err != nil {
		panic(err)
	}
	return credential
}

// A restartedGroup has had a cold start, and has revoked one name.
type restartedGroup struct {
	*group
	name  string
	given map[wire.Key]bool
}

func (g restartedGroup) Pulse(ctx context.Context, q admin.PulseQuery) (admin.Pulse, [16]byte, error) {
	for _, r := range q.Lapsed {
		g.given[r.Key] = true
	}
	q.Report = new(admin.Backup)
	p, history, err := g.group.Pulse(ctx, q)
	key := wire.KeyOf(g.name)
	p.Skipped, p.Has, p.Revoked = 1, new(blocklist.Summary)[:], wire.AppendU64(key[:], uint64(time.Now().Add(time.Hour).UnixNano()))
	return p, history, err
}

func TestARestartedBackupGivesBackOnlyRevocationsThatAnOperatorHasSigned(t *testing.T) {
	stranger, _ := pki.NewAuthority(false)
	key, _ := age.GenerateX25519Identity()
	encrypted, night := []string{key.Recipient().String()}, issue(authority, "night", pki.RoleAdmin)
	var none [2]string
	for name, c := range map[string]struct {
		signer     *pki.Credential
		recipients []string
		secrets    [2]string // the group's, before and after it is put back
		believed   bool
	}{
		"its own":                         {ownOperator, nil, none, true},
		"its own, encrypted":              {ownOperator, encrypted, none, true},
		"another operator":                {night, nil, none, true},
		"another operator, encrypted":     {night, encrypted, [2]string{"s", "s"}, true},
		"its own, from before the secret": {ownOperator, encrypted, [2]string{"", "s"}, true},
		"its own, with a lost secret":     {ownOperator, encrypted, [2]string{"s", ""}, true},
		"another's, with a lost secret":   {night, encrypted, [2]string{"s", ""}, false},
		"an edge, encrypted":              {issue(authority, "edge-0", pki.RoleEdge), encrypted, [2]string{"s", "s"}, false},
		"a revoked operator":              {issue(authority, "dismissed", pki.RoleAdmin), nil, none, false},
		"an edge":                         {issue(authority, "edge-0", pki.RoleEdge), nil, none, false},
		"another authority":               {issue(stranger, "backup-host", pki.RoleAdmin), nil, none, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, given, victim := newWorld(t, 1), map[wire.Key]bool{}, wire.KeyOf("victim")
			w.now, w.store.changed = time.Now(), func() {}
			run := func(signer *pki.Credential, revoked string) {
				writer := w.newWriter(w.store, backup.Settings{Roots: 1, Recipients: c.recipients, Operator: func() *pki.Credential { return signer }})
				_, err := writer.Copier(0, restartedGroup{w.groups[0], revoked, given}, true).Round(t.Context())
				if err != nil {
					t.Fatal(err)
				}
			}
			w.groups[0].secret = c.secrets[0]
			run(c.signer, "victim")
			w.groups[0].secret = c.secrets[1]
			if run(ownOperator, "dismissed"); given[victim] != c.believed {
				t.Errorf("given back: %v", given[victim])
			}
			for name, stored := range w.store.objects {
				if open, _ := bucket.Unseal(name, stored); c.recipients != nil && bytes.Contains(open, victim[:]) {
					t.Errorf("%s shows who is revoked", name)
				}
			}
		})
	}
}

func TestADamagedListOfRevocationsIsStoredAnew(t *testing.T) {
	w := newWorld(t, 1)
	w.round()
	name := catalog.RevokedName(0, w.writer.Catalog().Groups[0].Revoked)
	w.store.objects[name] = []byte("rot")
	for _, faults := range []int{1, 0} {
		v, err := w.archive().Verify(t.Context())
		if err := errors.Join(err, (&backup.Archive{Store: w.store}).Report(t.Context(), v), w.writer.ReadReport(t.Context())); err != nil || len(v.Faults) != faults {
			t.Fatalf("verify finds %q, and should find %d: %v", v.Faults, faults, err)
		}
		if offered := w.writer.Catalog().Times(); v.Times.String() != offered.String() {
			t.Errorf("it can restore %v, and not %v", v.Times, offered)
		}
		w.round()
	}
}
