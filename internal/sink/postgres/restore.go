package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/cursor"
)

// ErrUnrelated refuses a cluster whose records may not belong in the table: see [Config.OtherCluster].
var ErrUnrelated = errors.New("the table has another cluster's records, and this one cannot show that it was salvaged from that one")

// copyThroughRestores copies records, and goes on wherever a restored cluster says that nothing is skipped.
func (s *sink) copyThroughRestores(ctx context.Context, conn *pgx.Conn) error {
	p := &s.progress
	for stored := p.cursor; ; {
		began := p.cursor
		refusal := s.copyRecords(ctx, conn)
		resume, ok := client.ResumeAt(refusal)
		if !ok {
			return refusal
		}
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
			if to.Groups[group].After == 0 && !sameCluster(origin, to) && !s.OtherCluster {
				return ErrUnrelated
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

func sameCluster(a, b cursor.Cursor) bool {
	return a.Cluster == nil || b.Cluster == nil || *a.Cluster == *b.Cluster
}
