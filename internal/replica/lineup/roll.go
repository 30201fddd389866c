package lineup

import (
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// offerLife is how long an offer holds. A replica that is ready repeats its own several times in that time.
const offerLife = 500 * time.Millisecond

// An Offer is what a replica of a planned lineup says of itself.
type Offer struct {
	Lineup      vsr.Lineup
	Since       uint64 // of the plan for which its folder was made
	Run, Folder uint64 // for the fork to name
	Edges       int    // that have links to it
	// Lacks says why it could not serve at once, as in "is catching up". It is empty if it could.
	Lacks string
}

// A Roll collects offers at a primary. The zero Roll has none.
type Roll struct {
	offers [vsr.MaxReplicas]Offer
	heard  [vsr.MaxReplicas]time.Duration
}

// Hear takes the offer of the replica with an index.
func (r *Roll) Hear(now time.Duration, index int, o Offer) { r.offers[index], r.heard[index] = o, now }

// Fork returns the fork for a plan, or why it is too early. The primary has links from so many edges.
// No promise depends on these conditions. They keep the pause short, and show a firewall before it stops the writes.
func (r *Roll) Fork(now time.Duration, p Plan, edges int) (f vsr.Fork, _ error) {
	for i, o := range r.offers[:p.Size] {
		if o.Lineup != p.Number || now-r.heard[i] > offerLife {
			return f, fmt.Errorf("new replica %d is not running, or is still copying the log", i)
		}
	}
	for i, o := range r.offers[:p.Size] {
		switch {
		case o.Lacks != "":
			return f, fmt.Errorf("new replica %d %.200s", i, o.Lacks)
		case o.Edges < edges:
			return f, fmt.Errorf("only %d of %d edges reach new replica %d; if that lasts, check its firewall", o.Edges, edges, i)
		}
		f.Runs[i], f.Folders[i] = o.Run, o.Folder
	}
	return f, nil
}
