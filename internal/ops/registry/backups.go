package registry

import (
	"errors"
	"os"

	"corvale.example/harrowgate/internal/ops/config"
)

const (
	// backupsFile, beside the authority's key, has the URLs of the stores to which the cluster and its ancestors have been backed up.
	backupsFile = "backups.txt"
)

// Backups returns the URLs that NoteBackup has been given, in this folder or those that it was made from.
// It returns none if the file cannot be read, since that must not stop a salvage.
func (folder Folder) Backups() []string {
	urls, _ := config.Notes(folder.file(backupsFile)).Read()
	return urls
}

// NoteBackup notes a store's URL, if the folder has the authority's key and so can go back in time.
func (folder Folder) NoteBackup(url string) error {
	if _, err := os.Stat(folder.file(config.AuthorityKeyFile)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return config.Notes(folder.file(backupsFile)).Add(url)
}

// BequeathNotes adds the folder's notes of its stores to another folder's.
func (folder Folder) BequeathNotes(to Folder) error {
	return config.Notes(to.file(backupsFile)).Add(folder.Backups()...)
}
