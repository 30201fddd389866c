package client

import (
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/gateway/outbox"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
)

func TestAStatementDoesNotMakeTheStateTooLargeToSave(t *testing.T) {
	s := saved{
		owner: strings.Repeat("x", pki.MaxNameLen), ticket: make([]byte, seal.MaxTicket), timetable: make([]byte, 669),
		replaced: make([][16]byte, maxReplaced), statement: make([]byte, 600), voucher: make([]byte, 32),
	}
	var loaded saved
	check(t, loaded.decode(s.encode()))
	if size := len(s.encode()); size > outbox.MaxState || len(loaded.replaced) != maxReplaced {
		t.Errorf("the state has %d bytes, and names %d replaced clusters", size, len(loaded.replaced))
	}
}
