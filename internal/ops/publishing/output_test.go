package publishing

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestOutcomesThatAreNeverReadAreGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, out := io.Pipe()
		defer func() { _ = in.Close() }()
		began := time.Now()
		_, err := outcomeWriter(t.Context(), out, 10*time.Second).Write([]byte("outcome"))
		if waited := time.Since(began); !errors.Is(err, errOutputUnread) || waited != time.Hour {
			t.Errorf("it ended with %v after %v", err, waited)
		}
	})
}
