package test

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestAReadFromAReplicaThatOneGroupLacksNamesThatGroup(t *testing.T) {
	t.Parallel()
	for small := range 2 {
		t.Run(fmt.Sprint("group ", small), func(t *testing.T) {
			c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
			c.resize(fmt.Sprint("resize 5 --timeout 50s --group ", 1-small))
			for range 8 { // either group may answer first
				c.commandFails(argv("consume --replica 4 --timeout 30s"), fmt.Sprintf("group %d: ", small), "no replica 4")
			}
		})
	}
}
