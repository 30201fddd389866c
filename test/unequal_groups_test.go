package test

import (
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestAReadFromAReplicaThatOneGroupLacksNamesThatGroup(t *testing.T) {
	t.Parallel()
	for small, sizes := range [][2]int{{3, 5}, {5, 3}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			c := start(t, local.Options{Replicas: sizes[0], Edges: 1})
			c.resize("split 0 --timeout 50s --replicas " + strings.Repeat(",127.0.0.1", sizes[1])[1:])
			for range 8 { // either group may answer first
				c.commandFails(argv("consume --replica 4 --timeout 30s"), fmt.Sprintf("group %d: ", small), "no replica 4")
			}
		})
	}
}
