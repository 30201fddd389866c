// Package healing decides when a group rebuilds a lost replica on a spare, and on which.
//
// A rebuild is a move (see package moving) that the group's primary asks for in an operator's place:
//
//  1. A replica has been away for the delay. The primary's [Healer] claims the spares that the rules for sites allow.
//  2. A spare's [Desk] says that it is the neediest group's. That group logs a [Seat], and offers it to the spare.
//  3. The spare saves the offer, which settles any race between groups, and copies the log.
//  4. It asks to take over. One entry revokes the old machine and confirms the seat, and the spare rejoins.
//
// Until step 4 the healer may call the seat off, and the spare is then free again. All that outlasts a
// primary is in the log, so its successor goes on from any step. The package does no I/O.
package healing

import (
	"encoding/json"
	"strconv"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/replica/directory"
)

// Limits of what operators set.
const (
	DefaultAfter = 10 * time.Minute
	LeastAfter   = time.Second
	MostAfter    = 30 * 24 * time.Hour
	LongestPause = 7 * 24 * time.Hour
	MaxSpares    = 256 // that have neither a seat nor been removed
)

// A Spare is one enrolled folder, with its own ports. It takes at most one seat in its life.
type Spare struct {
	Name    string `json:"name"`
	Cluster string `json:"cluster"` // a salvaged cluster has its parent's facts, and none of its spares
	Host    string `json:"host"`    // in lower case
	Peer    string `json:"peer"`
	Link    string `json:"link"`
	Admin   string `json:"admin"`

	Removed bool `json:"removed,omitempty"`
	Seated  *Key `json:"seated,omitempty"`
	// From is the host whose replica it has become.
	From string `json:"from,omitempty"`
}

// Available reports whether a group may give the spare a seat.
func (s Spare) Available() bool { return s.Name != "" && !s.Removed && s.Seated == nil }

// Fact returns the spare's fact. A seat outranks a removal that another group logged at the same time, since the replica then runs there.
func (s Spare) Fact() directory.Fact {
	stamp := uint64(1)
	if s.Seated != nil {
		stamp = 3
	} else if s.Removed {
		stamp = 2
	}
	return factOf(directory.Spare.Key(s.Name), s, stamp)
}

// A Key names one attempt to rebuild a replica.
type Key struct {
	Replica string `json:"replica"`
	Group   int    `json:"group"`
	History string `json:"history"` // of its group
	Lineup  int    `json:"lineup"`
	// Since rises from one attempt to the next. The new machine's identity has it as its date, and the old machine's is revoked before it.
	Since uint64 `json:"since"`
}

// A Stage is how far a seat has got.
type Stage string

// A seat begins as Copying, and then becomes one of the others for good.
const (
	Copying   Stage = "copying"
	Seated    Stage = "seated"
	CalledOff Stage = "called_off"
)

// A Seat is a group's latest attempt to rebuild one of its replicas.
type Seat struct {
	Key
	Index int    `json:"index"`
	From  string `json:"from"` // the host that was lost
	Spare string `json:"spare"`
	To    string `json:"to"` // the spare's host
	Stage Stage  `json:"stage"`
	Why   string `json:"why"` // it has come to this stage
}

// A Pause keeps the replicas of some hosts from being rebuilt, and their spares from being used. With neither Host nor Site it covers all.
type Pause struct {
	Host  string    `json:"host,omitempty"` // in lower case
	Site  string    `json:"site,omitempty"`
	From  time.Time `json:"from"` // by the cluster's date, as is the next
	Until time.Time `json:"until"`
}

// InForce reports whether the pause holds at a date. One that was made while the date was far ahead does not outlast its correction.
func (p Pause) InForce(date time.Time) bool {
	const groupsDiffer = 10 * time.Minute
	return date.Before(p.Until) && date.Add(groupsDiffer).After(p.From)
}

// Scope names what the pause covers.
func (p Pause) Scope() string {
	switch {
	case p.Host != "":
		return "host " + p.Host
	case p.Site != "":
		return "site " + p.Site
	}
	return "every host"
}

const (
	afterName   = "after"
	pausePrefix = "pause of "
)

// Fact returns the fact that replaces any earlier pause of the same scope in a directory. date is the cluster's.
func (p Pause) Fact(d directory.Directory, date time.Time) directory.Fact {
	return replacing(d, directory.Heal.Key(pausePrefix+p.Scope()), p, date)
}

// AfterFact is Pause.Fact for the delay.
func AfterFact(d directory.Directory, after time.Duration, date time.Time) directory.Fact {
	return replacing(d, directory.Heal.Key(afterName), after.Milliseconds(), date)
}

// replacing stamps by the date, since two groups that are out of touch may each log a value.
func replacing(d directory.Directory, key string, value any, date time.Time) directory.Fact {
	return factOf(key, value, max(d.Get(key).Stamp+1, uint64(date.UnixNano())))
}

func factOf(key string, value any, stamp uint64) directory.Fact {
	text, _ := json.Marshal(value) // no value here can fail
	return directory.Fact{Key: key, Value: string(text), Stamp: stamp}
}

// Facts is what a directory says of healing.
type Facts struct {
	After  time.Duration
	Spares []Spare // by name
	Pauses []Pause // expired ones too
	Seats  map[string]Seat
	Sites  map[string]string // by host
}

// Read returns the facts of one cluster. It passes over any that it cannot read.
func Read(facts []directory.Fact, cluster string) Facts {
	known := Facts{After: DefaultAfter, Seats: map[string]Seat{}, Sites: map[string]string{}}
	for _, f := range facts {
		kind, name, _ := strings.Cut(f.Key, "/")
		decode := func(into any) bool { return json.Unmarshal([]byte(f.Value), into) == nil }
		switch directory.Kind(kind) {
		case directory.Site:
			known.Sites[name] = f.Value
		case directory.Spare:
			if s := (Spare{}); decode(&s) && s.Cluster == cluster && s.Name == name {
				known.Spares = append(known.Spares, s)
			}
		case directory.Seat:
			if s := (Seat{}); decode(&s) {
				known.Seats[name] = s
			}
		case directory.Heal:
			if ms, err := strconv.ParseInt(f.Value, 10, 64); name == afterName && err == nil {
				known.After = time.Duration(ms) * time.Millisecond
			} else if p := (Pause{}); strings.HasPrefix(name, pausePrefix) && decode(&p) {
				known.Pauses = append(known.Pauses, p)
			}
		}
	}
	return known
}

// Spare returns the spare of a name, or the zero Spare.
func (f *Facts) Spare(name string) Spare {
	for _, s := range f.Spares {
		if s.Name == name {
			return s
		}
	}
	return Spare{}
}

// pauseOf returns a pause that covers a host at a date, or nil.
func (f *Facts) pauseOf(host string, date time.Time) *Pause {
	for i, p := range f.Pauses {
		if p.InForce(date) && (p.Host == "" || p.Host == host) && (p.Site == "" || p.Site == f.Sites[host]) {
			return &f.Pauses[i]
		}
	}
	return nil
}

// Wants reports whether the log has given a spare this seat, and has not called it off.
func (f *Facts) Wants(spare string, key Key) bool {
	if seated := f.Spare(spare).Seated; seated != nil {
		return *seated == key
	}
	seat := f.Seats[key.Replica]
	return seat.Key == key && seat.Spare == spare && seat.Stage == Copying
}
