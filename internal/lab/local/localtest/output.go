package localtest

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Output is cmd.Output with a file in place of its pipe, into which a named consume refuses to write.
func Output(t testing.TB, cmd *exec.Cmd) ([]byte, error) {
	file, err := os.Create(filepath.Join(t.TempDir(), "output"))
	if err != nil {
		return nil, err
	}
	var stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = file, &stderr
	failure := cmd.Run()
	if exit, ok := errors.AsType[*exec.ExitError](failure); ok {
		exit.Stderr = stderr.Bytes()
	}
	out, err := os.ReadFile(file.Name())
	return out, errors.Join(failure, err, file.Close())
}
