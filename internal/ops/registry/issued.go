package registry

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The register lists the certificates that "credential issue" has written, oldest
// first. It lies beside the authority's key, so that it goes wherever that does.
// Each line is a name, a tab and a [Grant] as JSON. A name holds no tab. Other lines begin with "#".
const (
	RegisterFile = "issued.txt"
	// RegisterStart begins a register that is as old as its authority.
	RegisterStart = "# Every credential that this authority has issued.\n"
	maxLine       = 64 << 10 // longer than any line
)

// A Grant is what one certificate allows.
type Grant struct {
	Name     string          `json:"-"`
	Role     pki.Role        `json:"role"`
	Topics   []string        `json:"topics"` // none means every topic
	Follow   []string        `json:"follow,omitempty"`
	Priority bool            `json:"priority"`
	Issued   uint64          `json:"issued"` // Unix nanoseconds
	Lifetime config.Duration `json:"lifetime"`
	// Precedents is set if Issued could not be checked against the cluster's date.
	Precedents wire.Precedents `json:"after,omitempty"`
	// Wanted is the lifetime that was asked for, if the authority's end has cut Lifetime short.
	Wanted config.Duration `json:"wanted_lifetime,omitzero"`
	// Authority is its issuer, if it was issued during a rotation.
	Authority pki.Pin `json:"authority,omitempty"`
	// Factories is set in a grant for enrolment. Its device gets its first certificate by showing one from any of these.
	Factories []pki.Pin `json:"factories,omitempty"`
	// BySerial says that the name is the serial number in that certificate's subject, and not its common name.
	BySerial bool `json:"by_serial,omitempty"`
	// Readmitted, in an enrolment, is the time before which its name had been revoked. Earlier enrolments bind it to no device.
	Readmitted uint64 `json:"readmitted,omitempty"`

	// The rest is what has become of it, which the register does not have.
	Seen *Sighting `json:"-"`
	// Signed has, by authority, the last end of the certificates that the signer has made of it, in Unix seconds.
	Signed map[pki.Pin]int64 `json:"-"`
	// Unrecorded is the last end of any that it may have made before it kept that record.
	Unrecorded time.Time `json:"-"`
	claimed    bool      // a device has enrolled by it
}

// GrantOf describes a credential.
func GrantOf(c *pki.Credential) Grant {
	g := GrantFor(c.Identity, c.Expires)
	if len(c.Trust) > 0 {
		g.Authority = c.Issuer()
	}
	if c.Renewed != 0 {
		g.Seen = &Sighting{Renewed: c.Renewed, Expires: c.Expires.Unix(), Authority: c.Issuer()}
	}
	return g
}

// GrantFor returns the rights and the lifetime of a certificate.
func GrantFor(id pki.Identity, expires time.Time) Grant {
	// A certificate's end is cut to a whole second.
	lifetime := config.Duration{Duration: max(expires.Sub(id.Began().Truncate(time.Second)), time.Second)}
	return Grant{Name: id.Name, Role: id.Role, Topics: id.Topics, Follow: id.Follow, Priority: id.Priority, Issued: id.Issued, Precedents: id.Precedents, Lifetime: lifetime}
}

// Identity returns the name and the rights.
func (g Grant) Identity() pki.Identity {
	return pki.Identity{Name: g.Name, Role: g.Role, Topics: g.Topics, Follow: g.Follow, Priority: g.Priority}
}

// IsRevoked reports whether its name's revocation of the certificates before a time covers this one.
func (g Grant) IsRevoked(before uint64) bool { return wire.IsRevoked(g.Issued, g.Precedents, before) }

// End returns when the certificate ends, or else the newest renewal of it that has been used.
// Once that has ended, one that was only signed counts too.
func (g Grant) End() time.Time {
	end := time.Unix(0, int64(g.Issued)).Add(g.Lifetime.Duration).Unix()
	if g.Seen != nil {
		end = g.Seen.Expires
	}
	if time.Now().After(time.Unix(end, 0)) || g.Seen == nil && g.IsEnrolment() {
		for _, signed := range g.Signed {
			end = max(end, signed)
		}
	}
	return time.Unix(end, 0).UTC()
}

// IsEnrolment reports whether g lets a device enrol. It does so until it is revoked or replaced, even if it has Expired.
func (g Grant) IsEnrolment() bool { return len(g.Factories) > 0 }

// Unclaimed reports whether g is an enrolment, and its device has yet to use it.
func (g Grant) Unclaimed() bool {
	return g.IsEnrolment() && g.Seen == nil && g.Signed == nil && !g.claimed
}

// Expired reports whether End has passed. A grant does not end while it is Unclaimed.
func (g Grant) Expired() bool { return !g.Unclaimed() && time.Now().After(g.End()) }

// SameRights reports whether two grants make the same certificates.
func (g Grant) SameRights(other Grant) bool {
	return g.Role == other.Role && slices.Equal(g.Topics, other.Topics) && slices.Equal(g.Follow, other.Follow) && g.Priority == other.Priority && g.Lifetime == other.Lifetime
}

// Enrolment takes one name's grants, and returns its newest enrolment of any role, or the zero Grant.
// It also returns when a credential of that role was last issued, which replaces the enrolments before it.
func Enrolment(grants []Grant) (newest Grant, replacedBefore uint64) {
	for _, g := range grants {
		if g.IsEnrolment() && g.Issued > newest.Issued {
			newest = g
		}
	}
	for _, g := range grants {
		if !g.IsEnrolment() && g.Role == newest.Role {
			replacedBefore = max(replacedBefore, g.Issued)
		}
	}
	return newest, replacedBefore
}

// A Register is what the cluster's folder knows of some names.
type Register struct {
	Grants map[string][]Grant // by name, oldest first
	// Complete is false if certificates may have been issued that it lacks: the
	// authority is older than its register, or is not in this folder.
	Complete bool
}

// Register reads the grants of these names.
func (folder Folder) Register(names []string) (Register, error) {
	found := Register{Grants: make(map[string][]Grant, len(names))}
	add := func(line []byte) error {
		name, text, _ := bytes.Cut(line, []byte("\t"))
		grants, wanted := found.Grants[string(name)]
		if !wanted {
			return nil
		}
		g, err := parseGrant(name, text)
		found.Grants[g.Name] = append(grants, g)
		return err
	}
	err := folder.readRegister(func(r *registerReader) error {
		found.Complete = r.complete()
		for _, name := range names {
			found.Grants[name] = nil
			if err := r.eachIndexed(name+"\t", "", add); err != nil {
				return err
			}
		}
		return r.eachUnindexed(add)
	})
	return found, cmp.Or(err, folder.addSightings(slices.Collect(maps.Values(found.Grants))...))
}

// A Page chooses names in the register. The zero Page has them all.
type Page struct {
	Prefix string
	After  string // only later names
	Limit  int    // of names, unless it is 0
}

type grantList []Grant

func (l *grantList) add(line []byte) error {
	name, text, isGrant := bytes.Cut(line, []byte("\t"))
	if !isGrant {
		return nil
	}
	g, err := parseGrant(name, text)
	*l = append(*l, g)
	return err
}

// Grants reads those of a page, by name and then in the register's order, and whether the register is complete.
func (folder Folder) Grants(page Page) (_ []Grant, complete bool, err error) {
	var grants grantList
	// isBeyond takes the grants in order, and reports whether one is of a name beyond the limit.
	names := 0
	isBeyond := func(i int) bool {
		if i == 0 || grants[i].Name != grants[i-1].Name {
			names++
		}
		return page.Limit > 0 && names > page.Limit
	}
	err = folder.readRegister(func(r *registerReader) error {
		complete = r.complete()
		err := r.eachIndexed(page.Prefix, page.After+"\n", func(line []byte) error {
			if err := grants.add(line); err != nil || !isBeyond(len(grants)-1) {
				return err
			}
			return io.EOF
		})
		return errors.Join(err, r.eachUnindexed(func(line []byte) error {
			if name, _, _ := bytes.Cut(line, []byte("\t")); !bytes.HasPrefix(name, []byte(page.Prefix)) || string(name) <= page.After {
				return nil
			}
			return grants.add(line)
		}))
	})
	slices.SortStableFunc(grants, func(a, b Grant) int { return strings.Compare(a.Name, b.Name) })
	names = 0
	for i := range grants {
		if isBeyond(i) {
			grants = grants[:i]
			break
		}
	}
	return grants, complete, cmp.Or(err, folder.addSightings(grants))
}

// GrantsButGateways reads those of every other role, and whether the register is complete.
func (folder Folder) GrantsButGateways() (_ []Grant, complete bool, err error) {
	var grants grantList
	err = folder.readRegister(func(r *registerReader) error {
		complete = r.complete()
		return r.each(0, func(line []byte) error {
			if bytes.Contains(line, gatewayField) {
				return nil
			}
			return grants.add(line)
		})
	})
	return grants, complete, err
}

// RelatedGrants reads at least the grants of every name that begins with one of these, or with which one of these begins.
func (folder Folder) RelatedGrants(names []string) ([]Grant, error) {
	var grants grantList
	err := folder.readRegister(func(r *registerReader) (err error) {
		last := "\t"
		for _, name := range slices.Sorted(slices.Values(names)) {
			if strings.HasPrefix(name, last) {
				continue
			}
			for end := len(name) - 1; !strings.HasPrefix(last, name[:end]); end-- {
				err = cmp.Or(err, r.eachIndexed(name[:end]+"\t", "", grants.add))
			}
			err, last = cmp.Or(err, r.eachIndexed(name, "", grants.add)), name
		}
		return cmp.Or(err, r.eachUnindexed(grants.add))
	})
	return grants, cmp.Or(err, folder.addSightings(grants))
}

// LastGrant returns the one that was recorded last, or the zero Grant.
func (folder Folder) LastGrant() (last Grant, _ error) {
	offset := max(folder.RegisterSize()-2*maxLine, 0)
	var grants grantList
	err := folder.readRegister(func(r *registerReader) error {
		partial := offset > 0
		return r.each(offset, func(line []byte) error {
			if partial {
				partial = false
				return nil
			}
			return grants.add(line)
		})
	})
	if len(grants) > 0 {
		last = grants[len(grants)-1]
	}
	return last, err
}

// RegisterSize returns the register's length in bytes, or 0 if there is none.
func (folder Folder) RegisterSize() int64 {
	info, err := os.Stat(folder.file(RegisterFile))
	if err != nil {
		return 0
	}
	return info.Size()
}

var errDamagedLine = errors.New("is damaged; mend or remove it")

func parseGrant(name, text []byte) (Grant, error) {
	g := Grant{Name: string(name)}
	if err := json.Unmarshal(text, &g); err != nil {
		return g, fmt.Errorf("%w: %w", errDamagedLine, err)
	}
	return g, nil
}

// Record adds grants to the register, durably.
func (folder Folder) Record(grants []Grant) error {
	return appendLines(folder.file(RegisterFile), func(out io.Writer) {
		for _, g := range grants {
			text, _ := json.Marshal(g)
			fmt.Fprintf(out, "%s\t%s\n", g.Name, text)
		}
	})
}

// appendLines adds what write gives to a file, durably, and makes the file if it must.
func appendLines(path string, write func(io.Writer)) (err error) {
	lock := flock.New(path, flock.SetPermissions(config.FileMode))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Unlock()) }()
	config.Adopt(path)
	file, err := os.OpenFile(lock.Path(), os.O_RDWR|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := dropUnfinishedLine(file); err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	write(out)
	return errors.Join(out.Flush(), file.Sync(), vfs.OS(filepath.Dir(path)).SyncDir())
}

// dropUnfinishedLine removes what a crash or a full disk left of an append.
func dropUnfinishedLine(file *os.File) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	tail := make([]byte, min(size, maxLine))
	start := size - int64(len(tail))
	if _, err := file.ReadAt(tail, start); err != nil {
		return err
	}
	last := bytes.LastIndexByte(tail, '\n') + 1
	if isWhole(tail[last:]) {
		_, err := file.WriteString("\n")
		return err
	}
	return file.Truncate(start + int64(last))
}

// wholeRevocation ends a line of a list of revocations. Every time from 2001 to 2286 has 19 digits.
var wholeRevocation = regexp.MustCompile(`"\t[0-9]{19}\s*$`)

// isWhole reports whether a file's last line, which has no end, is a whole grant or revocation, as
// an editor may leave it. Any other was cut short, and so was never reported as written.
func isWhole(line []byte) bool {
	_, text, _ := bytes.Cut(line, []byte("\t"))
	return wholeRevocation.Match(line) || bytes.HasPrefix(text, []byte("{")) && json.Valid(text)
}

// EachGrant visits the register's grants, oldest first, and reports whether the register is complete.
func (folder Folder) EachGrant(visit func(Grant)) (complete bool, err error) {
	err = folder.readRegister(func(r *registerReader) error {
		complete = r.complete()
		return r.each(0, func(line []byte) error {
			name, text, isGrant := bytes.Cut(line, []byte("\t"))
			if !isGrant {
				return nil
			}
			g, err := parseGrant(name, text)
			if err == nil {
				visit(g)
			}
			return err
		})
	})
	return complete, err
}
