// Package auditing gives the audit trail the commands that do their work in an operator's folder.
// Each record waits in that folder until the cluster has committed it, so none of those commands needs a running cluster.
package auditing

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

const (
	// queueFolder has one file for each record. Their names sort by the time at which the commands began.
	queueFolder = "audit-queue"
	// maxQueued is about as many records as the trail itself keeps. Beyond it the oldest make room, as they do there.
	maxQueued = 1 << 14
	// deliveryTime bounds one call of Deliver. The next call goes on with what is left.
	deliveryTime = 5 * time.Second
)

// The outcomes of a command.
const (
	interrupted = "interrupted"
	failed      = "failed"
	done        = "done"
)

// An Entry is one command's record in a folder's queue.
type Entry struct {
	admin.FolderCommand
	Dir string // the cluster's folder
}

// Begin stores the record before the command acts. Unless End follows, it says that the command was interrupted.
func (e *Entry) Begin() error { return e.save(interrupted) }

// End stores the record with the command's outcome.
func (e *Entry) End(result error) error {
	if result != nil {
		return e.save(failed)
	}
	return e.save(done)
}

func (e *Entry) save(outcome string) error {
	e.Outcome = outcome
	text, _ := json.Marshal(e.FolderCommand)
	folder := filepath.Join(e.Dir, queueFolder)
	err := config.MakeFolder(folder)
	if err == nil {
		err = config.WritePrivate(filepath.Join(folder, fmt.Sprintf("%020d.json", e.Began.UnixNano())), text)
	}
	for files := queued(e.Dir); len(files) > maxQueued && err == nil; files = files[1:] {
		err = os.Remove(files[0])
	}
	if err != nil {
		return fmt.Errorf("store this command's audit record: %w", err)
	}
	return nil
}

// queued returns the paths of a folder's records, oldest first.
func queued(dir string) []string {
	files, _ := fs.Glob(os.DirFS(dir), queueFolder+"/[0-9]*.json") // the pattern is valid
	for i := range files {
		files[i] = filepath.Join(dir, files[i])
	}
	return files
}

// Deliver commits a folder's records in the first group. It is no error if the cluster cannot take them now.
// The caller keeps other commands from changing the folder meanwhile.
func Deliver(ctx context.Context, cluster config.Cluster) (damage error) {
	files := queued(cluster.Dir)
	if len(files) == 0 {
		return nil
	}
	client, err := admin.Open(cluster)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, deliveryTime)
	defer cancel()
	if client.Glance(ctx).Primary == nil {
		return nil
	}
	for _, file := range files {
		var record admin.FolderCommand
		text, err := os.ReadFile(file)
		if err == nil {
			err = json.Unmarshal(text, &record)
		}
		if err != nil {
			damage = fmt.Errorf("the audit record %s cannot be read; mend or remove it: %w", file, err)
		} else if commit(ctx, client, cluster, record) != nil {
			break
		} else if err := os.Remove(file); err != nil {
			return errors.Join(damage, err)
		}
	}
	_ = os.Remove(filepath.Join(cluster.Dir, queueFolder)) // which fails unless it is empty
	return damage
}

// commit logs a record, and with it how far the folder's register has come.
func commit(ctx context.Context, client *admin.Client, cluster config.Cluster, record admin.FolderCommand) error {
	primary, err := client.Primary(ctx)
	if err != nil {
		return err
	}
	known, err := client.Directory(ctx)
	if err == nil {
		record.Register, err = newEnd(cluster, known.RegisterEnds())
	}
	if err == nil {
		_, err = client.Commit(ctx, admin.Change{Command: &record, Since: primary.Commit})
	}
	return err
}
