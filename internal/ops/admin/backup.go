package admin

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
)

const (
	pathBackup    = "/v1/backup"
	pathBackupTap = "/v1/backup/tap"
	pathVolumes   = "/v1/backup/volumes"
	pathRelist    = "/v1/backup/relist"
	pathTryVolume = "/v1/backup/try-volume"
	pathReplaced  = "/v1/backup/replaced"

	// BackupLate is how far behind a following backup may be before status warns.
	BackupLate = 30 * time.Second
	// gapNews is how long status warns of a gap.
	gapNews = 24 * time.Hour
)

// A BackupBackend is a [Backend] that a backup can copy.
type BackupBackend interface {
	// Pulse returns ErrNotPrimary on any replica but the primary. Each keeps the Report.
	Pulse(ctx context.Context, query PulseQuery) (Pulse, error)
	// ServeTap is that of moving.Source.
	ServeTap(ctx context.Context, conn io.ReadWriter, allowed func() bool)
	// HearStatement stops the replica for good, if the authority has stated that its cluster is replaced.
	HearStatement(statement []byte) error
	// Volumes and Relist return ErrNotPrimary on any replica but the primary. Relist takes encoded archived.Relistings.
	Volumes(ctx context.Context) (Volumes, error)
	Relist(ctx context.Context, encoded [][]byte) error
	// TryRelisting reads the head of its first volume from its store, as a reader would.
	TryRelisting(ctx context.Context, encoded []byte) error
}

// A Backup is what a following backup has told a group's primary of itself.
type Backup struct {
	To string `json:"to"`
	// CaughtUp is the cluster's time when it last had all that the backup can restore. It is zero before the first whole copy.
	CaughtUp time.Time `json:"caught_up,omitzero"`
	Trouble  string    `json:"trouble,omitempty"`
	// Copied is the last commit number that it has.
	Copied wire.Commit `json:"copied,omitempty"`
	// Missing names objects of the archive that a listing of the store has not shown.
	Missing string `json:"missing,omitempty"`
	// Uncopied counts the archived entries of which it has no copy yet.
	Uncopied uint64 `json:"uncopied_entries,omitempty"`
	// Copies are the archived entries that it has. They are sent from format 8 on.
	Copies archived.Claims `json:"copies,omitempty"`
	// GapFrom and GapTo are the newest stretch of time that cannot be restored.
	GapFrom time.Time `json:"gap_from,omitzero"`
	GapTo   time.Time `json:"gap_to,omitzero"`

	// The primary fills in the rest.
	BehindMS  int64 `json:"behind_ms"`
	Silent    bool  `json:"silent,omitempty"` // it has not been heard for BackupLate, or not by this primary
	RecentGap bool  `json:"recent_gap,omitempty"`
}

// A HeardBackup is a replica's record of a backup's reports. Its own times are readings of a clock that is never set, since the date can fall.
type HeardBackup struct {
	report Backup
	heard  time.Time
	gained time.Time // when it first had this CaughtUp
}

// Then returns the record after a further report.
func (h HeardBackup) Then(report Backup, now time.Time) HeardBackup {
	if h.heard.IsZero() || !report.CaughtUp.Equal(h.report.CaughtUp) {
		h.gained = now
	}
	return HeardBackup{report, now, h.gained}
}

// At returns the report as it stands now, at a date of the cluster. The backup began at an earlier date.
func (h HeardBackup) At(now, date, began time.Time) Backup {
	b := h.report
	if !b.CaughtUp.IsZero() {
		began = b.CaughtUp
	}
	behind := max(0, date.Sub(began))
	if !h.heard.IsZero() {
		behind = max(behind, now.Sub(h.gained))
	}
	b.BehindMS, b.Silent, b.RecentGap = behind.Milliseconds(), now.Sub(h.heard) > BackupLate, date.Sub(b.GapTo) < gapNews
	return b
}

// A PulseQuery is what a backup says to a group's primary before each round.
type PulseQuery struct {
	Report *Backup `json:"report,omitempty"` // the group then expects that backup to go on
	Forget string  `json:"forget,omitempty"` // the Backup.To of one that it is to expect no longer
	// Mark has the primary log an entry that changes nothing, unless its disk is full. That dates the end of a quiet log.
	Mark bool `json:"mark,omitempty"`
	// Names and Revoked say what the backup has: the commit number of a past.Names, and a blocklist.Summary.
	Names   wire.Commit `json:"names,omitempty"`
	Revoked []byte      `json:"revoked,omitempty"`
	// Copied is a commit number that the backup has. A group whose log has skipped it is on old disks, and stops.
	// Release 0.5.0 refuses the field, so it is sent only after a Pulse with Skipped.
	Copied wire.Commit `json:"copied,omitempty"`
	// Lapsed has up to MaxRevoke revocations that the group once gave the backup. It commits any that it lacks. They follow a Pulse with Has.
	Lapsed []wire.Revocation `json:"lapsed,omitempty"`
	// Offer follows a Pulse whose Archives ask for volumes.
	Offer *Offer `json:"offer,omitempty"`
}

// An Offer gives a group volumes for its archive.
type Offer struct {
	Store  string      `json:"store"`
	Since  wire.Commit `json:"since"` // as in archived.Needs
	Labels [][]byte    `json:"labels"`
}

// A Pulse says how far a group's log is committed, and what the group keeps beside it.
type Pulse struct {
	Date        time.Time    `json:"date"`
	History     config.ID    `json:"history,omitzero"` // release 0.5.0 does not say
	Op          uint64       `json:"op"`
	Commit      wire.Commit  `json:"commit"`
	Skipped     wire.Commit  `json:"skipped,omitempty"` // the end of the last numbers that the log has skipped
	Leads       broker.Leads `json:"leads"`
	Lineup      int          `json:"lineup"`
	Given       int          `json:"given"` // as in Lineups
	Map         *wire.Map    `json:"map,omitempty"`
	Authorities []pki.Anchor `json:"authorities"`
	Names       []byte       `json:"names,omitempty"`   // as in names.bin, if the backup has others
	Revoked     []byte       `json:"revoked,omitempty"` // some that it may lack: key 16, issued before 8, ...
	Has         []byte       `json:"has,omitempty"`     // its own blocklist.Summary, if the query has Copied
	MoreRevoked bool         `json:"more_revoked,omitempty"`
	// Secret is drawn for a group's first backup in format 7, and kept in its log. Release 0.6.0 gives neither it nor the Format.
	Secret string      `json:"secret,omitempty"`
	Format wire.Format `json:"format,omitempty"`
	// VolumeBytes is how much log a volume is to have. Archives says what the group needs of each store, by its URL.
	VolumeBytes int64                     `json:"volume_bytes,omitempty"`
	Archives    map[string]archived.Needs `json:"archives,omitempty"`
	GivenUp     archived.Claims           `json:"given_up,omitempty"` // the archived entries that an operator has
	Offered     bool                      `json:"offered,omitempty"`  // the query's Offer has been logged
}

func (s *server) routeBackups(mux *http.ServeMux) {
	backend, ok := s.backend.(BackupBackend)
	if !ok {
		return
	}
	mux.Handle("POST "+pathBackup, handle(s, func(ctx context.Context, c call[PulseQuery]) (Pulse, error) {
		return backend.Pulse(ctx, c.body)
	}))
	mux.Handle("POST "+pathReplaced, handle(s, func(_ context.Context, c call[[]byte]) (struct{}, error) {
		return struct{}{}, backend.HearStatement(c.body)
	}))
	mux.Handle("POST "+pathVolumes, handle(s, func(ctx context.Context, _ call[struct{}]) (Volumes, error) { return backend.Volumes(ctx) }))
	mux.Handle("POST "+pathRelist, handle(s, func(ctx context.Context, c call[[][]byte]) (struct{}, error) {
		return struct{}{}, backend.Relist(ctx, c.body)
	}))
	mux.Handle("POST "+pathTryVolume, handle(s, func(ctx context.Context, c call[[]byte]) (struct{}, error) {
		return struct{}{}, backend.TryRelisting(ctx, c.body)
	}))
	s.routeGiveUps(mux)
	mux.HandleFunc("GET "+pathBackupTap, func(w http.ResponseWriter, r *http.Request) {
		operator, err := pki.PeerIdentity(*r.TLS)
		allowed := func() bool {
			return err == nil && !s.backend.Revoked(operator) && s.backend.Date().Before(r.TLS.PeerCertificates[0].NotAfter)
		}
		if !allowed() || s.backend.Opening() {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		conn, _, failure := http.NewResponseController(w).Hijack()
		if failure != nil {
			return
		}
		defer conn.Close()
		defer context.AfterFunc(r.Context(), func() { _ = conn.Close() })()
		s.log.Info("operator copies the log", "operator", operator.Name)
		if _, failure = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n\r\n"); failure == nil {
			backend.ServeTap(r.Context(), conn, allowed)
		}
	})
}

// Pulse asks the primary. It waits only one Timeout for there to be one, since the group may have other replicas by now.
func (c *Client) Pulse(ctx context.Context, query PulseQuery) (Pulse, error) {
	looking, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	primary, err := c.Primary(looking)
	if err != nil {
		return Pulse{}, err
	}
	if query.Report != nil {
		c.reportToOthers(ctx, primary.Index, query)
	}
	return ask[Pulse](ctx, c.replicas, primary.Index, workTimeout, pathBackup, query)
}

// reportToOthers gives a backup's report to the replicas that may lead next. It does not wait for them.
func (c *Client) reportToOthers(ctx context.Context, primary int, query PulseQuery) {
	query.Mark, query.Report = false, new(*query.Report)
	for index := range c.replicas.homes {
		if index != primary {
			go func() { _, _ = ask[Pulse](ctx, c.replicas, index, c.Timeout, pathBackup, query) }()
		}
	}
}

// ShowStatement gives every replica the authority's statement that their cluster is replaced. They may stop before they answer.
func (c *Client) ShowStatement(ctx context.Context, statement []byte) {
	askAll[struct{}](ctx, c.replicas, c.Timeout, pathReplaced, statement)
}

// DialTap connects to a replica's moving.Source, wherever that replica was last known to be.
func (c *Client) DialTap(ctx context.Context, index int) (net.Conn, error) {
	conn, err := dial.TLS(ctx, c.replicas.homes[index].current(), c.replicas.tls)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_, _ = io.WriteString(conn, "GET "+pathBackupTap+" HTTP/1.1\r\nHost: replica\r\n\r\n") // the read fails too
	// The replica sends nothing after its response until it is asked, so the buffer takes no more than that.
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err == nil {
		if err = response.Body.Close(); response.StatusCode != http.StatusSwitchingProtocols {
			err = fmt.Errorf("it answered %s", response.Status)
		}
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// HasArchive reports whether the backup says that it has a copy of every archived record.
func (b Backup) HasArchive() bool {
	return !b.Silent && !b.CaughtUp.IsZero() && b.Missing == "" && b.Uncopied == 0
}

// Describe says how the backup stands.
func (b Backup) Describe() string {
	behind := (time.Duration(b.BehindMS) * time.Millisecond).Round(100 * time.Millisecond)
	switch {
	case b.Silent && b.CaughtUp.IsZero():
		return "has not been heard by this primary"
	case b.Silent:
		return fmt.Sprintf("has STOPPED, and is %v behind", behind)
	case b.CaughtUp.IsZero():
		return "is making its first copy"
	}
	return fmt.Sprintf("is %v behind", behind)
}

// Warnings says what an operator should look at.
func (b Backup) Warnings() (warnings []string) {
	switch {
	case b.Silent:
		warnings = append(warnings, fmt.Sprintf("the backup to %q %s; start it again, or give it up with \"harrowgate backup forget\"", b.To, b.Describe()))
	case b.Trouble != "":
		warnings = append(warnings, fmt.Sprintf("the backup to %q %s, and is failing: %q", b.To, b.Describe(), b.Trouble))
	case b.BehindMS > BackupLate.Milliseconds():
		warnings = append(warnings, fmt.Sprintf("the backup to %q %s", b.To, b.Describe()))
	}
	if b.Missing != "" {
		warnings = append(warnings, fmt.Sprintf("the store %q has LOST %q of the archive; put that back, or see \"harrowgate archive --help\"", b.To, b.Missing))
	}
	if b.Uncopied > 0 {
		warnings = append(warnings, fmt.Sprintf("the backup to %q has yet to copy %d archived entries, so a restore from it needs the archive's store too", b.To, b.Uncopied))
	}
	if b.RecentGap {
		warnings = append(warnings, fmt.Sprintf("the backup to %q has a GAP: it cannot restore the times between %s and %s", b.To, b.GapFrom.Format(time.RFC3339), b.GapTo.Format(time.RFC3339)))
	}
	return warnings
}

// backupMetrics are of the backup that stands worst.
func backupMetrics(backups []Backup) []telemetry.Metric {
	var worst Backup
	var failing bool
	for _, b := range backups {
		failing = failing || b.Trouble != "" || b.Uncopied > 0
		worst.BehindMS, worst.RecentGap = max(worst.BehindMS, b.BehindMS), worst.RecentGap || b.RecentGap
	}
	return []telemetry.Metric{
		telemetry.Gauge("backups", "Following backups that the primary expects.", len(backups)),
		telemetry.Gauge("backup_behind_seconds", "How far the slowest of them is behind.", float64(worst.BehindMS)/1000),
		telemetry.Flag("backup_failing", "Whether one reports a failure, or has yet to copy archived records.", failing),
		telemetry.Flag("backup_gap", "Whether one has, within a day, missed a part of the log for good.", worst.RecentGap),
	}
}
