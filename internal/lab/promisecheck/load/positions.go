package load

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

// movePosition raises and reopens a named position. Its prefix has no records,
// so that it lets retention drop none.
func (r *run) movePosition(ctx, load context.Context, reader *raw.HTTPS) error {
	target := fmt.Sprintf("%s?prefix=%snone/", r.name, r.header.Prefix)
	var highest uint64
	for rig.Sleep(load, 100*time.Millisecond) {
		if commit, err := reader.Position(ctx, r.anHTTPS(), http.MethodPost, target); err == nil {
			r.log.Add(history.Event{Position: &history.Position{Commit: commit, Highest: highest}})
		}
		to := r.newest.Load()
		highest = max(highest, to)
		if commit, err := reader.Position(ctx, r.anHTTPS(), http.MethodPut, target+"&"+reader.Groups.At("commit", to)); err == nil {
			r.log.Add(history.Event{Position: &history.Position{Raised: to, Commit: commit, Highest: highest}})
		}
	}
	return r.insist(ctx, func(ctx context.Context) error {
		_, err := reader.Position(ctx, r.anHTTPS(), http.MethodDelete, r.name)
		return err
	})
}

// reopenPositions opens and deletes one position after another. If a call to delete
// goes unanswered, it deletes that position through another edge and opens it again.
// When the load is over, it looks whether those are still there.
func (r *run) reopenPositions(ctx, load context.Context, reader *raw.HTTPS, stem string) error {
	call := func(ctx context.Context, method, name string) error {
		ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		query := map[string]string{http.MethodPost: "?prefix=%snone/", http.MethodPut: "?prefix=%snone/&" + reader.Groups.At("commit", 1)}[method]
		if query != "" {
			name += fmt.Sprintf(query, r.header.Prefix)
		}
		_, err := reader.Position(ctx, r.anHTTPS(), method, name)
		return err
	}
	must := func(method, name string) error {
		return r.insist(ctx, func(ctx context.Context) error { return call(ctx, method, name) })
	}
	var reopened []history.Reopening
	for i := 0; load.Err() == nil; i++ {
		p := history.Reopening{Name: fmt.Sprint(stem, i)}
		if err := must(http.MethodPost, p.Name); err != nil {
			return err
		}
		rig.Sleep(load, 400*time.Millisecond) // so that every edge has heard of it
		p.Abandoned = r.log.Now()
		if call(ctx, http.MethodDelete, p.Name) == nil {
			continue
		}
		if err := errors.Join(must(http.MethodDelete, p.Name), must(http.MethodPost, p.Name)); err != nil {
			return err
		}
		reopened = append(reopened, p)
	}
	for _, p := range reopened {
		err := r.insist(ctx, func(ctx context.Context) error {
			err := call(ctx, http.MethodPut, p.Name)
			p.Result = "ok"
			if errors.Is(err, raw.Refusal("not_found")) {
				p.Result, err = "not_found", nil
			}
			return err
		})
		if err = errors.Join(err, must(http.MethodDelete, p.Name)); err != nil {
			return err
		}
		r.log.Add(history.Event{Reopening: &p})
	}
	return nil
}
