package vsr

import "corvale.example/harrowgate/internal/proto/wire"

// MaxReplicas is the size of the largest cluster.
const MaxReplicas = 5

// An Incarnation is one run of a replica that the log has admitted.
type Incarnation struct {
	Boot  uint64 // drawn at random by that run; 0 if no run counts
	Since Stamp  // the entry that admitted it
	Cold  bool   // that entry opened a view on every replica's vote
}

// A Roster holds each replica's newest incarnation. It is the body of a
// KindRoster entry.
//
//	| (boot 8 | view 8 | op 8 | flags 1) x 5 | Entry.Unsure 8, unless that is 0 |
type Roster [MaxReplicas]Incarnation

// Unsure returns, for an entry that opens a cold start, how many of the log's last commit numbers its primary
// did not know to be committed. If the disks are copies, the log that went on may have used those otherwise.
// It is 0 for any other entry, and before format 4.
func (e *Entry) Unsure() (numbers wire.Commit) {
	if e.Kind == KindRoster {
		c := newDecoder(e.Body())
		if new(Roster).fields(c); c.in.Len() > 0 {
			number(c, &numbers)
		}
	}
	return numbers
}

// Roster returns the one that the entry carries, or the zero Roster.
func (e *Entry) Roster() (roster Roster) {
	roster.absorb(e)
	return roster
}

// merge keeps the newer incarnation of each replica.
func (r *Roster) merge(other *Roster) {
	for i := range r {
		if r[i].Since.Before(other[i].Since) {
			r[i] = other[i]
		}
	}
}

// absorb merges in the roster that e carries, if it carries one.
func (r *Roster) absorb(e *Entry) {
	if e.Kind == KindRoster {
		var other Roster
		other.fields(newDecoder(e.Body()))
		r.merge(&other)
	}
}

func (r *Roster) fields(c *codec) {
	for i := range r {
		number(c, &r[i].Boot)
		r[i].Since.fields(c)
		c.flags(&r[i].Cold) // version 0.4.0 may set the next flag
	}
}

func (s *Stamp) fields(c *codec) {
	number(c, &s.View)
	number(c, &s.Op)
}
