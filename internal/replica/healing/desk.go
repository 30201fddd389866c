package healing

import (
	"cmp"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// DefaultPeriod is how often a Healer acts. Every other time in the package but the delay is a multiple of it.
const DefaultPeriod = 500 * time.Millisecond

const (
	// A spare goes to a group only when that has claimed it for claimWindow, in which needier groups can speak up.
	claimWindow = 3
	// A claim, or an answer, is good for claimLife.
	claimLife = 4
	// unfitFor is how long a spare that could not hold a seat refuses others.
	unfitFor = 1200
)

// A Call goes from a primary to a spare. It may be lost, repeated or late. With only Group set it asks how the spare is.
type Call struct {
	Group int `json:"group"`
	// Margin is set if the group claims the spare. It is how many more replicas it could lose.
	Margin *int `json:"margin,omitempty"`
	// Offer is a seat that the group has logged for the spare.
	Offer *Seat `json:"offer,omitempty"`
	// Release is a seat that can never take over.
	Release *Key `json:"release,omitempty"`
}

// An Answer answers a Call.
type Answer struct {
	Holds *Key   `json:"holds,omitempty"` // nil if the spare is free
	Doing string `json:"doing,omitempty"` // for the seat that it holds
	Yours bool   `json:"yours,omitempty"` // it is free, and no other group needs it more
	Unfit string `json:"unfit,omitempty"` // why it cannot hold a replica
	// Gains rises whenever its copy has come nearer to the group's log than ever before, or is level with that. Each process counts from 0.
	Gains uint64 `json:"gains,omitempty"`
	// Budget is its disk budget, or 0 if it takes the primary's.
	Budget int64 `json:"budget,omitempty"`
	// Newest is the highest format that its release reads. Release 0.7.0 leaves it out.
	Newest wire.Format `json:"newest_format,omitempty"`
}

// A Folder is where a spare keeps its seat.
type Folder interface {
	// Holds returns the seat, or nil.
	Holds() *Key
	// Take saves a seat durably.
	Take(Seat) error
	// Vacate ends the copying for the seat, and deletes it. Holds may go on returning it for a while.
	Vacate()
}

// A Desk answers groups' primaries for one spare.
type Desk struct {
	Period time.Duration
	claims [wire.MaxGroups]claim

	unfit   string
	unfitAt time.Duration
}

// Fail has the spare give up any seat that has yet to take over, and take no other for a while.
func (d *Desk) Fail(now time.Duration, why string) { d.unfit, d.unfitAt = why, now }

type claim struct {
	stands      bool
	margin      int
	first, last time.Duration
}

// Answer takes a call at a monotonic time. Its error is the folder's.
func (d *Desk) Answer(now time.Duration, c Call, folder Folder) (Answer, error) {
	if now-d.unfitAt > unfitFor*cmp.Or(d.Period, DefaultPeriod) {
		d.unfit = ""
	}
	switch held := folder.Holds(); {
	case held != nil && c.Release != nil && *c.Release == *held:
		folder.Vacate()
	case d.unfit != "":
	case held == nil && c.Offer != nil:
		if err := folder.Take(*c.Offer); err != nil {
			d.Fail(now, "it cannot save a seat: "+err.Error())
			return Answer{}, err
		}
	}
	if held := folder.Holds(); held != nil || d.unfit != "" || c.Group < 0 || c.Group >= len(d.claims) {
		return Answer{Holds: held, Unfit: d.unfit, Newest: wire.LatestFormat}, nil
	}
	return Answer{Yours: d.weigh(now, c), Newest: wire.LatestFormat}, nil
}

// weigh notes a group's claim or its end, and reports whether that claim wins. The least margin does, and then the first group.
func (d *Desk) weigh(now time.Duration, c Call) (wins bool) {
	period := cmp.Or(d.Period, DefaultPeriod)
	for group := range d.claims {
		if now-d.claims[group].last > claimLife*period || group == c.Group && c.Margin == nil {
			d.claims[group] = claim{}
		}
	}
	if c.Margin == nil {
		return false
	}
	own := &d.claims[c.Group]
	if !own.stands {
		own.stands, own.first = true, now
	}
	own.margin, own.last = *c.Margin, now
	for group, other := range d.claims {
		if other.stands && cmp.Or(other.margin-own.margin, group-c.Group) < 0 {
			return false
		}
	}
	return now-own.first >= claimWindow*period
}
