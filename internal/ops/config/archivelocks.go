package config

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/archive/volume"
)

// ArchiveLocksFile lies beside a replica's data folder. It has the locks that edges have given the replica, back to back, the newest last.
const ArchiveLocksFile = "archive.locks"

// ArchiveLock returns the lock for the keys of the archive's volumes. It tells nothing of the ticket key.
func (k TicketKey) ArchiveLock() volume.Lock {
	mac := hmac.New(sha256.New, k[:])
	mac.Write([]byte("harrowgate: the lock of the archive's keys, version 1"))
	return volume.Lock(mac.Sum(nil))
}

// ReadArchiveLocks returns those in a replica's folder. A damaged one has another id, and so unlocks nothing.
func ReadArchiveLocks(dir string) (locks volume.Locks, _ error) {
	const size = len(volume.Lock{})
	data, err := os.ReadFile(filepath.Join(dir, ArchiveLocksFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for ; len(data) >= size; data = data[size:] {
		locks = append(locks, volume.Lock(data))
	}
	return locks, err
}

// SaveArchiveLocks replaces them.
func SaveArchiveLocks(dir string, locks volume.Locks) error {
	var data []byte
	for _, lock := range locks {
		data = append(data, lock[:]...)
	}
	return WritePrivate(filepath.Join(dir, ArchiveLocksFile), data)
}
