package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

// tables asks every replica how it stands. A cluster with no primary fails the command, and still answers.
func (r *run) tables(ctx context.Context) (tables []history.Table, err error) {
	var status rig.Status
	err = r.cluster.Command(ctx, &status, "status")
	for _, s := range status.Replicas {
		tables = append(tables, history.Table{Replica: s.Index, Sessions: s.Sessions, Status: s.Status, View: s.View, Whole: s.Whole, Commit: s.Commit, Digest: s.Digest})
	}
	return tables, err
}

func (r *run) watchReplicas(ctx context.Context) {
	for rig.Sleep(ctx, time.Second) {
		tables, _ := r.tables(ctx) // it fails during some faults
		for _, table := range tables {
			r.log.Add(history.Event{Table: &table})
		}
	}
}

// awaitReplicas records how the replicas stand once all have healed, or the settling time is up.
func (r *run) awaitReplicas(ctx context.Context) {
	var last []history.Table
	r.problem("the last status", r.insist(ctx, func(ctx context.Context) error {
		tables, err := r.tables(ctx)
		if len(tables) > 0 {
			last = tables
		}
		if err == nil && slices.ContainsFunc(tables, func(t history.Table) bool { return !t.Healed() }) {
			return errors.New("a replica has not healed")
		}
		return err
	}))
	for _, table := range last {
		table.Final = true
		r.log.Add(history.Event{Table: &table})
	}
}

// raiseLimit keeps raising the limit on topics, with too little patience for a fault, and reads it back.
func (r *run) raiseLimit(ctx context.Context) {
	for topics := 1 << 22; rig.Sleep(ctx, 100*time.Millisecond); topics++ {
		for _, flags := range [][]string{{"--topics", strconv.Itoa(topics)}, nil} {
			var limits struct{ Topics uint64 }
			if r.cluster.Command(ctx, &limits, append([]string{"limits", "--timeout", "300ms"}, flags...)...) == nil {
				r.log.Add(history.Event{Setting: &history.Setting{At: r.log.Now(), Shown: limits.Topics}})
			}
		}
	}
}

// misspell revokes a name that differs from the control's in its case. It does the same
// with one that was issued, to show that the command could have succeeded.
func (r *run) misspell(ctx context.Context) {
	name := strings.ToUpper(r.spare(0))
	err := r.cluster.Command(ctx, nil, "credential", "revoke", name)
	r.log.Add(history.Event{Command: &history.Command{At: r.log.Now(), Name: history.Revoke, OK: err == nil, Obstacle: "the unknown name " + name}})
	r.problem("a last revocation", r.cluster.Command(ctx, nil, "credential", "revoke", r.spare(spares-1), "--timeout", r.Settle.String()))
}

// tryCredential records whether each replica and edge shuts a credential out.
func (r *run) tryCredential(ctx context.Context, name string, revoked bool) error {
	note := func(node string, refused bool) {
		r.log.Add(history.Event{Access: &history.Access{Credential: name, Node: node, Revoked: revoked, Refused: refused}})
	}
	var seen struct {
		Replicas []struct {
			Index         int
			Error         string
			RevokedBefore int64 `json:"revoked_before"`
		}
	}
	if err := r.cluster.Command(ctx, &seen, "credential", "inspect", name); err != nil {
		return err
	}
	for _, replica := range seen.Replicas {
		if replica.Error == "" {
			note(fmt.Sprint("replica ", replica.Index), replica.RevokedBefore != 0)
		}
	}
	config, err := raw.LoadTLS(r.pem("gateway", name))
	if err != nil {
		return err
	}
	https := raw.NewHTTPS(config, r.log)
	defer https.Close()
	for _, edge := range r.cluster.HTTPS {
		note("edge "+edge, !https.Admitted(ctx, edge))
	}
	return nil
}
