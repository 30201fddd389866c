// Package pki issues and checks the certificates that every Harrowgate link
// is authenticated with. A cluster has one [Authority]; each replica, edge,
// gateway, consumer and operator holds a [Credential] that states its
// [Identity].
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Limits on an identity. They keep a certificate, and so a TLS resumption
// ticket, small.
const (
	MaxNameLen  = 128
	MaxTopics   = 32
	MaxTopicLen = 255
)

// A Role says what the holder of a credential may do.
type Role string

// The roles.
const (
	RoleReplica  Role = "replica"
	RoleEdge     Role = "edge"
	RoleGateway  Role = "gateway"
	RoleConsumer Role = "consumer"
	RoleAdmin    Role = "admin"
	RoleSpare    Role = "spare" // see spare.go
)

var roles = []Role{RoleReplica, RoleEdge, RoleGateway, RoleConsumer, RoleAdmin, RoleSpare}

// ServerName is the DNS name that every server of this role holds in its
// certificate. Clients ask for it instead of a host name, so that one TLS
// session resumes at any edge.
func (r Role) ServerName() string { return string(r) + ".harrowgate" }

func (r Role) serves() bool { return r == RoleReplica || r == RoleEdge || r == RoleSpare }

func (r Role) inFleet() bool { return r == RoleGateway || r == RoleConsumer }

// An Identity is what a certificate says of its holder. Only Name identifies
// a credential: a rotated certificate with the same name keeps its session.
type Identity struct {
	Cluster  [16]byte
	Name     string
	Role     Role
	Topics   []string   // allowed topic prefixes; none means every topic
	Follow   []string   // the prefixes that a gateway may read; none means none
	Priority bool       // admitted ahead of others when the session table is full
	Issued   uint64     // Unix nanoseconds; revocation is by name and this time
	Group    wire.Group // of a replica, in a cluster of several
	Lineup   int        // of a replica: which set of its group's replicas it is one of
	Among    int        // of a replica: how many that set has, or 0 if its certificate does not say
	Replaces [][16]byte // the clusters that an edge's own has replaced: see statement.go
	// Spare is set for a spare, and for a replica whose seat a spare claims.
	Spare *Spare
	// Precedents is set if the issuer could not check Issued against the cluster's date, or the name had been revoked.
	Precedents wire.Precedents
	// Transient marks one that a command has made for itself from the folder, and makes again after a rotation.
	Transient bool
	Edition
}

// IsRevoked reports whether its name's revocation of the certificates before a time covers this one.
func (id Identity) IsRevoked(before uint64) bool {
	return wire.IsRevoked(id.Issued, id.Precedents, before)
}

// IsRevokedIn is IsRevoked for all that can revoke the certificate. timeOf returns the time of a name's revocation, or 0.
// A spare chooses the date of its own claim, and its name is never used again. So any revocation of that name counts.
func (id Identity) IsRevokedIn(timeOf func(name string) uint64) bool {
	if id.Spare != nil && timeOf(id.Spare.Name) > 0 {
		return true
	}
	before := timeOf(id.Name)
	return id.IsRevoked(before) || wire.IsRevokedAsOld(id.Name, id.Issued, id.Precedents, before, timeOf)
}

// ReplicaName is the credential and folder name of replica index.
func ReplicaName(index int) string { return "replica-" + strconv.Itoa(index) }

// ReplicaNameIn is ReplicaName for a replica of any group.
func ReplicaNameIn(g wire.Group, index int) string {
	if g.Several() {
		return fmt.Sprintf("replica-%d-%d", g.Index, index)
	}
	return ReplicaName(index)
}

// EdgeName is the credential and folder name of edge index.
func EdgeName(index int) string { return "edge-" + strconv.Itoa(index) }

// AdminName is the name of the operator credential that a new cluster has.
const AdminName = "admin"

var reservedName = regexp.MustCompile(`^(admin|(replica|edge)-[0-9]+)$`)

// groupReplicaName is reserved too. Only issuing checks that, since a certificate of
// such a name may be older than groups.
var groupReplicaName = regexp.MustCompile(`^replica-[0-9]+-[0-9]+$`)

// IsReserved reports whether a name is that of a node, or of the first operator.
func IsReserved(name string) bool {
	return reservedName.MatchString(name) || groupReplicaName.MatchString(name)
}

// ReplicaIndex returns the index within its group of the replica that id names, if it is one.
func (id Identity) ReplicaIndex() (int, bool) {
	index, err := strconv.Atoi(id.Name[strings.LastIndex(id.Name, "-")+1:])
	return index, err == nil && id.Role == RoleReplica && id.Name == ReplicaNameIn(id.Group, index)
}

// CheckName reports why name cannot name a credential, if it cannot.
func CheckName(name string) error {
	switch {
	case name == "":
		return errors.New("a credential's name is empty")
	case len(name) > MaxNameLen:
		return fmt.Errorf("name %.40q... has %d bytes; the most is %d", name, len(name), MaxNameLen)
	case !utf8.ValidString(name) || strings.ContainsRune(name, utf8.RuneError):
		return fmt.Errorf("name %q is not UTF-8; save the file that holds it as UTF-8", name)
	case strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }):
		return fmt.Errorf("name %+q has an invisible or control character", name)
	case strings.TrimSpace(name) != name:
		return fmt.Errorf("name %q begins or ends with a space", name)
	}
	return nil
}

// Validate reports why a certificate cannot carry id, if it cannot.
func (id Identity) Validate() error {
	if err := CheckName(id.Name); err != nil {
		return err
	}
	if !slices.Contains(roles, id.Role) {
		return fmt.Errorf("unknown role %q", id.Role)
	}
	// Revocation goes by name, so revoking such a credential would shut out the node.
	if reservedName.MatchString(id.Name) && !strings.HasPrefix(id.Name, string(id.Role)) {
		return fmt.Errorf("name %q is reserved for the cluster's own use", id.Name)
	}
	if id.Role == RoleSpare && (id.Spare == nil || id.Spare.Peer == "" || id.Spare.Link == "") {
		return errors.New(`a spare's certificate needs its addresses; make one with "harrowgate heal add"`)
	}
	if len(id.Follow) > 0 && id.Role != RoleGateway {
		return fmt.Errorf("only a gateway has prefixes to follow; a %s reads its topics", id.Role)
	}
	if len(id.Replaces) > 0 && id.Role != RoleEdge || len(id.Replaces) > MaxReplaced || slices.Contains(id.Replaces, id.Cluster) {
		return fmt.Errorf("only an edge's certificate names replaced clusters, at most %d, and never its own", MaxReplaced)
	}
	prefixes := slices.Concat(id.Topics, id.Follow)
	if len(prefixes) > MaxTopics {
		return fmt.Errorf("%d topic prefixes; the most is %d", len(prefixes), MaxTopics)
	}
	for _, prefix := range prefixes {
		if prefix == "" || len(prefix) > MaxTopicLen {
			return fmt.Errorf("topic prefix %.40q must have 1 to %d bytes", prefix, MaxTopicLen)
		}
	}
	return nil
}

// The name is the certificate's common name. The rest is its one URI:
//
//	harrowgate://CLUSTER/v1/ROLE?issued=NANOSECONDS[&priority=1][&topic=PREFIX]...[&follow=PREFIX]...[&group=INDEX-COUNT-ID][&replaces=CLUSTER]...[&peer=ADDRESS&link=ADDRESS]
//		[&renewed=NANOSECONDS][&trust=PIN&trust=PIN][&renew=FROM-BY][&origin=CLUSTER][#[after=NANOSECONDS[.NANOSECONDS]...][&revoked=EDGE-NANOSECONDS]...[&transient=1][&among=COUNT]]
//
// The fragment has what clients of version 0.5.0 must pass over. They would take a new part of the query for a change of rights.
//
// A utility's authority may allow only an earlier cluster's id as the host. The fragment then has
// cluster=CLUSTER, and the replaced clusters too, since those clients would refuse a host that replaces itself.
const (
	uriScheme  = "harrowgate"
	uriVersion = "v1"
)

func (id Identity) uri(host [16]byte) *url.URL {
	query := url.Values{"issued": {strconv.FormatUint(id.Issued, 10)}, "topic": id.Topics, "follow": id.Follow}
	if id.Priority {
		query.Set("priority", "1")
	}
	if g := id.Group; g != (wire.Group{}) {
		query.Set("group", fmt.Sprintf("%d-%d-%x", g.Index, g.Count, g.ID))
	}
	if id.Lineup > 0 {
		query.Set("lineup", strconv.Itoa(id.Lineup))
	}
	if id.Spare != nil {
		query.Set("peer", id.Spare.Peer)
		query.Set("link", id.Spare.Link)
	}
	fragment, succession := url.Values{}, query
	if host != id.Cluster {
		succession = fragment
		fragment.Set("cluster", hex.EncodeToString(id.Cluster[:]))
	}
	for _, replaced := range id.Replaces {
		succession.Add("replaces", hex.EncodeToString(replaced[:]))
	}
	id.addTo(query)
	for _, r := range id.RevokedEdges {
		fragment.Add("revoked", fmt.Sprintf("%d-%d", r.ID, r.Before))
	}
	if id.Precedents != "" {
		fragment.Set("after", id.Precedents.String())
	}
	if id.Transient {
		fragment.Set("transient", "1")
	}
	if id.Among > 0 {
		fragment.Set("among", strconv.Itoa(id.Among))
	}
	return &url.URL{
		Scheme:   uriScheme,
		Host:     hex.EncodeToString(host[:]),
		Path:     "/" + uriVersion + "/" + string(id.Role),
		RawQuery: query.Encode(),
		Fragment: fragment.Encode(),
	}
}

// parseURI returns the cluster, the role and the query of cert's URI.
func parseURI(cert *x509.Certificate) (cluster [16]byte, role Role, query url.Values, err error) {
	if len(cert.URIs) != 1 || cert.URIs[0].Scheme != uriScheme {
		return cluster, "", nil, errors.New("not a Harrowgate certificate")
	}
	uri := cert.URIs[0]
	version, roleName, _ := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
	if version != uriVersion {
		return cluster, "", nil, fmt.Errorf("certificate format %q is unknown; this build reads %s", version, uriVersion)
	}
	cluster, isID := parseClusterID(uri.Host)
	if !isID {
		return cluster, "", nil, fmt.Errorf("certificate has a malformed cluster id %q", uri.Host)
	}
	query, err = url.ParseQuery(uri.RawQuery)
	if err != nil {
		return cluster, "", nil, fmt.Errorf("certificate has a malformed identity: %w", err)
	}
	return cluster, Role(roleName), query, nil
}

func parseClusterID(text string) (id [16]byte, isID bool) {
	raw, err := hex.DecodeString(text)
	copy(id[:], raw)
	return id, err == nil && len(raw) == len(id)
}

// IdentityOf reads the identity in cert. It does not verify the certificate.
func IdentityOf(cert *x509.Certificate) (Identity, error) {
	cluster, role, query, err := parseURI(cert)
	if err != nil {
		return Identity{}, err
	}
	issued, err := strconv.ParseUint(query.Get("issued"), 10, 64)
	if err != nil {
		return Identity{}, fmt.Errorf("certificate has a malformed time of issue: %w", err)
	}
	id := Identity{
		Cluster:  cluster,
		Name:     cert.Subject.CommonName,
		Role:     role,
		Topics:   query["topic"],
		Follow:   query["follow"],
		Priority: query.Get("priority") == "1",
		Issued:   issued,
	}
	if role == RoleSpare {
		id.Spare = &Spare{Name: id.Name, Peer: query.Get("peer"), Link: query.Get("link")}
	}
	if query.Has("group") {
		var raw []byte
		if _, err := fmt.Sscanf(query.Get("group"), "%d-%d-%x", &id.Group.Index, &id.Group.Count, &raw); err != nil || len(raw) != len(id.Group.ID) {
			return Identity{}, fmt.Errorf("certificate has a malformed group %q", query.Get("group"))
		}
		id.Group.ID = [16]byte(raw)
	}
	if query.Has("lineup") {
		lineup, err := strconv.ParseUint(query.Get("lineup"), 10, 16)
		if id.Lineup = int(lineup); err != nil {
			return Identity{}, fmt.Errorf("certificate has a malformed lineup: %w", err)
		}
	}
	fragment, _ := url.ParseQuery(cert.URIs[0].Fragment) // a part that is not understood is for a later version
	if own, isID := parseClusterID(fragment.Get("cluster")); isID {
		id.Cluster = own
	}
	for _, text := range slices.Concat(query["replaces"], fragment["replaces"]) {
		replaced, isID := parseClusterID(text)
		if !isID {
			return Identity{}, fmt.Errorf("certificate names a malformed cluster %q as replaced", text)
		}
		id.Replaces = append(id.Replaces, replaced)
	}
	if id.Edition, err = editionIn(query); err != nil {
		return Identity{}, fmt.Errorf("certificate has a malformed renewal: %w", err)
	}
	id.Transient = fragment.Has("transient")
	id.Among, _ = strconv.Atoi(fragment.Get("among")) // or else it does not say
	if fragment.Has("after") {
		if err := id.Precedents.UnmarshalText([]byte(fragment.Get("after"))); err != nil {
			return Identity{}, fmt.Errorf("certificate names a malformed revocation: %w", err)
		}
	}
	for _, text := range fragment["revoked"] {
		var r RevokedEdge
		if _, err := fmt.Sscanf(text, "%d-%d", &r.ID, &r.Before); err != nil {
			return Identity{}, fmt.Errorf("certificate names a malformed edge %q as revoked", text)
		}
		id.RevokedEdges = append(id.RevokedEdges, r)
	}
	return id, id.Validate()
}

// PeerIdentity returns the identity of the other end of a connection that was
// set up with [Credential.ServerTLS] or [Credential.ClientTLS].
func PeerIdentity(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("the peer sent no certificate")
	}
	return identityOfChain(state.PeerCertificates)
}
