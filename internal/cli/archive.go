package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
)

// URLUsage is the help text of a flag that names a backup's store.
const URLUsage = "`URL`: a folder, or s3://BUCKET/PREFIX?endpoint=https://HOST"

// AddStoreFlag adds a flag that must be given. Its result opens that store.
func AddStoreFlag(cmd *cobra.Command, name, usage string) func() (bucket.Store, error) {
	where := cmd.Flags().String(name, "", usage)
	return func() (bucket.Store, error) {
		if *where == "" {
			return nil, fmt.Errorf("give the backup's folder or URL with --%s", name)
		}
		return bucket.Open(*where)
	}
}

// ArchiveFlags are --from and --key.
type ArchiveFlags struct {
	openStore func() (bucket.Store, error)
	KeyFile   string
}

// AddArchiveFlags adds the flags that name a backup and its key.
func AddArchiveFlags(cmd *cobra.Command, usage string) *ArchiveFlags {
	f := &ArchiveFlags{openStore: AddStoreFlag(cmd, "from", usage+URLUsage)}
	cmd.Flags().StringVar(&f.KeyFile, "key", "", "the `file` with the secret key, if the backup is encrypted")
	return f
}

// Open opens the backup that the flags name.
func (f *ArchiveFlags) Open() (archive *backup.Archive, err error) {
	archive = new(backup.Archive)
	if archive.Store, err = f.openStore(); err != nil {
		return nil, err
	}
	if archive.Store = bucket.Patient(archive.Store, time.Minute); f.KeyFile != "" {
		archive.Keys, err = backup.ReadKeys(f.KeyFile)
	}
	return archive, err
}
