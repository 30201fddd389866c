package admin

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
)

// ArchiveLate is how long a primary may wait for the archive to take more of its log, before status warns.
const ArchiveLate = 10 * time.Minute

// Archive describes the part of a group's log that lies in a store, as one replica sees it.
type Archive struct {
	Stores     []string `json:"stores,omitempty"` // that have volumes
	Volumes    int      `json:"volumes"`          // that are proved
	Bytes      int64    `json:"bytes"`            // of log in those
	LocalFloor uint64   `json:"local_floor"`      // the records at or below this commit number may be only there
	// RetainedBytes is all the log that the size limit counts, here and on the disk.
	RetainedBytes int64 `json:"retained_bytes"`

	// Trouble is why this replica's last request to the store failed, and Damage names an object that it found missing or damaged.
	Trouble string `json:"trouble,omitempty"`
	Damage  string `json:"damage,omitempty"`
	// Proving is why it could not read the next volume, or why it rejected the last.
	Proving string `json:"proving,omitempty"`

	// The primary says for how long it has wanted to move log to the archive without moving any, and how long its disk would last if that went on.
	// Offered says that the backup has stored the next volume, and Doubters which replicas have yet to reach that.
	WaitingMS int64 `json:"waiting_ms,omitempty"`
	LastsMS   int64 `json:"disk_lasts_ms,omitempty"`
	Offered   bool  `json:"offered,omitempty"`
	Doubters  []int `json:"doubters,omitempty"`

	// These count from the replica's start.
	Requests     uint64 `json:"requests"`
	FetchedBytes uint64 `json:"fetched_bytes"`
	Failures     uint64 `json:"failures"`
	Rejected     uint64 `json:"rejected_volumes"`
}

// Describe says how much it holds.
func (a *Archive) Describe() string {
	if len(a.Stores) == 0 {
		return "holds no record that the replicas lack"
	} else if a.Volumes == 0 {
		return fmt.Sprintf("holds no record that the replicas lack, and may come to rely on %q", a.Stores)
	}
	return fmt.Sprintf("has the only copy of %s through commit %d, in %q", config.Size(a.Bytes).Rounded(), a.LocalFloor, a.Stores)
}

// ArchiveWarnings says what an operator should look at.
func (s Status) ArchiveWarnings() (warnings []string) {
	a := s.Archive
	if a == nil {
		return nil
	}
	if s.IsPrimary && s.Retention.starvesArchive(s.Log.Budget) {
		warnings = append(warnings, describeStarving(s.Retention.MaxBytes, s.Log.Budget)+`, and unread records are dropped; raise it with "harrowgate retention --max-size"`)
	}
	if a.Damage != "" {
		warnings = append(warnings, fmt.Sprintf("replica %d cannot serve some archived records until an object is put back: %q", s.Index, a.Damage))
	}
	if a.Trouble != "" {
		warnings = append(warnings, fmt.Sprintf("replica %d cannot read the archive, so readers of old records may wait: %q", s.Index, a.Trouble))
	}
	if a.Proving != "" {
		warnings = append(warnings, fmt.Sprintf("replica %d could not read the archive's newest volume back: %q", s.Index, a.Proving))
	}
	if why := s.whyArchiveWaits(); a.WaitingMS > 0 && (why != "" || a.WaitingMS > ArchiveLate.Milliseconds()) {
		lasts := time.Duration(a.LastsMS) * time.Millisecond
		warnings = append(warnings, fmt.Sprintf("unread records cannot move to the archive%s; the disks last about %.1f hours more", why, lasts.Hours()))
	}
	return warnings
}

// whyArchiveWaits returns a clause, or nothing if no cause is known.
func (s Status) whyArchiveWaits() string {
	a := s.Archive
	switch {
	case a.Proving != "":
		return ", since the primary cannot read them back"
	case a.Offered && len(a.Doubters) > len(s.Standings)/2 && a.WaitingMS > BackupLate.Milliseconds():
		return fmt.Sprintf(", since replicas %v have not read the store", a.Doubters)
	case a.Offered:
		return ""
	}
	for _, b := range s.Backups {
		if archived.SameStore(b.To, s.Retention.Archive) && !b.Silent && b.Trouble == "" {
			return ""
		}
	}
	if slices.ContainsFunc(s.Backups, func(b Backup) bool { return archived.SameStore(b.To, s.Retention.Archive) }) {
		return ", since its backup has stopped or is failing"
	}
	return fmt.Sprintf(", since no backup follows to %q", s.Retention.Archive)
}

func (s Status) archiveMetrics() []telemetry.Metric {
	var a Archive
	if s.Archive != nil {
		a = *s.Archive
	}
	damaged := a.Damage != ""
	for _, b := range s.Backups {
		damaged = damaged || b.Missing != ""
	}
	return []telemetry.Metric{
		telemetry.Flag("archive_on", "Whether old unread records may move to an archive.", s.Retention.Archive != ""),
		telemetry.Flag("archive_without_room", "Whether the size limit, which counts archived records too, is within the disk budget.", s.Retention.starvesArchive(s.Log.Budget)),
		telemetry.Gauge("archive_bytes", "Log of which the archive has the only copy.", a.Bytes),
		telemetry.Gauge("archive_waiting_seconds", "For how long the primary has wanted to move log to the archive, and moved none.", float64(a.WaitingMS)/1000),
		telemetry.Gauge("archive_disk_lasts_seconds", "While it waits, how long its disk will take writes.", float64(a.LastsMS)/1000),
		telemetry.Flag("archive_damaged", "Whether an object of the archive is known to be missing or damaged.", damaged),
		telemetry.Flag("archive_unreadable", "Whether its last request to the archive's store failed.", a.Trouble != "" || a.Proving != ""),
		telemetry.Counter("archive_requests_total", "Requests to that store for readers.", a.Requests),
		telemetry.Counter("archive_fetched_bytes_total", "Their bytes.", a.FetchedBytes),
	}
}

// Volumes is a group's list of them, with their keys.
type Volumes struct {
	List  []byte      `json:"list"` // as in a checkpoint
	Spent wire.Commit `json:"spent"`
}

// VolumesOf returns those of a state.
func VolumesOf(state broker.Archiving) Volumes {
	var list bytes.Buffer
	e := flat.NewEncoder(&list)
	state.Encode(e)
	_, _ = e.Flush()
	return Volumes{list.Bytes(), state.Spent}
}

// Volumes asks the primary for the group's volumes, and for the commit number through which none is read again.
func (c *Client) Volumes(ctx context.Context) (archived.List, wire.Commit, error) {
	v, err := askPrimary[Volumes](ctx, c, pathVolumes, struct{}{})
	if err != nil {
		return archived.List{}, 0, err
	}
	d := flat.NewDecoder(bufio.NewReader(bytes.NewReader(v.List)))
	return archived.Decode(d), v.Spent, d.Err()
}

// TryRelistings fails unless most of the replicas can read the store that relistings name.
func (c *Client) TryRelistings(ctx context.Context, all []archived.Relisting) error {
	at := slices.IndexFunc(all, func(r archived.Relisting) bool { return len(r.Labels) > 0 })
	if at < 0 {
		return nil
	}
	var failures []error
	answers := askAll[struct{}](ctx, c.replicas, workTimeout, pathTryVolume, all[at].Append(nil))
	for index, a := range answers {
		if a.Err != nil {
			failures = append(failures, fmt.Errorf("replica %d: %w", index, a.Err))
		}
	}
	if len(failures) > len(answers)/2 {
		return errors.Join(failures...)
	}
	return nil
}

// Relist commits relistings, in order. It may be repeated.
func (c *Client) Relist(ctx context.Context, all []archived.Relisting) error {
	const requestBytes = 64 << 10
	for len(all) > 0 {
		var encoded [][]byte
		for size := 0; len(all) > 0 && size < requestBytes; all = all[1:] {
			encoded = append(encoded, all[0].Append(nil))
			size += len(encoded[len(encoded)-1])
		}
		if _, err := askPrimary[struct{}](ctx, c, pathRelist, encoded); err != nil {
			return err
		}
	}
	return nil
}
