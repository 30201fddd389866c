package edgeserver

import (
	"context"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/blocklist"
)

// keptRevocations are all that an edge of several groups has heard of, in a file in its folder.
// After a restart the edge may reach only a group that was down when they were made.
type keptRevocations struct {
	list *blocklist.List
	news chan struct{}
}

// open reads the file, and gives its revocations to the groups' cores.
func (k *keptRevocations) open(folder config.Folder, hubs []*hub.Hub) (err error) {
	k.news = make(chan struct{}, 1)
	if k.list, _, err = blocklist.Open(folder); err != nil {
		return err
	}
	folder.WarnOfSetAside(hubs[0].Log.Warn)
	all := k.list.All()
	if len(all) > 0 {
		nowait.Send(k.news) // so that the file of an earlier version gets the cluster's name
	}
	for _, h := range hubs {
		h.Core.RevokedElsewhere(h.Lock(), all)
		h.Unlock()
	}
	return nil
}

func (k *keptRevocations) add(list []wire.Revocation) {
	if len(k.list.Add(list)) > 0 {
		nowait.Send(k.news)
	}
}

// run saves what is added, until ctx ends.
func (k *keptRevocations) run(ctx context.Context, warn func(string, ...any)) {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.news:
		case <-retry:
		}
		err := k.list.Save()
		if err != nil && retry == nil {
			warn("cannot store revocations; it tries again, and if it restarts first it knows only those of the groups that it reaches", "error", err)
		}
		if retry = nil; err != nil {
			retry = time.After(time.Second)
		}
	}
}
