package admin

import (
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"sync"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// seats are the peer addresses to which one group's replicas are known to have moved. They do for an operator what config.Book.CheckSeat
// does for a node: a spare's claim to be a replica proves nothing, so it counts only if somebody else has put that replica at the spare's certified address.
type seats struct {
	known   sync.Map // of seat
	revoked sync.Map // of spares' names, by a replica that has been believed
	// filed returns the revocations in the operator's folder. They may be many, so they are read only once a spare answers.
	filed func() ([]registry.RevokedName, error)
}

type seat struct {
	index int
	peer  string
}

// seatsOf returns those in a cluster's file.
func seatsOf(c config.Cluster, group int) *seats {
	s := &seats{filed: sync.OnceValues(registry.Of(c).Revocations)}
	for _, l := range []*config.Lineup{new(c.Lineup(group)), c.Resized.Of(group).Other} {
		for index := 0; l != nil && index < len(l.Replicas); index++ {
			name := pki.ReplicaNameIn(c.Group(group), index)
			if l.MovedAt[name] != 0 {
				s.known.Store(seat{index, l.Replicas[index].Peer}, true)
			}
			if former, moved := c.Former[name]; moved {
				s.known.Store(seat{index, former.Peer}, true)
			}
		}
	}
	return s
}

// learn takes the word of an edge, or of a replica that has been believed.
func (s *seats) learn(moves []config.Residence) {
	for index, at := range moves {
		if at.Since != 0 {
			s.known.Store(seat{index, at.Peer}, true)
		}
	}
}

// learnRevoked takes the word of a replica that has been believed, and reports whether any of that is news.
func (s *seats) learnRevoked(shutOut config.ShutOut) (news bool) {
	for name := range shutOut {
		if strings.HasPrefix(name, pki.SparePrefix) {
			_, had := s.revoked.LoadOrStore(name, true)
			news = news || !had
		}
	}
	return news
}

// checkRevoked refuses the name of a spare whose turn is over. It passes "".
func (s *seats) checkRevoked(spare string) error {
	if spare == "" {
		return nil
	}
	filed, _ := s.filed() // the commands that need that list report its damage
	_, recorded := slices.BinarySearchFunc(filed, spare, func(r registry.RevokedName, name string) int { return strings.Compare(r.Name, name) })
	if _, told := s.revoked.Load(spare); told || recorded {
		return fmt.Errorf("%s answers there, and is revoked; stop it", spare)
	}
	return nil
}

// learnFromSpares takes what spares say that have not been believed. A seat counts if most of a group of some size tell of it, each from a machine of its own.
func (s *seats) learnFromSpares(answers []Answer[Status], size int) {
	witnesses := map[seat][]string{}
	for _, a := range answers {
		host := config.Host(a.Value.Spare)
		for index, at := range a.Value.Moves {
			told := seat{index, at.Peer}
			counted := func(peer string) bool { return peer == a.Value.Spare || config.SameMachine(config.Host(peer), host) }
			if a.Value.Spare == "" || at.Since == 0 || slices.ContainsFunc(witnesses[told], counted) {
				continue
			}
			if witnesses[told] = append(witnesses[told], a.Value.Spare); len(witnesses[told]) > size/2 {
				s.known.Store(told, true)
			}
		}
	}
}

// guard has a configuration for replicas refuse any spare that claims another seat.
func (s *seats) guard(settings *tls.Config) *tls.Config {
	verify := settings.VerifyConnection
	settings.VerifyConnection = func(state tls.ConnectionState) error {
		if peer, err := pki.PeerIdentity(state); err == nil && peer.Spare != nil {
			index, _ := peer.ReplicaIndex()
			if err := s.checkRevoked(peer.Spare.Name); err != nil {
				return err
			}
			if _, known := s.known.Load(seat{index, peer.Spare.Peer}); !known {
				return fmt.Errorf("%s is not known to have the seat of %s", peer.Spare.Name, peer.Name)
			}
		}
		return verify(state)
	}
	return settings
}

// Places returns the latest revocation of each node, and the latest residence of each replica, that any replica has told of.
func (o Overview) Places() (shutOut config.ShutOut, moves []config.Residence) {
	shutOut = config.ShutOut{}
	for index, r := range o.Replicas {
		for name, before := range r.ShutOut {
			shutOut[name] = max(shutOut[name], before)
		}
		moves = append(moves, o.Arrived(index))
	}
	return shutOut, moves
}

// NewReplicaNode is NewNode for the replica at a place in a cluster's file.
func NewReplicaNode(credential *pki.Credential, c config.Cluster, place int) Node {
	group, _ := c.Seat(place)
	return Node{newNodes(seatsOf(c, group.Index).guard(credential.ClientTLS(pki.RoleReplica)), []string{c.Replicas[place].Admin})}
}
