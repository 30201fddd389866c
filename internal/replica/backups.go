package replica

import (
	"strings"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/directory"
)

// BackupFacts say which following backups a cluster expects. Each is named by the cluster's id and a hash of
// its destination, which is its value until it is forgotten. Any group may log one, stamped with the date.
const BackupFacts directory.Kind = "backup"

// BackupSecrets are named by a group, which logs its own. An encrypted backup uses it to keep a list of revocations
// that any operator can give back to that group, and that nobody can read who has only the store.
const BackupSecrets directory.Kind = "backup-secret"

// backupProgress is what a primary knows of the following backups that its cluster expects.
type backupProgress struct {
	log       *applied
	keys      string                 // Config.BackupKeys
	copied    map[string]wire.Commit // by destination; 0 until that backup reports
	directory uint64                 // the sum of the one that the destinations are from
}

// ExpectedBackups returns the facts whose keys have a prefix, and whose values are the destinations of following backups.
func ExpectedBackups(d directory.Directory, prefix string) (facts []directory.Fact) {
	for _, f := range d.Facts() {
		if prefix != "" && strings.HasPrefix(f.Key, prefix) && f.Value != "" {
			facts = append(facts, f)
		}
	}
	return facts
}

// NoteBackedUp tells a primary that the backup to a destination has the log through a commit number.
func (n *Node) NoteBackedUp(to string, commit wire.Commit) {
	if n.term == nil {
		return
	}
	if _, expected := n.term.backups.expected()[to]; expected {
		n.term.backups.copied[to] = commit
	}
}

func (p *backupProgress) expected() map[string]wire.Commit {
	d := p.log.shared.Directory
	if p.directory != d.Sum() {
		copied := map[string]wire.Commit{}
		for _, f := range ExpectedBackups(d, p.keys) {
			copied[f.Value] = p.copied[f.Value]
		}
		p.copied, p.directory = copied, d.Sum()
	}
	return p.copied
}

// bytesToKeep returns for how much newer log a record stays after it has been read. That is more while a backup is far behind.
func (p *backupProgress) bytesToKeep(usual, spare int64) int64 {
	for _, commit := range p.expected() {
		if p.log.keeping.Behind(commit) > usual/2 {
			return max(usual, spare)
		}
	}
	return usual
}
