package replica

import (
	"bytes"
	"testing"

	"corvale.example/harrowgate/internal/replica/broker"
)

func TestCheckpointKeepsTheReportedDigest(t *testing.T) {
	saved, loaded := machine{broker: broker.New(), digest: 0xd16e57}, machine{broker: broker.New()}
	var checkpoint bytes.Buffer
	if n, err := saved.Snapshot().WriteTo(&checkpoint); err != nil || n != int64(checkpoint.Len()) {
		t.Fatalf("wrote %d bytes and reported %d, %v", checkpoint.Len(), n, err)
	}
	state, err := loaded.Load(&checkpoint)
	if err != nil {
		t.Fatal(err)
	}
	if state.Install(); loaded.report().digest != saved.digest {
		t.Fatalf("the digest is %x after loading, and was %x", loaded.report().digest, saved.digest)
	}
}
