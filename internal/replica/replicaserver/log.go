package replicaserver

import (
	"context"
	"time"

	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/health"
)

const narrateEvery = 50 * time.Millisecond

// narrate logs changes in the node's state. It has a goroutine of its own, so
// that a log that blocks holds up nothing else.
func (s *server) narrate(ctx context.Context) {
	var last replica.Status
	every(ctx, narrateEvery, func() {
		now := s.status()
		if now.State != last.State || now.View != last.View || now.Primary != last.Primary {
			s.log.Info("state changed", "state", now.State, "view", now.View, "primary", now.Primary,
				"commit", now.Number, "reason", now.Reason)
		}
		if now.Lost.Shared != last.Lost.Shared && now.Lost.Seen != 0 {
			s.log.Error("the cluster appears to have started from old copies of its disks: a client or an edge has seen a commit number that it lacks",
				"copies_end_at", now.Lost.Shared, "seen", now.Lost.Seen)
		}
		s.narrateHealth(&last.Health, &now.Health, now.IsPrimary)
		if now.Transfers != last.Transfers {
			s.log.Info("installed a peer's checkpoint", "op", now.Checkpoint)
		}
		if now.DamageRepairs != last.DamageRepairs && now.Serving && last.Serving {
			s.warn("repaired damage to the log from a peer")
		}
		if len(now.Holders) > 0 && len(last.Holders) == 0 {
			s.warn("the disk is nearly full, so the credentials that hold most of the log are refused",
				"largest", now.Holders[0].Name, "bytes", now.Holders[0].Bytes, "count", len(now.Holders))
		}
		if now.DiskFull && !last.DiskFull {
			s.log.Warn("the disk is nearly full; \"harrowgate status\" shows what pins the log",
				"used", now.DiskUsed, "budget", int64(s.config.DiskBudget))
		} else if last.DiskFull && !now.DiskFull {
			s.log.Info("the disk has room again", "used", now.DiskUsed)
		}
		last = now
	})
}

func (s *server) narrateHealth(last, now *health.Status, primary bool) {
	if now.GaveWay != last.GaveWay {
		s.log.Warn("giving way as the primary", "cause", now.Cause, "to", now.Heir)
	}
	if now.Shortage != nil && last.Shortage == nil {
		s.warn("the cluster is short of capacity", "of", now.Shortage.Of, "wait", now.Shortage.Wait)
	}
	if primary && now.Margin > last.Margin && s.warnings.Allow() {
		s.log.Info("the margin has risen", "margin", now.Margin)
	}
	for i := range min(len(now.Verdicts), len(last.Verdicts)) {
		if primary && now.Verdicts[i].Degraded && !last.Verdicts[i].Degraded {
			s.warn("a replica is degraded: it lags", "replica", i, "margin", now.Margin)
		}
	}
}

// warn logs at a limited rate, for what others can cause at will.
func (s *server) warn(message string, args ...any) {
	if s.warnings.Allow() {
		s.log.Warn(message, args...)
	}
}
