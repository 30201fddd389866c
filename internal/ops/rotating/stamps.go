package rotating

import (
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
)

// Edges tell a ticket of a rotation's new authority by a stamp. An installed authority may happen to get the stamp of the rotation before.
// That rotation's tickets then pass for new ones, and their gateways make no handshake until the tickets end.

// stampsFile, beside the authority's key, has a line for each finished rotation: its new authority's pin, its stamp, and when it ended, in Unix seconds.
const stampsFile = "rotations-ended.txt"

const stampLine = "%s %d %d"

func stampOf(a *pki.Authority) uint8 {
	return datagrams.Rotation(slices.Insert(a.Outgoing(), 1, a.Newest())).Stamp(0, false)
}

// noteEnd records that a's rotation ends now.
func noteEnd(c config.Cluster, a *pki.Authority) error {
	return config.Notes(c.AuthorityFile(stampsFile)).Add(fmt.Sprintf(stampLine, a.Newest(), stampOf(a), time.Now().Unix()))
}

// hiddenUntil returns when the last ticket ends that has the stamp of a's rotation and is from the one before, or zero if none is left.
func hiddenUntil(c config.Cluster, a *pki.Authority) (until time.Time, _ error) {
	lines, err := config.Notes(c.AuthorityFile(stampsFile)).Read()
	for _, line := range lines {
		var authority pki.Pin
		var stamp uint8
		var ended int64
		if _, malformed := fmt.Sscanf(line, stampLine, &authority, &stamp, &ended); malformed != nil || authority != a.Outgoing()[0] || stamp != stampOf(a) {
			continue
		}
		if end := time.Unix(ended+seal.LongestTicket, 0); time.Now().Before(end) {
			until = end
		}
	}
	return until, err
}
