// Package folders makes and changes the folders of a cluster's nodes, in the operator's folder. Package config reads their files.
package folders

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// ticketKeyFile, beside the authority's key, has the secret that the edges share.
const ticketKeyFile = "ticket.key"

// Create makes a new cluster in dir: its authority, the operator's credential
// and every node's folder. fill makes the data folders. Create overwrites nothing,
// and undoes its work if it fails.
func Create(dir string, spec config.Spec, fill func(config.Cluster) error) (config.Cluster, error) {
	authority, err := pki.NewAuthority(spec.DrillOnly)
	if err != nil {
		return config.Cluster{}, err
	}
	c := config.Cluster{
		Format:     config.Format,
		ID:         authority.Cluster(),
		ListenHost: spec.ListenHost,
		EdgeNames:  spec.EdgeNames,
		DiskBudget: cmp.Or(spec.DiskBudget, config.DefaultDiskBudget),
		Limits:     cmp.Or(spec.Limits, config.DefaultLimits()),
		Sites:      spec.Sites,
		Replicas:   spec.Replicas,
		Edges:      slices.Clone(spec.Edges),
		Commands:   spec.Commands,
		Dir:        dir,
	}
	if spec.Groups > 1 {
		c.Groups = make([]config.ID, spec.Groups)
		if len(c.Commands) == 0 {
			c.Commands = []string{config.DefaultCommands}
		}
		for i := range c.Groups {
			rand.Read(c.Groups[i][:])
		}
	}
	c.ReplicasPerGroup, c.NextEdgeID = c.GroupSize(), len(c.Edges)
	for id := range c.Edges {
		c.Edges[id].Name = pki.EdgeName(id)
	}
	return create(c, authority, []byte(registry.RegisterStart), func(c config.Cluster) error {
		if err := errors.Join(registry.Of(c).BeginSigned(time.Unix(0, 0)), markUnstarted(c)); err != nil {
			return err
		}
		return fill(c)
	}, nil)
}

// CreateSuccessor makes, in dir, a cluster with a new id, the authority of the folder issuer, and c's
// addresses and settings. fill makes its data folders. last, if it is not nil, runs when
// only cluster.toml is missing, so no command can use a folder for which it has not.
func CreateSuccessor(c config.Cluster, dir string, issuer config.Cluster, fill, last func(successor config.Cluster) error) (config.Cluster, error) {
	authority, err := issuer.Authority()
	if err != nil {
		return config.Cluster{}, err
	}
	register, err := os.ReadFile(c.AuthorityFile(registry.RegisterFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return config.Cluster{}, err
	}
	parent := c
	c.Resized = c.Resized.WithoutOther(0)
	c.Dir, c.Origin, c.Former, c.MovedAt, c.Spares = dir, new(c.AuthorityID()), nil, nil, nil
	rand.Read(c.ID[:])
	return create(c, authority.For(c.ID), register, func(successor config.Cluster) error {
		if err := errors.Join(registry.Of(parent).CopySignerFiles(registry.Of(successor)), registry.Of(parent).BequeathNotes(registry.Of(successor))); err != nil {
			return err
		}
		return fill(successor)
	}, last)
}

func create(c config.Cluster, authority *pki.Authority, register []byte, fill, last func(config.Cluster) error) (config.Cluster, error) {
	if err := c.Validate(); err != nil {
		return config.Cluster{}, err
	}
	draft, err := beginDraft(c)
	if err != nil {
		return config.Cluster{}, err
	}
	var key config.TicketKey
	rand.Read(key[:])
	keyText, _ := key.MarshalText()
	if err = config.WritePrivate(c.AuthorityFile(ticketKeyFile), append(keyText, '\n')); err == nil { // a successor's seam needs it
		err = fill(c)
	}
	if err == nil {
		err = populate(c, authority, register, key)
	}
	if err == nil && last != nil {
		err = last(c)
	}
	if err != nil {
		return config.Cluster{}, errors.Join(err, draft.discard())
	}
	return c, draft.complete()
}

func populate(c config.Cluster, authority *pki.Authority, register []byte, key config.TicketKey) error {
	err := errors.Join(
		config.WritePrivate(c.AuthorityFile(config.AuthorityKeyFile), authority.PEM()),
		config.WritePrivate(c.AuthorityFile(config.AuthorityCertFile), authority.CertificatePEM()),
		config.WritePrivate(c.AuthorityFile(registry.RegisterFile), register),
		noteEdges(c),
	)
	for i := range c.Replicas {
		err = errors.Join(err, c.ReplicaFile(i).Save(), noteMade(c, c.ReplicaDir(i)))
	}
	for i := range c.Edges {
		err = errors.Join(err, c.EdgeFile(i, key).Save(), noteMade(c, c.EdgeDir(i)))
	}
	if err != nil {
		return err
	}
	revoked := RevokedMembers{}
	for group := range c.GroupCount() {
		revoked.Join(revokedIn(c, c.Place(group, 0)))
	}
	for _, name := range Members(c) {
		if _, err := RenewAfter(c, authority, name, revoked[name]); err != nil {
			return err
		}
	}
	return nil
}

// noteMade dates a node's new folder. The node then believes no older file that it finds on its host, unless that names its cluster.
func noteMade(c config.Cluster, dir string) error {
	return config.Made{Cluster: c.ID, At: uint64(time.Now().UnixNano())}.Save(dir)
}

// TicketKey reads the secret that the cluster's edges share.
func TicketKey(c config.Cluster) (config.TicketKey, error) {
	var key config.TicketKey
	file := c.AuthorityFile(ticketKeyFile)
	text, err := os.ReadFile(file)
	if err != nil {
		return key, err
	}
	if err := key.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		return key, fmt.Errorf("%s: %w", file, err)
	}
	return key, nil
}
