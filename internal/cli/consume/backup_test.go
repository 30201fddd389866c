package consume

import (
	"io"
	"strings"
	"testing"
)

func TestABackupIsNotSaidToHaveAnEmptyAuditTrail(t *testing.T) {
	cmd := newConsumeCommand()
	cmd.SetArgs([]string{"$audit/", "--from", t.TempDir()})
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	if err := cmd.Execute(); err == nil || !strings.Contains(err.Error(), "audit trail") {
		t.Errorf("it ends with %v", err)
	}
}
