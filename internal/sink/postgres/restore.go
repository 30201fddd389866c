package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// ErrUnrelated refuses a cluster whose records may not belong in the table: see [Config.OtherCluster].
var ErrUnrelated = errors.New("the table has another cluster's records, and this one cannot show that it was salvaged from that one")

// copyThroughRestores copies records, and goes on wherever a restored cluster says that nothing is skipped.
func (s *sink) copyThroughRestores(ctx context.Context, conn *pgx.Conn) error {
	p := &s.progress
	for stored, replaced := p.cursor, false; ; {
		began := p.cursor
		refusal := s.copyRecords(ctx, conn)
		resume, ok := client.ResumeAt(refusal)
		if !ok {
			return refusal
		}
		replaced = replaced || consumer.WasReplaced(refusal)
		if p.cursor != began {
			stored = p.cursor
		}
		origin, err0 := cursor.Parse(string(stored))
		from, err := cursor.Parse(string(p.cursor))
		to, err2 := cursor.Parse(string(resume))
		if err := errors.Join(err0, err, err2); err != nil {
			return err
		}
		lostGroups := len(to.Groups) < len(from.Groups) // whose stored records the others now serve
		from, to = from.Fold(len(to.Groups)), to.Fold(max(1, len(from.Groups)))
		for group, place := range from.Groups {
			if to.Groups[group].After >= place.After {
				to.Groups[group] = place // what was read beyond it has not been stored
				if lostGroups {
					p.rereading[group] = uint64(place.After)
				}
				continue
			}
			if to.Groups[group].Shared() == 0 && !sameCluster(origin, to) && !replaced && !s.OtherCluster {
				if err := s.checkRelated(ctx, conn); err != nil {
					return err
				}
			}
			p.rereading[group] = uint64(to.Groups[group].After)
		}
		if resume = client.Cursor(to.String()); resume == p.cursor {
			return refusal
		}
		s.Tell(fmt.Sprintf("%v; going on from %s. Rows of records that the cluster has lost stay in the table, and none is stored twice", refusal, resume))
		p.cursor = resume
	}
}

// checkRelated is for a cluster that does not know the cursor's view. It returns ErrUnrelated unless the table has
// a row from the view of the cluster's oldest record. A view's id is random, so only a copy of the log can share one.
func (s *sink) checkRelated(ctx context.Context, conn *pgx.Conn) error {
	view, err := s.oldestView(ctx)
	if err != nil {
		return err
	}
	var related bool
	err = watch(ctx, s.pace.patience, func(ctx context.Context, _ watchdog) error {
		return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			if _, err := tx.Exec(ctx, liftTimeoutsSQL); err != nil {
				return err
			}
			return tx.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+s.progress.target.String()+" WHERE view = $1)", string(cursor.AppendView(nil, view))).Scan(&related)
		})
	})
	if err != nil {
		s.pace.failed(err, 0, false)
	} else if !related {
		return ErrUnrelated
	}
	return err
}

// oldestView returns the view of the first record that the sink would get from the start, or 0 if there is none.
func (s *sink) oldestView(ctx context.Context) (wire.ViewID, error) {
	config := s.Consumer
	config.Name, config.Cursor = "", new(client.Cursor)
	reader, err := client.NewConsumer(config)
	if err != nil {
		return 0, err
	}
	defer func() { _ = reader.Close() }()
	for feed := (feed{consumer: reader, tell: func(string) {}}); ; {
		switch batch, ok := feed.read(ctx, s.patience()); {
		case feed.err != nil || batch.CaughtUp && len(batch.Records) == 0:
			return 0, feed.err
		case len(batch.Records) > 0:
			return wire.ViewID(batch.Records[0].View), nil
		case !s.Follow && feed.isSilent(&batch, ok, s.Timeout):
			return 0, s.silence()
		}
	}
}

func sameCluster(a, b cursor.Cursor) bool {
	return a.Cluster == nil || b.Cluster == nil || *a.Cluster == *b.Cluster
}
