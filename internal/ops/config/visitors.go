package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A replaced cluster stops at a handshake with a certificate that names it as replaced, but it knows no later authority.
// So before a successor gives up the authority that it began with, that signs a visitor: a credential for those handshakes alone.

// visitorsDir, beside the authority's key and in edges' folders, has at most one visitor for the cluster and one for each ancestor.
const visitorsDir = "visitors"

// KeepVisitor has an authority that the replaced clusters trust sign the cluster's visitor, unless it has one or replaces none.
func (c Cluster) KeepVisitor(trusted *pki.Authority) error {
	file := filepath.Join(c.authorityFile(visitorsDir), fmt.Sprintf("%x.pem", c.ID[:]))
	if _, err := os.Stat(file); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	replaced, err := c.Replaces()
	if err != nil || len(replaced) == 0 {
		return err
	}
	visitor, err := trusted.For(c.ID).Issue(pki.Identity{Name: pki.VisitorName, Role: pki.RoleEdge, Replaces: replaced})
	if err != nil {
		return err
	}
	return errors.Join(vfs.MakeDir(filepath.Dir(file)), WritePrivate(file, visitor.PEM()))
}

// Visitors returns those beside the cluster's authority. With an error it returns those that are sound.
func (c Cluster) Visitors() ([]*pki.Credential, error) {
	return loadVisitors(c.authorityFile(visitorsDir))
}

// Visitors returns those in the edge's folder. With an error it returns those that are sound.
func (e Edge) Visitors() ([]*pki.Credential, error) {
	return loadVisitors(filepath.Join(e.Dir, visitorsDir))
}

// BequeathVisitors copies the cluster's visitors to a successor, which must stop the earlier clusters too.
func (c Cluster) BequeathVisitors(successor Cluster) error {
	return c.copyVisitors(successor.authorityFile(visitorsDir))
}

func (c Cluster) copyVisitors(to string) error {
	visitors, _ := c.Visitors() // one that is damaged must not stop a salvage
	for _, v := range visitors {
		if err := errors.Join(vfs.MakeDir(to), WritePrivate(filepath.Join(to, filepath.Base(v.File)), v.PEM())); err != nil {
			return err
		}
	}
	return nil
}

func loadVisitors(dir string) (visitors []*pki.Credential, err error) {
	files, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".pem" {
			continue
		}
		if visitor, unread := pki.Load(filepath.Join(dir, file.Name())); unread != nil {
			err = errors.Join(err, unread)
		} else {
			visitors = append(visitors, visitor)
		}
	}
	return visitors, err
}
