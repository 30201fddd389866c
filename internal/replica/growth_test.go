package replica

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

func TestOnePrimaryKeepsRaisingALimitAsFarAsItsSmallestBackupAllows(t *testing.T) {
	const ample, gateways = 1 << 30, 200
	for _, backups := range []int64{ample, 16 << 10} {
		memory := []int64{ample, ample, ample}
		c := newCluster(t, func(c *Config) {
			c.Limits.Topics, c.Growth.Automatic = 4, broker.FieldTopics
			c.TableMemory = func() int64 { return memory[c.Index] }
		})
		l, stored := c.connect(c.primary()), 0
		memory[l.backup(1)] = backups
		for i := range gateways {
			if l.pass(10 * TickInterval); l.write(fmt.Sprint("meter-", i), 1, 10) == wire.Applied {
				stored++
			}
		}
		if (stored == gateways) != (backups == ample) {
			t.Errorf("with %d bytes on a backup, %d of %d gateways made a topic", backups, stored, gateways)
		}
	}
}
