package salvage

import (
	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway may hold a command under an MQTT packet id that an earlier successor of the same log has drawn. So each successor
// skips its own number of further ids. Its commit numbers begin at the same remainder, by which every record and trace of it tells that number.

// packetIDsApart is how many ids a session can draw in each of the first three successors before any two meet. Later ones have less room.
const packetIDsApart = 2048

// packetIDs returns that number. It is far from those of all the successors that the seam knows of, and otherwise at random.
func (s Seam) packetIDs() wire.Commit {
	taken := []int{0, int(s.Seen % wire.MQTTLostDraws)} // a seam of format 7 skips none
	for _, earlier := range s.Earlier {
		taken = append(taken, int(earlier.First%wire.MQTTLostDraws))
	}
	for apart := packetIDsApart; ; apart /= 2 {
		var free []wire.Commit
		for skip := range wire.MQTTLostDraws {
			if isApart(skip, taken, apart) {
				free = append(free, wire.Commit(skip))
			}
		}
		if len(free) > 0 {
			return free[xxh3.Hash(s.ID[:])%uint64(len(free))]
		}
	}
}

func isApart(skip int, taken []int, apart int) bool {
	for _, other := range taken {
		if skip-other < apart && other-skip < apart {
			return false
		}
	}
	return true
}
