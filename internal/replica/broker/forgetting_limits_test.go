package broker

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// With an archive, the log holds the records of earlier discards for as long as any older record is unread.
func TestADiscardIsNotRefusedForTheNumberOfEarlierOnes(t *testing.T) {
	p := newPrimary2(nil)
	p.head.Format = uint8(wire.LatestFormat)
	p.put(t, "unread")
	for i := range 1100 {
		prefix := fmt.Sprint("junk/", i, "/")
		p.put(t, prefix)
		p.commitEntry(p.operatorNow(AppendDropTopics(nil, prefix, true)))
		if _, last := p.fetchAll(t, wire.Fetch{Prefix: []byte(prefix)}); !last.Released {
			t.Fatalf("after %d discards, the next changes nothing", i)
		}
	}
}
