package rotating

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/healing"
)

// nodeTimeout is how long a node has to take its certificate.
const nodeTimeout = 10 * time.Second

// maxDeciders bounds the nodes that spread waits for in turn. If so many are silent, the first group is down.
const maxDeciders = 3

type node struct {
	name, address string
	role          pki.Role
	place         int // of a replica
}

func (r *Rotator) clientOf(n node, operator *pki.Credential) admin.Node {
	if n.role == pki.RoleReplica {
		return admin.NewReplicaNode(operator, r.Cluster, n.place)
	}
	return admin.NewNode(operator, n.role, n.address)
}

func (r *Rotator) nodes() (nodes []node) {
	for i, replica := range r.Cluster.Replicas {
		name := r.Cluster.ReplicaName(i)
		for _, s := range r.Spares {
			if s.Seated != nil && s.Seated.Replica == name && s.Seated.Since == r.Cluster.MovedAt[name] {
				name = s.Name + " (in its seat/)" // the replica's own folder here is the old machine's
			}
		}
		nodes = append(nodes, node{name, replica.Admin, pki.RoleReplica, i})
	}
	for i, address := range r.Cluster.HTTPSAddresses() {
		nodes = append(nodes, node{r.Cluster.EdgeName(i), address, pki.RoleEdge, 0})
	}
	for _, s := range r.Spares {
		if s.Available() {
			nodes = append(nodes, node{s.Name, s.Admin, pki.RoleSpare, 0})
		}
	}
	return nodes
}

// spread gives every node the certificate and the trust of a's stage. So it does to the credentials in the
// cluster's folder, from which nodes are started later. Each keeps its key.
func (r *Rotator) spread(ctx context.Context, a *pki.Authority) error {
	operator, err := a.Issue(pki.Identity{Name: pki.AdminName, Role: pki.RoleAdmin})
	if err != nil {
		return err
	}
	// The files come first, so that a node which is stopped now cannot start from an old one later.
	if err := r.renewFiles(a); err != nil {
		return err
	}
	nodes := r.nodes()
	errs := make([]error, len(nodes))
	var giving sync.WaitGroup
	// A node takes only one new authority. So the first that answers decides between two folders that begin a rotation at once.
	decided := a.Rotation().Stage != pki.Introducing
	for i, n := range nodes {
		if decided {
			giving.Go(func() { errs[i] = r.give(ctx, a, n, operator) })
			continue
		}
		errs[i] = r.give(ctx, a, n, operator)
		if decided = hasAnswered(errs[i]); decided && errs[i] != nil {
			return fmt.Errorf("%s has not taken its certificate: %w", n.name, errs[i])
		}
		decided = decided || i == maxDeciders-1
	}
	giving.Wait()
	// A cluster that is wholly stopped needs no --offline if it has no clients yet, or is all on this machine.
	isRemote := func(n node) bool { return !config.IsLoopback(config.Host(n.address)) }
	unstarted := !slices.ContainsFunc(errs, hasAnswered) && (r.unused || !slices.ContainsFunc(nodes, isRemote))
	for i, n := range nodes {
		switch {
		case errs[i] == nil:
		case hasAnswered(errs[i]):
			return fmt.Errorf("%s has not taken its certificate: %w", n.name, errs[i])
		case r.Offline || unstarted:
			errs[i] = nil
			if !slices.Contains(r.Missed, n.name) {
				r.Missed = append(r.Missed, n.name)
			}
		default:
			errs[i] = fmt.Errorf("%s has not taken its certificate: %w", n.name, errs[i])
		}
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("%w\nNo client is shut out. Run this again once every node answers, or give --offline and copy their %s to them afterwards", err, config.CredentialFile)
	}
	return nil
}

var errSilent = errors.New("it does not answer")

func hasAnswered(err error) bool { return !errors.Is(err, errSilent) }

// checkHolder refuses a spare's certificate that answers at a node's address, unless the directory has that spare there.
func (r *Rotator) checkHolder(to node, cert *x509.Certificate) error {
	id, err := pki.IdentityOf(cert)
	if err != nil || id.Spare == nil {
		return err
	}
	isSeated := func(s healing.Spare) bool {
		name := r.Cluster.ReplicaName(to.place)
		return s.Name == id.Name && s.Seated != nil && s.Seated.Replica == name && s.Seated.Since >= r.Cluster.MovedAt[name]
	}
	if id.Name == to.name || to.role == pki.RoleReplica && (len(r.Spares) == 0 || slices.ContainsFunc(r.Spares, isSeated)) {
		return nil
	}
	return fmt.Errorf("%s answers at its address, and must be stopped", id.Name)
}

func (r *Rotator) give(ctx context.Context, a *pki.Authority, to node, operator *pki.Credential) error {
	return give(ctx, a, r.clientOf(to, operator), func(cert *x509.Certificate) error { return r.checkHolder(to, cert) })
}

// give renews the certificate that a node shows, if check is nil or accepts that.
func give(ctx context.Context, a *pki.Authority, n admin.Node, check func(*x509.Certificate) error) error {
	defer n.Close()
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	cert, err := n.Certificate(ctx)
	if err == nil && check != nil {
		err = check(cert)
	}
	if _, unknown := errors.AsType[*tls.CertificateVerificationError](err); unknown {
		return fmt.Errorf("%w; if the authority has been replaced, use a newer copy of authority/", err)
	} else if err != nil {
		return fmt.Errorf("%w: %w", errSilent, err)
	}
	return renew(a, cert, func(renewed config.Renewal) error {
		_, err := admin.Post[struct{}](ctx, n, nodeTimeout, admin.PathCertificate, renewed)
		if errors.Is(err, admin.ErrNotFound) {
			return errors.New("it runs " + wire.TooOld + "; upgrade it first")
		}
		return err
	})
}

var errNotOurs = errors.New("its certificate has ended, or is not of this authority")

// renew delivers the renewal of a certificate.
func renew(a *pki.Authority, cert *x509.Certificate, deliver func(config.Renewal) error) error {
	id, _, err := a.Verify(cert, time.Now())
	if err != nil {
		return fmt.Errorf("%w: %w", errNotOurs, err)
	}
	hosts := cert.DNSNames
	for _, ip := range cert.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	renewed, err := a.Renew(cert.PublicKey, pki.DefaultLifetime, id, hosts...)
	if err != nil {
		return err
	}
	return deliver(config.Renewal{Certificates: string(renewed.PEM())})
}

func (r *Rotator) renewFiles(a *pki.Authority) error {
	folders, err := os.ReadDir(r.Cluster.Dir)
	if err != nil {
		return err
	}
	files := []string{filepath.Join(r.Cluster.Dir, config.AdminFile)}
	for _, folder := range folders {
		files = append(files, filepath.Join(r.Cluster.Dir, folder.Name(), config.CredentialFile))
	}
	for _, file := range files {
		if err := renewFile(a, file); err != nil {
			return err
		}
	}
	return nil
}

// renewFile passes over a file that is missing, or is not of the authority.
func renewFile(a *pki.Authority, file string) error {
	own, err := pki.Load(file)
	if err == nil {
		// The file may have missed the start of a rotation that another copy of the folder made.
		err = renew(a, own.Certificate(), func(renewed config.Renewal) error { return renewed.GiveTo(own, a.Newest()) })
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) && !errors.Is(err, errNotOurs) {
		return fmt.Errorf("%s: %w", file, err)
	}
	return nil
}
