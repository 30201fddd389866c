package config

import (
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
