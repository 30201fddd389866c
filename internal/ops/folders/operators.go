package folders

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// AddOperator makes a new folder with the cluster's addresses, and an admin credential of some name.
func AddOperator(c config.Cluster, name, dir string, issued uint64, precedents wire.Precedents) (*pki.Credential, error) {
	authority, err := c.Authority()
	if err != nil {
		return nil, err
	}
	credential, err := authority.Issue(pki.Identity{Name: name, Role: pki.RoleAdmin, Issued: issued, Precedents: precedents})
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, config.FolderMode); errors.Is(err, os.ErrExist) {
		return nil, fmt.Errorf("%s already exists; an operator needs a new folder", dir)
	} else if err != nil {
		return nil, err
	}
	theirs := c
	theirs.Dir = dir
	err = errors.Join(registry.Of(c).Record([]registry.Grant{registry.GrantOf(credential)}), config.WritePrivate(filepath.Join(dir, config.AdminFile), credential.PEM()), theirs.Save())
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return credential, nil
}
