package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/gateway/consumer"
)

// A sink that has run can be divided into shares, or each of its shares into as many again. Share I of K times N is
// part of share I/K of N, so it begins at that one's cursor. The first of the new sinks to start divides the rows and the named position.

// positionPatience is less than the database lets a transaction be idle.
const positionPatience = 15 * time.Second

// divideSQL takes the name, its prefix and target, and the new number of shares. Each run rises, so no earlier sink can commit.
const divideSQL = `
	WITH old AS (SELECT * FROM %[1]s WHERE name = $1 AND prefix = $2 AND target = $3 AND shares < $4 AND $4 %% greatest(shares, 1) = 0 FOR UPDATE),
	whole AS (SELECT $4 / greatest(max(shares), 1) AS ways, max(run) + 1 AS next_run FROM old HAVING count(*) > 0)
	INSERT INTO %[1]s (name, share, shares, prefix, target, cursor, run, witness)
	SELECT $1, part, $4, $2, $3, coalesce(cursor, ''), next_run, witness FROM whole CROSS JOIN generate_series(0, $4 - 1) part LEFT JOIN old ON share = part / ways
	ON CONFLICT (name, share) DO UPDATE SET (shares, cursor, run, witness) = (excluded.shares, excluded.cursor, excluded.run, excluded.witness)`

// divide is part of the transaction in which a sink first takes its row. If it fails, the next start repeats it.
func (p *progress) divide(ctx context.Context, tx pgx.Tx, w watchdog, config client.ConsumerConfig) error {
	divided, err := tx.Exec(ctx, fmt.Sprintf(divideSQL, p.in), p.name, p.prefix, p.target.Name, p.share.Count)
	if err != nil || divided.RowsAffected() == 0 {
		return err
	}
	w.pause()
	defer w.restart()
	ctx, cancel := context.WithTimeout(ctx, positionPatience)
	defer cancel()
	if err := dividePosition(ctx, config); err != nil {
		return fmt.Errorf("divide the position %q into %d shares: %w; run this again to finish that, or start the sink as it was", p.name, p.share.Count, err)
	}
	return nil
}

// divideAgain is for a cluster that was restored from before the division. It returns that cluster's refusal unless the rows show that the name has run in these shares.
func (s *sink) divideAgain(ctx context.Context, conn *pgx.Conn, refusal error) error {
	p := &s.progress
	ctx, cancel := context.WithTimeout(ctx, s.Timeout+positionPatience)
	defer cancel()
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		var hasRun bool
		_, err := tx.Exec(ctx, "SELECT pg_advisory_xact_lock($1)", setUpLock)
		if err == nil {
			err = tx.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+p.in.String()+" WHERE name = $1 AND shares = $2 AND cursor <> '')", p.name, p.share.Count).Scan(&hasRun)
		}
		if err != nil || !hasRun {
			return cmp.Or(err, refusal)
		}
		shared := s.Consumer
		shared.AllGroups = true
		if err := operate(ctx, shared, (*client.Consumer).MakePosition); !errors.Is(err, consumer.ErrOtherShape) {
			return err // another share may have come first
		}
		s.Tell(fmt.Sprintf("the cluster's position %q is not in %d shares, as after a restore; dividing it again", p.name, p.share.Count))
		return dividePosition(ctx, shared)
	})
}

// holderOf describes the position that holds a sink's records while its own is made anew.
func holderOf(sink client.ConsumerConfig) client.ConsumerConfig {
	sink.Name, sink.Share, sink.Cursor, sink.AllGroups = "dividing "+sink.Name[:min(len(sink.Name), 100)], client.Share{}, nil, true
	return sink
}

// dividePosition makes the named position anew.
func dividePosition(ctx context.Context, shared client.ConsumerConfig) error {
	shared.AllGroups = true
	whole, holder := shared, holderOf(shared)
	whole.Share = client.Share{}
	open, remove := (*client.Consumer).MakePosition, (*client.Consumer).DeletePosition
	for _, step := range []struct {
		config client.ConsumerConfig
		do     func(*client.Consumer, context.Context) error
	}{{holder, open}, {whole, remove}, {shared, open}, {holder, remove}} {
		if err := operate(ctx, step.config, step.do); err != nil {
			return err
		}
	}
	return nil
}

// operate changes a named position through a consumer of its own.
func operate(ctx context.Context, config client.ConsumerConfig, do func(*client.Consumer, context.Context) error) error {
	reader, err := client.NewConsumer(config)
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	return do(reader, ctx)
}

// removeHolder deletes what an interrupted division has left, once every group has the sink's own position.
// A division ends the sink's connection, so this runs after each. If it fails, the reading does too, or the next start repeats it.
func (s *sink) removeHolder(ctx context.Context, own *client.Consumer) {
	if !s.Follow {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, s.Timeout)
		defer cancel()
	}
	config := holderOf(s.Consumer)
	config.OnTrouble = func(error) {}
	holder, err := client.NewConsumer(config)
	if err != nil {
		return
	}
	defer func() { _ = holder.Close() }()
	if left, _ := holder.Position(ctx); left != "" && own.MakePosition(ctx) == nil && holder.DeletePosition(ctx) == nil {
		s.Tell(fmt.Sprintf("deleted the position %q, which an interrupted division into shares had left", config.Name))
	}
}
