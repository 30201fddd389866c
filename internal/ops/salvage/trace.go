package salvage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/base/userstate"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/past"
)

// A salvage numbers its history above every earlier one, so it must learn of those even from an old copy
// of the folder. Each therefore leaves a trace in all other places that the next one may have in common with it.

// tracePrefix begins the names of a store's traces. Each is an empty object, named for one of Trace.Words.
const tracePrefix = "salvages/"

// A Trace has, by group, the highest commit number at which a history is known to have begun or run.
type Trace map[int]wire.Commit

// Join raises the trace to another.
func (t Trace) Join(other Trace) {
	for group, number := range other {
		t[group] = max(t[group], number)
	}
}

// Words returns one word for each group.
func (t Trace) Words() (words []string) {
	for group, number := range t {
		words = append(words, fmt.Sprintf("%d-%d", group, number))
	}
	return words
}

// ParseTrace is the reverse of Words. It passes over any other word.
func ParseTrace(words []string) Trace {
	t := Trace{}
	for _, word := range words {
		var group int
		var number wire.Commit
		if _, err := fmt.Sscanf(word, "%d-%d", &group, &number); err == nil {
			t.Join(Trace{group: number})
		}
	}
	return t
}

// Witnesses are the places, beside a cluster's folder, that keep the traces of all clusters of its authority.
type Witnesses struct {
	// Reach is ExchangeTraces, or runs that so that a store which hangs holds nothing up.
	Reach func(ctx context.Context, url, authority string, leave Trace) (Trace, error)

	authority string
	folders   []string
	stores    []string
	failures  []error // of each store. One that has failed is not waited for again.
}

// WitnessesOf returns the user's state folder, the folder of the survivor's replica if there is a survivor, some
// stores, and those to which the cluster is known to have been backed up.
func WitnessesOf(old config.Cluster, survivor Survivor, stores ...string) Witnesses {
	w := Witnesses{Reach: ExchangeTraces, authority: old.AuthorityID().String()}
	if state := userstate.Dir(); filepath.IsAbs(state) {
		w.folders = append(w.folders, state)
	}
	if beside := filepath.Join(survivor.Data, ".."); survivor.Data != "" && isReplicaFolder(beside) {
		w.folders = append(w.folders, beside)
	}
	noted := registry.Of(old).Backups()
	for _, f := range (source{old: old, place: survivor.Place, data: survivor.Data}).rememberedFacts() {
		if _, isBackup := replica.BackupFacts.Name(f.Key); isBackup && f.Value != "" {
			noted = append(noted, f.Value)
		}
	}
	w.stores = slices.Compact(slices.Sorted(slices.Values(append(noted, stores...))))
	w.failures = make([]error, len(w.stores))
	return w
}

func isReplicaFolder(dir string) bool {
	return slices.ContainsFunc([]string{config.NodeFile, past.NamesFile}, func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	})
}

// Exchange leaves a trace, which may be empty, with each witness, and returns all that they had. The error
// names the stores that failed. It says nothing of folders, since a rescued disk is best mounted read-only.
func (w Witnesses) Exchange(ctx context.Context, leave Trace) (Trace, error) {
	found := Trace{}
	for _, dir := range w.folders {
		notes := config.Notes(filepath.Join(dir, "salvages-"+w.authority+".txt"))
		words, _ := notes.Read()
		found.Join(ParseTrace(words))
		_ = notes.Add(leave.Words()...)
	}
	traces := make([]Trace, len(w.stores))
	var asking sync.WaitGroup
	for i, url := range w.stores {
		if w.failures[i] != nil {
			continue
		}
		asking.Go(func() {
			var err error
			if traces[i], err = w.Reach(ctx, url, w.authority, leave); err != nil {
				w.failures[i] = fmt.Errorf("%s: %w", url, err)
			}
		})
	}
	asking.Wait()
	for _, t := range traces {
		found.Join(t)
	}
	return found, errors.Join(w.failures...)
}

// ExchangeTraces is Witnesses.Exchange for one store. It leaves nothing where there is no backup.
func ExchangeTraces(ctx context.Context, url, authority string, leave Trace) (Trace, error) {
	store, err := bucket.Open(url)
	if err == nil {
		_, err = store.Get(ctx, catalog.Name)
	}
	if errors.Is(err, bucket.ErrMissing) {
		return Trace{}, nil
	} else if err != nil {
		return nil, err
	}
	var words []string
	prefix := tracePrefix + authority + "/"
	for name, err := range store.List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		words = append(words, strings.TrimPrefix(name, prefix))
	}
	for _, word := range leave.Words() {
		err = errors.Join(err, store.Put(ctx, prefix+word, nil))
	}
	return ParseTrace(words), err
}
