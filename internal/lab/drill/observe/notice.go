package observe

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/ops/admin"
)

const (
	noticeGroup  = "witnesses-"
	noticeFormat = noticeGroup + "%d-%d-%d"
	// open is the end of a run that has not ended.
	open = math.MaxUint64
)

// notice tells witnesses which commit numbers a run lies between. The observer posts it as the name
// of a position, so it outlasts any part of the drill, and keeps the records that they have yet to read.
type notice struct {
	start      int64 // in Unix milliseconds
	after, end uint64
}

func (n notice) group() string { return fmt.Sprintf(noticeFormat, n.start, n.after, n.end) }

func asNotice(c admin.Consumer) (n notice, ok bool) {
	_, err := fmt.Sscanf(strings.TrimPrefix(c.Name, positionPrefix), noticeFormat, &n.start, &n.after, &n.end)
	return n, err == nil && isOfDrill(c)
}

// LeaveToWitnesses has the observer read the log only once, and leave each replica to its [Witness].
// It must be called before Start.
func (o *Observer) LeaveToWitnesses(ctx context.Context, start time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	o.rover, o.notice = o.newFollower(record.AnyReplica), notice{start.UnixMilli(), o.after, open}
	return o.openPosition(ctx, o.notice.group(), o.after)
}

// postEnd replaces the notice with one that has the run's end.
func (o *Observer) postEnd(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leastGrace)
	defer cancel()
	if err := o.openPosition(ctx, notice{o.notice.start, o.after, o.end}.group(), o.freed); err != nil {
		return err
	}
	return o.deletePosition(ctx, o.notice.group())
}

// findNotice returns the latest notice of the run that has the start given, if there is one.
func (o *Observer) findNotice(ctx context.Context, start int64) (latest notice, found bool, err error) {
	consumers, err := o.admin().ConsumersOf(ctx, "", observerName)
	for _, c := range consumers {
		if n, ok := asNotice(c); ok && n.start == start && (!found || n.end != open) {
			latest, found = n, true
		}
	}
	return latest, found, err
}
