// Package issuing decides what a new credential may do, writes it, and records it in the authority's register.
package issuing

import (
	"context"
	"crypto"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// An Issuer serves one call of One or All. The caller holds the lock of the cluster's folder.
type Issuer struct {
	Cluster config.Cluster
	Rights  Rights
	Out     string // a file for One, and a new folder for All
	// Requests, if set, is a certificate signing request's file for One, and a folder with a NAME.csr for each name for All.
	Requests string
	Readmit  bool // All also issues names that have been revoked
	Contact  Contact
	Warn     func(error) // is told of what failed after the credentials were written
	// Progress is told how many names of a list are issued, after each part of it but the last.
	Progress func(done, of int)

	authority *pki.Authority
	keys      map[string]crypto.PublicKey // by name, from the requests
	dates     Dates
	logged    config.Cluster // see withLoggedSplits

	affectsFollowing bool                      // some grant has prefixes to follow, or its name may have a hold
	before           map[string]registry.Grant // the last grant of each name that is to follow something
}

func (is *Issuer) begin(ctx context.Context, names []string, inFolder bool) (err error) {
	if is.authority, err = is.Cluster.Authority(); err != nil {
		return err
	}
	is.index()
	if is.dates, err = NewDates(ctx, is.Cluster, names, is.Contact, is.Warn); err != nil {
		return err
	}
	is.logged = is.withLoggedSplits(ctx)
	is.before = map[string]registry.Grant{}
	return is.loadRequests(names, inFolder)
}

func (is *Issuer) index() {
	if err := registry.Of(is.Cluster).IndexRegister(); err != nil {
		is.Warn(fmt.Errorf("the register's index is not up to date, so commands may be slow: %w", err))
	}
}

// One issues one name.
func (is *Issuer) One(ctx context.Context, name string) (*pki.Credential, error) {
	list := namelist.List{Names: []string{name}}
	if err := is.begin(ctx, list.Names, false); err != nil {
		return nil, err
	}
	replaced, err := checkReplaceable(is.Out, name)
	if err != nil {
		return nil, err
	}
	grants, _, err := is.grants(list, replaced)
	if err != nil {
		return nil, err
	}
	c, err := is.issue(&grants[0])
	if err != nil {
		return nil, err
	}
	if err := is.writeOne(ctx, c, grants); err != nil {
		return nil, err
	}
	if err := registry.Of(is.Cluster).Record(grants); err != nil {
		return nil, fmt.Errorf("%s was written but not recorded, so run this again: %w", is.Out, err)
	}
	is.index()
	is.tell(ctx)
	return c, nil
}

// loadRequests reads all the signing requests, if there are any, before anything is written.
func (is *Issuer) loadRequests(names []string, inFolder bool) (err error) {
	is.keys = map[string]crypto.PublicKey{}
	for i := 0; i < len(names) && is.Requests != "" && err == nil; i++ {
		file := is.Requests
		if inFolder {
			file = filepath.Join(file, strings.TrimSuffix(namelist.FileName(names[i]), ".pem")+".csr")
		}
		is.keys[names[i]], err = pki.LoadRequest(file)
	}
	return err
}

// issue makes the credential of a grant, and fills in the grant's time and the lifetime that it really has.
func (is *Issuer) issue(g *registry.Grant) (c *pki.Credential, err error) {
	id := g.Identity()
	id.Issued, id.Precedents = is.dates.Now(g.Name), is.dates.Precedents(g.Name)
	if key := is.keys[g.Name]; key != nil {
		c, err = is.authority.Certify(key, g.Lifetime.Duration, id)
	} else {
		c, err = is.authority.IssueFor(g.Lifetime.Duration, id)
	}
	if err == nil {
		made := registry.GrantOf(c)
		g.Issued, g.Precedents, g.Authority = made.Issued, made.Precedents, made.Authority
		if cut := made.Lifetime; cut.Duration < g.Lifetime.Duration-time.Second {
			g.Wanted, g.Lifetime = g.Lifetime, cut // by the authority's own end
		}
	}
	return c, err
}
