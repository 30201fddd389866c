package folders

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// KeepVisitor has an authority that the replaced clusters trust sign the cluster's visitor, unless it has one or replaces none.
func KeepVisitor(c config.Cluster, trusted *pki.Authority) error {
	file := filepath.Join(c.AuthorityFile(config.VisitorsDir), fmt.Sprintf("%x.pem", c.ID[:]))
	if _, err := os.Stat(file); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	replaced, err := Replaces(c)
	if err != nil || len(replaced) == 0 {
		return err
	}
	visitor, err := trusted.For(c.ID).Issue(pki.Identity{Name: pki.VisitorName, Role: pki.RoleEdge, Replaces: replaced})
	if err != nil {
		return err
	}
	return errors.Join(config.MakeFolder(filepath.Dir(file)), config.WritePrivate(file, visitor.PEM()))
}

// Visitors returns those beside the cluster's authority. With an error it returns those that are sound.
func Visitors(c config.Cluster) ([]*pki.Credential, error) {
	return config.LoadVisitors(c.AuthorityFile(config.VisitorsDir))
}

// BequeathVisitors copies the cluster's visitors to a successor, which must stop the earlier clusters too.
func BequeathVisitors(c config.Cluster, successor config.Cluster) error {
	return copyVisitors(c, successor.AuthorityFile(config.VisitorsDir))
}

func copyVisitors(c config.Cluster, to string) error {
	visitors, _ := Visitors(c) // one that is damaged must not stop a salvage
	for _, v := range visitors {
		if err := errors.Join(config.MakeFolder(to), config.WritePrivate(filepath.Join(to, filepath.Base(v.File)), v.PEM())); err != nil {
			return err
		}
	}
	return nil
}
