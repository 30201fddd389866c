package vsr

import "testing"

// sentTo is a host that counts the messages that it is given.
type sentTo struct {
	Host
	messages int
}

func (h *sentTo) Send(int, Message) { h.messages++ }

// wholeDisk has no holes.
type wholeDisk struct{ Disk }

func (wholeDisk) Hole(Op, Op) (first, last Op, found bool) { return 0, 0, false }

// The replica has restarted from a checkpoint of op 8, and follows the primary of view 5. If op 8 is of view 3,
// a view after 5 may have committed it, and that primary may have another entry there.
func TestACheckpointThatIsNotLinkedToThePrimaryHelpsNoBackup(t *testing.T) {
	for _, madeIn := range []View{3, 5} {
		host := new(sentTo)
		r := &Replica{cfg: Config{Index: 1, Replicas: 3}, host: host, disk: wholeDisk{}, mode: following, commit: 8}
		r.meta.View, r.writer.saved.View, r.backup.match = 5, 5, 8
		r.log.base = Header{View: madeIn, Op: 7}
		r.log.push(Entry{Header: Header{View: madeIn, Op: 8}}, nil)

		r.onFetch(0, &Fetch{From: 8, Through: 8})
		if served := host.messages > 0; served != (madeIn == 5) {
			t.Errorf("with op 8 of view %d, it is served: %t", madeIn, served)
		}
	}
}
