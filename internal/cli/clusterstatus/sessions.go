package clusterstatus

import (
	"context"
	"fmt"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
)

// Status names a few of the holders that have run nothing for idleHolder. The
// project's own clients close such a session sooner, at the default lease.
const (
	idleHolder   = 15 * time.Second
	namedHolders = 3
)

// HolderName names the credential that holds a lease.
func HolderName(h admin.Holder) string {
	if h.Name == "" {
		return "(unnamed)"
	}
	return cli.Quote(h.Name)
}

// idleHolders returns nil if the primary does not say.
func idleHolders(ctx context.Context, op *cli.Operator, o admin.Overview) *admin.Holders {
	if o.Primary == nil {
		return nil
	}
	if primary := o.Replicas[*o.Primary]; primary.Sessions == primary.Yielded {
		return &admin.Holders{Holders: []admin.Holder{}}
	}
	found, err := op.Client.HoldersAt(ctx, *o.Primary, admin.HolderQuery{IdleMS: idleHolder.Milliseconds(), Limit: namedHolders})
	if err != nil {
		return nil
	}
	return &found
}

func describeHolders(s admin.Status, idle *admin.Holders) string {
	text := fmt.Sprintf("%d leased, %d lapsed, %d yielded", s.Sessions-s.Yielded-s.Lapsed, s.Lapsed, s.Yielded)
	if idle == nil || idle.Count == 0 {
		return text
	}
	var names []string
	for _, h := range idle.Holders {
		names = append(names, HolderName(h))
	}
	return text + fmt.Sprintf("; %d have written nothing for %v, such as %s (see \"harrowgate session list\")", idle.Count, idleHolder, strings.Join(names, ", "))
}
