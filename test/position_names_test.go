package test

import (
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
)

// JSON turns the Latin-1 byte of the first name into the character that the second has.
func TestAnOperatorDeletesThePositionMeantWhateverBytesItsNameHas(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	const latin1, lookalike = "z\xe4hler", "z\ufffdhler"
	for _, name := range []string{latin1, lookalike} {
		c.must(c.consumer(client.ConsumerConfig{Name: name, Prefix: "meters/"}).Commit(c.ctx(), 0))
	}
	c.command(argv("consumers"), `"z\xe4hler"`)
	c.command([]string{"consumers", "delete", latin1}, "Deleted")
	left, err := c.Admin.Consumers(c.ctx())
	if c.must(err); len(left) != 1 || left[0].Name != lookalike {
		t.Errorf("the positions that are left: %+v", left)
	}
}
