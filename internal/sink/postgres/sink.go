// Package postgres copies records into a PostgreSQL table, each exactly once.
//
// Every transaction stores rows together with the cursor that follows them, if the stored cursor is still the one before them. Every
// connection begins at the stored cursor. So nothing depends on how a transaction seemed to end.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/gateway/consumer"
)

const (
	reconnectPause = 500 * time.Millisecond
	// troublePeriod is how often a lasting outage of the database is reported.
	troublePeriod = time.Minute
)

// sessionSettings keep a frozen copy of the sink from holding its row for good.
const sessionSettings = `
	SET client_encoding = 'UTF8';
	SET default_transaction_isolation = 'read committed';
	SET idle_in_transaction_session_timeout = '20s'`

// Config describes a sink.
type Config struct {
	Database *pgx.ConnConfig
	Table    Table
	// Consumer says what is copied. It has a Name, and the sink sets its Cursor.
	Consumer client.ConsumerConfig
	// Follow keeps the sink running when it has caught up, and through any outage.
	Follow bool
	// Timeout is how long a sink that does not follow waits out an outage. A database that is silent for so long has one.
	Timeout time.Duration
	// OtherCluster lets it go on in a cluster that cannot show that it was salvaged from the cursor's.
	OtherCluster bool
	// Tell gets notices for a person.
	Tell func(notice string)
}

// A sink outlasts its connections.
type sink struct {
	Config
	progress progress
	pace     pace
	rows     int64
	toldAt   time.Time // of the present outage
	failing  time.Time // since when nothing could be stored
	// started says that a connection has set the tables up. A later one makes no trigger, since a restore may be about to, and would then fail.
	started bool
}

// Run copies until it has caught up or, with Follow, until ctx ends. It returns the number of rows that it saw committed.
func Run(ctx context.Context, cfg Config) (rows int64, err error) {
	cfg.Database = cfg.Database.Copy()
	cfg.Database.LookupFunc = lookUp
	cfg.Database.ConnectTimeout = cmp.Or(cfg.Database.ConnectTimeout, cfg.Timeout) // for each host, so that a silent one leaves time for the next
	s := &sink{Config: cfg, pace: newPace(cfg.Timeout), progress: progress{name: cfg.Consumer.Name, prefix: cfg.Consumer.Prefix, share: cfg.Consumer.Share, target: cfg.Table}}
	for fenced := false; ; {
		outage, err := s.connectAndCopy(ctx)
		switch {
		case ctx.Err() != nil:
			return s.rows, ctx.Err()
		case errors.Is(err, client.ErrFenced) && !fenced:
			// Two copies may reach the cluster and the database in different orders. The database's counts.
			fenced = true
		case errors.Is(err, errRowChanged):
		case !outage:
			return s.rows, err
		default:
			if err := s.waitOut(ctx, err); err != nil {
				return s.rows, err
			}
		}
	}
}

// lookUp gives pgx the addresses of the database's host.
func lookUp(ctx context.Context, host string) (addresses []string, err error) {
	found, err := dial.System.Lookup(ctx, host)
	for _, ip := range found {
		addresses = append(addresses, ip.String())
	}
	return addresses, err
}

// connectAndCopy works on one connection, and reports whether its error is an outage of the database.
func (s *sink) connectAndCopy(ctx context.Context) (outage bool, err error) {
	began, patience := time.Now(), s.pace.patience
	conn, err := pgx.ConnectConfig(ctx, s.Database) //nolint:forbidigo // Run has set its LookupFunc
	if err != nil {
		s.failing = cmp.Or(s.failing, began)
		return isOutage(err, true), err
	}
	defer func() { _ = conn.Close(ctx) }()
	err = watch(ctx, s.Timeout, func(ctx context.Context, w watchdog) error {
		if _, err := conn.Exec(ctx, sessionSettings); err != nil {
			return err
		}
		if err := s.progress.take(ctx, conn, w, s.Consumer); err != nil || s.started {
			return err
		}
		w.restart()
		return s.progress.countTruncations(ctx, conn, s.Timeout/4)
	})
	s.started = s.started || err == nil
	if err == nil && s.progress.setBack {
		s.Tell(fmt.Sprintf("the cursor in %s has been set back; copying the records that table %s lacks", progressTable, s.progress.target))
	}
	if err == nil {
		err = s.copyThroughRestores(ctx, conn)
	}
	if errors.Is(err, consumer.ErrOtherShape) && s.Consumer.Share.Count > 1 {
		if err = s.divideAgain(ctx, conn, err); err == nil {
			err = s.copyThroughRestores(ctx, conn)
		}
	}
	if errors.Is(err, client.ErrTruncated) {
		return false, s.missed(ctx, conn, err)
	}
	if s.pace.patience > patience {
		s.failing = time.Time{} // the transaction may only need more time, and the next connection shows whether the database answers
	} else if errors.Is(err, errSilent) {
		s.failing = cmp.Or(s.failing, time.Now().Add(-s.Timeout))
	}
	return err != nil && isOutage(err, conn.IsClosed()), err
}

// waitOut pauses before the next connection, or gives up.
func (s *sink) waitOut(ctx context.Context, outage error) error {
	if s.failing.IsZero() {
		s.failing = time.Now()
	}
	if !s.Follow && time.Since(s.failing) >= s.Timeout {
		return fmt.Errorf("the database has failed for %v: %w", s.Timeout, outage)
	}
	if time.Since(s.toldAt) >= troublePeriod {
		s.toldAt = time.Now()
		s.Tell("still trying the database: " + outage.Error())
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(reconnectPause):
		return nil
	}
}

func (s *sink) committed(rows int64) {
	if !s.failing.IsZero() {
		s.Tell("writing to the database again")
	}
	s.rows, s.failing, s.toldAt = s.rows+rows, time.Time{}, time.Time{}
}
