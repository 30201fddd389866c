package observe

import (
	"context"

	"corvale.example/harrowgate/internal/ops/admin"
)

// A lineup is the replicas that the observer watches now. A reader of one index goes on at the next lineup's replica of that index.
type lineup struct {
	client *admin.Client
	size   int
}

func (l *lineup) status(ctx context.Context, replica int) (admin.Status, error) {
	if replica >= l.size {
		return admin.Status{Status: "not in the group"}, nil
	}
	return l.client.ReplicaStatus(ctx, replica)
}

// Resized turns the observer to the group's new replicas.
func (o *Observer) Resized(client *admin.Client, size int) {
	if old := o.lineup.Swap(&lineup{client, size}); old != nil {
		old.client.Close()
	}
}

func (o *Observer) admin() *admin.Client { return o.lineup.Load().client }

func (o *Observer) size() int { return o.lineup.Load().size }

// mostReplicas returns the group's largest size during the run.
func (o *Observer) mostReplicas() int {
	most := o.size()
	for _, e := range o.s.Events {
		most = max(most, e.Size)
	}
	return most
}
