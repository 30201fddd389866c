package cmeter

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

func TestACMeterReturnsSoonThoughUDPBecameBlockedInAnOutage(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), filepath.Join(build(t, OpenSSL, "cases", "cases"), "cases"), "lateness").Output()
	if err != nil {
		t.Fatal(err)
	}
	late, err := time.ParseDuration(string(out))
	if err != nil {
		t.Fatal(err)
	}
	if late > 70*time.Second { // which datagrams take at most
		err = fmt.Errorf("it wrote %v after the edges were back", late)
	}
	knownbug.Expect(t, err)
}
