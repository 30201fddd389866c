package config

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/base/vfs"
)

const (
	// StandbyFile makes a node's folder a standby's. The cluster's folder has one too, which stays after the promotion.
	StandbyFile = "standby.json"
	// BackupKeyFile, in a standby replica's folder, opens an encrypted backup.
	BackupKeyFile = "backup.key"
)

// EndStandby makes a node's folder an ordinary one, if it is a standby's.
func EndStandby(dir string) error {
	if err := os.Remove(filepath.Join(dir, StandbyFile)); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(filepath.Join(dir, BackupKeyFile)), vfs.OS(dir).SyncDir())
}

// endStandbyIfPromoted is for a replica's folder that is made anew. The operator's copy of it may date from before the promotion.
func (c Cluster) endStandbyIfPromoted(place int) error {
	var mark struct {
		Decided *struct{} `json:"decided"`
	}
	text, err := os.ReadFile(filepath.Join(c.Dir, StandbyFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(text, &mark); err != nil || mark.Decided == nil {
		return err
	}
	return EndStandby(c.ReplicaDir(place))
}
