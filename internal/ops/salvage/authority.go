package salvage

import (
	"fmt"
	"path/filepath"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A successor with an older authority than its cluster last had would shut out renewed gateways, or admit those of a retired authority.

// CheckAuthority refuses a copy of a cluster's folder that is from before the backed-up cluster's last change of authority.
func CheckAuthority(folder config.Cluster, trusted []pki.Anchor) error {
	authority, err := folder.Authority()
	if err == nil && authority.Predates(trusted) {
		return fmt.Errorf(`the backed-up cluster has a newer authority than %s; copy the newest authority/ there, or if that is lost, give "restore" or "promote" --older-authority`, folder.Dir)
	}
	return err
}

// CheckAuthority does the same by the credential beside the survivor's data, if there is one.
func (s Survivor) CheckAuthority(folder config.Cluster) error {
	authority, err := folder.Authority()
	node, _ := pki.Load(filepath.Join(s.Data, "..", config.CredentialFile))
	if err == nil && node != nil && node.Cluster == folder.ID && authority.Predates(node.Anchors()) {
		return fmt.Errorf("%s is of a newer authority than %s has; copy the newest authority/ there, or if that is lost, give --older-authority", node.File, folder.Dir)
	}
	return err
}

// HasOlderAuthority reports whether one folder lacks a change of authority that another has, or has no authority.
func HasOlderAuthority(a, b config.Cluster) bool {
	var anchors []pki.Anchor
	if authority, err := b.Authority(); err == nil {
		for _, cert := range authority.Certificates() {
			anchors = append(anchors, pki.Anchor{Pin: pki.PinOf(cert), Since: cert.NotBefore})
		}
	}
	return CheckAuthority(a, anchors) != nil
}

// newestAuthority returns the folder whose authority the successor gets: the old one, unless an earlier successor has changed that.
func (s source) newestAuthority() config.Cluster {
	newest := s.old
	for _, c := range s.kin.real {
		if !s.kin.undeclared[c.ID] && HasOlderAuthority(newest, c) && !HasOlderAuthority(c, newest) {
			newest = c
		}
	}
	return newest
}
