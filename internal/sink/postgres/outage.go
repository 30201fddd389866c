package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// errSilent is the error of work that the database has stopped answering.
var errSilent = errors.New("the database has not answered")

// A watchdog ends some work once the database has kept it waiting for too long.
type watchdog struct {
	timer    *time.Timer
	patience time.Duration
}

// watch runs work on the database under a watchdog. If that ends the work, the connection is closed.
func watch(ctx context.Context, patience time.Duration, work func(context.Context, watchdog) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	w := watchdog{time.AfterFunc(patience, func() { cancel(errSilent) }), patience}
	defer w.pause()
	err := work(ctx, w)
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		return fmt.Errorf("%w for %v", errSilent, patience)
	}
	return err
}

// pause says that the work is waiting for something else than the database.
func (w watchdog) pause() { w.timer.Stop() }

// restart says that the work has progressed, and waits for the database again.
func (w watchdog) restart() { w.timer.Reset(w.patience) }

// finalClasses are the classes of SQLSTATE that no waiting cures.
var finalClasses = []string{
	"0A", "28", "3D", "3F", "42", "54", // an unsupported feature, a login, a name, a right, or a fixed limit
	"21", "22", "23", "44", // a row's data, or a constraint
	"09", "20", "27", "2F", "38", "39", "P0", // a trigger
}

// isOutage reports whether an error is the database's, and may pass without a person's help.
func isOutage(err error, disconnected bool) bool {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return !slices.Contains(finalClasses, fmt.Sprintf("%.2s", refusal.Code))
	}
	return disconnected || errors.Is(err, errSilent) || errors.Is(err, errAbsent)
}

// The values of SQLSTATE that the sink acts on.
const (
	transactionTimeout    = "25P04"
	undefinedSchema       = "3F000"
	insufficientPrivilege = "42501"
	undefinedColumn       = "42703"
	undefinedTable        = "42P01"
	noSuchConstraint      = "42P10" // for ON CONFLICT
	queryCanceled         = "57014" // as by statement_timeout
)

func hasCode(err error, codes ...string) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.Contains(codes, refusal.Code)
}
