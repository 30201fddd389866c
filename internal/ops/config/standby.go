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

// SetStandbyAside is for a node that is about to start in a folder. If that was not made for a standby, any StandbyFile in it was left by one.
func (m Made) SetStandbyAside(dir string) error {
	if m.At == 0 || m.Standby {
		return nil
	}
	if err := SetAside(filepath.Join(dir, StandbyFile), Foreign); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// EndStandby makes a node's folder an ordinary one, if it is a standby's.
func EndStandby(dir string) error {
	if err := os.Remove(filepath.Join(dir, StandbyFile)); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(filepath.Join(dir, BackupKeyFile)), vfs.OS(dir).SyncDir())
}
