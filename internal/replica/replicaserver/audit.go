package replicaserver

import (
	"context"
	"time"

	"corvale.example/harrowgate/internal/base/periodic"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
)

const (
	// handoverAuditWait bounds how long a handover waits for its record. The primary may be leaving because it commits nothing.
	handoverAuditWait = 500 * time.Millisecond
	// startAuditWait is how long after an operator has let a group start that may still be the cause of its start.
	startAuditWait = time.Minute
)

// audited adds the audit record to the commands of an operator's request.
func (b backend) audited(ctx context.Context, change any, commands []byte, count int) ([]byte, int) {
	operator := admin.OperatorOf(ctx)
	if operator == "" { // the replica's own changes have none
		return commands, count
	}
	return broker.AppendAudit(commands, operator, count, admin.Describe(operator, change, broker.MaxAuditText)), count + 1
}

// auditAlone records a request that logs nothing else, if this replica is the primary.
func (b backend) auditAlone(ctx context.Context, name string, request any) {
	if commands, count := b.audited(ctx, map[string]any{name: request}, nil, 0); count > 0 {
		_, _ = b.commit(ctx, func() error { return b.check(admin.Change{}) }, commands, count) // the request goes ahead in any case
	}
}

func (b backend) auditHandover(ctx context.Context, to int) {
	ctx, cancel := context.WithTimeout(ctx, handoverAuditWait)
	defer cancel()
	b.auditAlone(ctx, "handover", map[string]int{"to": to})
}

// auditStart records a request that every replica gets while the group cannot log anything. The one that then leads does so.
func (b backend) auditStart(ctx context.Context, name string, request any) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), startAuditWait)
	b.running.Go(func() {
		periodic.Every(ctx, 4*replica.TickInterval, func() {
			select {
			case <-b.halted:
				cancel()
			default:
			}
			if status := b.status(); status.Serving && status.Primary >= 0 && (status.IsPrimary || status.Primary != b.config.Index) {
				b.auditAlone(ctx, name, request)
				cancel()
			}
		})
	})
}

// absentFrom returns the replicas that a start goes without.
func absentFrom(runs []uint64) []int {
	absent := []int{}
	for index, run := range runs {
		if run == 0 {
			absent = append(absent, index)
		}
	}
	return absent
}
