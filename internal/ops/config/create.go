package config

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
)

// A Spec describes a cluster to be made. Zero values mean the defaults.
type Spec struct {
	Groups     int
	Commands   []string // see [Cluster]; by default DefaultCommands
	Sites      Sites
	Replicas   []ReplicaAddresses // 5 or 3 for each group in turn, as others dial them
	Edges      []EdgeAddresses
	EdgeNames  []string // see [Cluster]
	ListenHost string   // see [Cluster]
	Limits     Limits   // start from [DefaultLimits] to change some
	DiskBudget Size
	DrillOnly  bool // allow fault injection, for the cluster's whole life
}

// Create makes a new cluster in dir: its authority, the operator's credential
// and every node's folder. fill makes the data folders. Create overwrites nothing,
// and undoes its work if it fails.
func Create(dir string, spec Spec, fill func(Cluster) error) (Cluster, error) {
	authority, err := pki.NewAuthority(spec.DrillOnly)
	if err != nil {
		return Cluster{}, err
	}
	c := Cluster{
		Format:     Format,
		ID:         authority.Cluster(),
		ListenHost: spec.ListenHost,
		EdgeNames:  spec.EdgeNames,
		DiskBudget: cmp.Or(spec.DiskBudget, DefaultDiskBudget),
		Limits:     cmp.Or(spec.Limits, DefaultLimits()),
		Sites:      spec.Sites,
		Replicas:   spec.Replicas,
		Edges:      slices.Clone(spec.Edges),
		Commands:   spec.Commands,
		Dir:        dir,
	}
	if spec.Groups > 1 {
		c.Groups = make([]ID, spec.Groups)
		if len(c.Commands) == 0 {
			c.Commands = []string{DefaultCommands}
		}
		for i := range c.Groups {
			rand.Read(c.Groups[i][:])
		}
	}
	c.ReplicasPerGroup, c.NextEdgeID = c.GroupSize(), len(c.Edges)
	for id := range c.Edges {
		c.Edges[id].Name = pki.EdgeName(id)
	}
	return c.create(authority, []byte(registerStart), func(c Cluster) error {
		if err := errors.Join(c.BeginSigned(time.Unix(0, 0)), c.markUnstarted()); err != nil {
			return err
		}
		return fill(c)
	}, nil)
}

// CreateSuccessor makes, in dir, a cluster with a new id, the authority of the folder issuer, and c's
// addresses and settings. fill makes its data folders. last, if it is not nil, runs when
// only cluster.toml is missing, so no command can use a folder for which it has not.
func (c Cluster) CreateSuccessor(dir string, issuer Cluster, fill, last func(successor Cluster) error) (Cluster, error) {
	authority, err := issuer.Authority()
	if err != nil {
		return Cluster{}, err
	}
	register, err := os.ReadFile(c.authorityFile(registerFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return Cluster{}, err
	}
	parent := c
	c.Resized = c.Resized.withoutOther(0)
	c.Dir, c.Origin, c.Former, c.MovedAt = dir, new(c.AuthorityID()), nil, nil
	rand.Read(c.ID[:])
	return c.create(authority.For(c.ID), register, func(successor Cluster) error {
		if err := errors.Join(parent.copySignerFiles(successor), parent.bequeathNotes(successor)); err != nil {
			return err
		}
		return fill(successor)
	}, last)
}

func (c Cluster) create(authority *pki.Authority, register []byte, fill, last func(Cluster) error) (Cluster, error) {
	if err := c.Validate(); err != nil {
		return Cluster{}, err
	}
	draft, err := c.beginDraft()
	if err != nil {
		return Cluster{}, err
	}
	if err = fill(c); err == nil {
		err = c.populate(authority, register)
	}
	if err == nil && last != nil {
		err = last(c)
	}
	if err != nil {
		return Cluster{}, errors.Join(err, draft.discard())
	}
	return c, draft.complete()
}

func (c Cluster) populate(authority *pki.Authority, register []byte) error {
	var key TicketKey
	rand.Read(key[:])
	keyText, _ := key.MarshalText()
	err := errors.Join(
		WritePrivate(c.authorityFile(authorityKeyFile), authority.PEM()),
		WritePrivate(c.authorityFile(authorityCertFile), authority.CertificatePEM()),
		WritePrivate(c.authorityFile(ticketKeyFile), append(keyText, '\n')),
		WritePrivate(c.authorityFile(registerFile), register),
		c.noteEdges(),
	)
	for i := range c.Replicas {
		err = errors.Join(err, c.replica(i).Save())
	}
	for i := range c.Edges {
		err = errors.Join(err, c.edge(i, key).Save())
	}
	if err != nil {
		return err
	}
	for _, name := range c.Members() {
		if _, err := c.Renew(authority, name); err != nil {
			return err
		}
	}
	return nil
}

func (c Cluster) replica(place int) Replica {
	own := c.Replicas[place]
	group, index := c.Seat(place)
	return Replica{
		Format:     Format,
		Cluster:    c.ID,
		Index:      index,
		Peers:      c.peerAddresses(group.Index),
		Former:     c.former(c.Place(group.Index, 0), c.Place(group.Index+1, 0), func(r ReplicaAddresses) string { return r.Peer }),
		DiskBudget: c.DiskBudget,
		Listen: ReplicaAddresses{
			Peer:    listenAddress(own.Peer, c.ListenHost),
			Link:    listenAddress(own.Link, c.ListenHost),
			Admin:   listenAddress(own.Admin, c.ListenHost),
			Metrics: own.Metrics,
		},
		Limits: c.Limits,
		Dir:    c.ReplicaDir(place),
	}
}

func (c Cluster) edge(place int, key TicketKey) Edge {
	own := c.Edges[place]
	return Edge{
		Format:    Format,
		Cluster:   c.ID,
		Index:     c.EdgeID(place),
		Groups:    c.Groups,
		Replicas:  c.linkAddresses(),
		Resized:   c.Resized,
		Splits:    c.Splits,
		Commands:  c.Commands,
		Former:    c.formerLinks(),
		TicketKey: key,
		Listen: EdgeAddresses{
			Binary:  listenAddress(own.Binary, c.ListenHost),
			HTTPS:   listenAddress(own.HTTPS, c.ListenHost),
			Metrics: own.Metrics,
			MQTT:    listenOptional(own.MQTT, c.ListenHost),
			Kafka:   listenOptional(own.Kafka, c.ListenHost),

			KafkaAdvertised: own.KafkaAdvertised,
		},
		Dir: c.EdgeDir(place),
	}
}

func (c Cluster) peerAddresses(group int) []string {
	return collect(c.replicasOf(group), func(r ReplicaAddresses) string { return r.Peer })
}

func (c Cluster) linkAddresses() []string {
	return collect(c.Replicas, func(r ReplicaAddresses) string { return r.Link })
}

func (c Cluster) formerLinks() []string {
	return c.former(0, len(c.Replicas), func(r ReplicaAddresses) string { return r.Link })
}

// TicketKey reads the secret that the cluster's edges share.
func (c Cluster) TicketKey() (TicketKey, error) {
	var key TicketKey
	file := c.authorityFile(ticketKeyFile)
	text, err := os.ReadFile(file)
	if err != nil {
		return key, err
	}
	if err := key.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		return key, fmt.Errorf("%s: %w", file, err)
	}
	return key, nil
}
