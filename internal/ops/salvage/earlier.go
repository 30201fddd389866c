package salvage

import (
	"errors"

	"corvale.example/harrowgate/internal/ops/config"
)

// A cluster may be salvaged again, when a better disk turns up. Its earlier successors share its authority, so
// the credentials that were issued from their folders work in the new one, and those that were revoked must not.

// earlierSuccessors opens the folders that earlier salvages made from a cluster's, and names those that it cannot.
func earlierSuccessors(old config.Cluster) (earlier []config.Cluster, unread []string, _ error) {
	salvages, err := old.Salvages(0)
	for _, s := range salvages {
		if s.Folder == "" {
			continue
		}
		if c, err := config.LoadCluster(s.Folder); err != nil || c.AuthorityID() != old.AuthorityID() {
			unread = append(unread, s.Folder)
		} else {
			earlier = append(earlier, c)
		}
	}
	return earlier, unread, err
}

// inheritRevocations records in a successor's folder the revocations of another folder that it lacks.
func inheritRevocations(successor, from config.Cluster) error {
	has, hasErr := successor.Revocations()
	theirs, err := from.Revocations()
	if err := errors.Join(hasErr, err); err != nil {
		return err
	}
	known := map[string]config.RevokedName{}
	for _, r := range has {
		known[r.Name] = r
	}
	var asked, applied []config.Revocation
	for _, r := range theirs {
		if r.Applied > known[r.Name].Applied {
			applied = append(applied, config.Revocation{Name: r.Name, IssuedBefore: r.Applied})
		}
		for _, t := range r.Pending {
			if t > known[r.Name].Latest() {
				asked = append(asked, config.Revocation{Name: r.Name, IssuedBefore: t})
			}
		}
	}
	return errors.Join(successor.RecordRevocations(config.RevocationAsked, append(asked, applied...)), successor.RecordRevocations(config.RevocationApplied, applied))
}

// inheritGrants records in a successor's register the certificates of another that are newer than its own of their names.
func inheritGrants(successor, from config.Cluster) error {
	has, _, hasErr := successor.Grants(config.Page{})
	theirs, _, err := from.Grants(config.Page{})
	if err := errors.Join(hasErr, err); err != nil {
		return err
	}
	latest := map[string]uint64{}
	for _, g := range has {
		latest[g.Name] = max(latest[g.Name], g.Issued)
	}
	var newer []config.Grant
	for _, g := range theirs {
		if g.Issued > latest[g.Name] {
			newer = append(newer, g)
		}
	}
	return successor.Record(newer)
}
