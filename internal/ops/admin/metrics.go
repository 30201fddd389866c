package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/telemetry"
)

// ServeMetrics serves a replica's metrics, health and profiles until ctx ends.
// The replica is ready while it is normal and its disk has room.
func ServeMetrics(ctx context.Context, replica config.Replica, backend Backend, log *slog.Logger, extra ...prometheus.Collector) error {
	var lags lagMeter
	lags.backend, _ = backend.(LagBackend)
	return telemetry.Serve(ctx, replica.Listen.Metrics, replica.Credential, log, telemetry.Source[Status]{
		Read:     backend.Status,
		Ready:    ready,
		Metrics:  func(s Status) []telemetry.Metric { return append(Metrics(s), lags.metrics(s.IsPrimary)...) },
		WasSplit: func(s Status) bool { return len(s.Splits.Splits) > 0 },
	}, extra...)
}

func ready(s Status) error {
	if s.Status != Normal {
		return fmt.Errorf("status is %s", s.Status)
	}
	if s.Log.Full {
		return errors.New("the disk is full, and new writes are told to retry later")
	}
	return nil
}

// Metrics lists a replica's metrics.
func Metrics(s Status) []telemetry.Metric {
	return slices.Concat(s.metrics(), s.Capacity.metrics(), backupMetrics(s.Backups), s.archiveMetrics(), healingMetrics(s.Healing, s.Rebuilds))
}

func (s Status) metrics() []telemetry.Metric {
	gauge, counter, flag := telemetry.Gauge[int64], telemetry.Counter, telemetry.Flag
	return append([]telemetry.Metric{
		flag("replica_normal", "Whether the replica is serving.", s.Status == Normal),
		flag("history_lost", "Whether it has met, within a day, a commit number that its log has lost without a salvage.", s.LostHistory != nil || s.PutBack != nil),
		flag("restore_unfinished", "Whether it has gone back in time or been upgraded with a stop, and keeps read records until \"restore finish\".",
			s.RestoreUnfinished || s.Register == AwaitedRegister),
		flag("replica_primary", "Whether the replica is the primary.", s.IsPrimary),
		flag("replica_whole", "Whether its disk lacks nothing that it should hold.", s.Whole),
		telemetry.Gauge("replica_writing_seconds", "How long the present write and sync of its log has taken so far.", float64(s.WritingMS)/1000),
		telemetry.Gauge("replica_copies", "Peers of which a second process is running, and is shut out.", len(s.Copies)),
		telemetry.Gauge("replica_view", "The replica's view.", s.View),
		telemetry.Gauge("replica_commit", "Highest commit number applied.", s.Commit),
		telemetry.Gauge("replica_edges", "Edges connected.", s.Edges),
		telemetry.Gauge("sessions", "Live sessions.", s.Sessions),
		telemetry.Gauge("sessions_leased", "Live sessions whose leases have not run out.", s.Sessions-s.Yielded-s.Lapsed),
		telemetry.Gauge("sessions_limit", "Slots in the session table.", s.Limits.Sessions),
		gauge("sessions_bytes", "Memory of the session table.", s.SessionBytes),
		telemetry.Gauge("receipts", "Credentials whose ended sessions are remembered.", s.Receipts),
		telemetry.Gauge("receipts_limit", "Most credentials remembered.", s.Limits.Receipts),
		gauge("receipts_bytes", "Memory of the receipts.", s.ReceiptBytes),
		telemetry.Gauge("topics", "Topics.", s.Topics),
		telemetry.Gauge("topics_limit", "Most topics.", s.Limits.Topics),
		telemetry.Gauge("consumers", "Named consumers.", s.Consumers),
		telemetry.Gauge("revocations", "Names with a revocation.", s.Revocations),
		telemetry.Gauge("log_floor", "Commit number at or below which records may be gone.", s.Log.Floor),
		gauge("log_bytes", "Disk space counted against the budget.", s.Log.Bytes),
		gauge("checkpoints_bytes", "The part of that space which checkpoints take.", s.Log.CheckpointBytes),
		gauge("log_budget_bytes", "The disk budget.", s.Log.Budget),
		gauge("log_capacity_bytes", "The log_bytes at which writes stop, by the budget or by the file system.", s.Log.Capacity),
		gauge("log_room_bytes", "What is left of that.", s.Log.Capacity-s.Log.Bytes),
		telemetry.Flag("log_limit_too_large", "The size limit is above that, and no archive takes the rest.", s.limitExceedsDisk(s.Retention)),
		s.Log.pinMetric(),
		flag("log_full", "Whether new writes are refused for lack of disk.", s.Log.Full),
		telemetry.Gauge("log_holders_refused", "Credentials whose writes are refused because they hold much of a nearly full log.", len(s.Log.Holders)),
		gauge("kept_records", "Unread records that are kept from below the floor.", s.Log.KeptRecords),
		gauge("kept_bytes", "Their size.", s.Log.KeptBytes),
		gauge("kept_limit_bytes", "The most that may be kept. Further unread records hold the log.", s.Log.KeptLimit),
		counter("kept_copied_bytes_total", "Kept records that it put in the log as the primary.", s.Counters.KeptCopied),
		counter("writes_total", "Writes that took effect.", s.Counters.Writes),
		counter("duplicates_total", "Retries answered without running again.", s.Counters.Duplicates),
		counter("registrations_total", "Sessions begun.", s.Counters.Registrations),
		counter("refusals_total", "Registrations told to retry later.", s.Counters.Refusals),
		counter("evictions_total", "Sessions evicted after their lease ran out.", s.Counters.Evictions),
		counter("yields_total", "Sessions that gave up a slot because it was wanted.", s.Counters.Yields),
		counter("slotless_sessions_total", "Sessions that found no slot, and ended within their one command.", s.Counters.Slotless),
		counter("view_changes_total", "View changes that the replica took part in.", s.Counters.ViewChanges),
		counter("entries_total", "Log entries proposed as the primary.", s.Counters.Entries),
		counter("batches_shed_total", "Edges' batches told to retry later for want of queue or disk.", s.Counters.BatchesShed),
		counter("peer_messages_dropped_total", "Messages that found a peer's queue full.", s.Counters.MessagesDropped),
		counter("read_errors_total", "Reads that the disk has failed.", s.Counters.ReadErrors),
		counter("repairs_total", "Stretches of log fetched from peers to fill holes.", s.Counters.Repairs),
		counter("transfers_total", "Checkpoints fetched from peers.", s.Counters.Transfers),
	}, append(marginMetrics(s), s.Clock.metrics()...)...)
}
