package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
)

var errSilentStore = errors.New("the store does not answer")

// postStatement puts a successor's statement in the old cluster's backup, whose process shows it to the old replicas.
func postStatement(ctx context.Context, out *cli.Output, url string, successor config.Cluster, put func(ctx context.Context, url, file string) error) {
	ctx, cancel := context.WithTimeoutCause(ctx, 10*time.Second, errSilentStore)
	defer cancel()
	if err := put(ctx, url, folders.StatementPath(successor)); err != nil {
		out.Warn(fmt.Errorf("the old cluster's backup will not stop it until you copy %s into %s: %w", folders.StatementPath(successor), url, err))
	}
}

func putStatement(ctx context.Context, url, file string) error {
	store, err := bucket.Open(url)
	if err != nil {
		return err
	}
	statement, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	return store.Put(ctx, catalog.StatementName, statement)
}

// putStatementApart is putStatement by runApart.
func putStatementApart(ctx context.Context, url, file string) error {
	_, err := runApart(ctx, "standby", "put-statement", "--", url, file)
	return err
}

// runApart runs a command of this program in a process of its own, and returns its output.
// A process that has touched a share whose server is lost may be unable to exit.
func runApart(ctx context.Context, args ...string) (string, error) {
	program, err := os.Executable()
	if err != nil {
		return "", err
	}
	var printed []byte
	done := make(chan error, 1)
	go func() {
		var err error
		printed, err = exec.CommandContext(ctx, program, args...).Output()
		if failed, ok := errors.AsType[*exec.ExitError](err); ok && len(failed.Stderr) > 0 {
			err = errors.New(strings.TrimSpace(strings.TrimPrefix(string(failed.Stderr), "harrowgate:")))
		}
		done <- err
	}()
	select {
	case err := <-done:
		return string(printed), err
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}

func newPutStatementCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "put-statement URL FILE",
		Short:  `Do the part of "promote" that writes to the backup's store`,
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE:   func(cmd *cobra.Command, args []string) error { return putStatement(cmd.Context(), args[0], args[1]) },
	}
}
