package main

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/proto/pki"
)

// parallelWrites is how many files are written at once. Their syncs share the disk's flushes.
const parallelWrites = 64

// An issuer writes credentials, and records them in the authority's register.
type issuer struct {
	*operator
	authority *pki.Authority
	rights    *rights
	out       string
	readmit   bool
	requests  string
	keys      map[string]crypto.PublicKey // by name, from those requests
	began     time.Time                   // not after any of its certificates
}

func newIssueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "issue {NAME | --list FILE} --role ROLE --out PATH",
		Short: "Issue a credential, or one for each name in a list",
		Long: `Issue a credential, or one for each name in a list.

A credential is one PEM file: certificate, key and the cluster's authority.
A new gateway may write only what --topics or --all-topics gives it.
To rotate one, issue the same name again: the holder keeps its session, and the
old certificate works until it expires or is revoked. Topics, priority and
lifetime stay as they were, unless given.

The cluster holds the records of a --follow prefix until that gateway has read
them under a named position, is revoked, or is issued again without the prefix.
So a gateway that follows a prefix is issued only while the cluster is running.
Any other credential needs no cluster.

For a device whose key never leaves it, give its certificate signing request with
--csr. Only its key is used, and the file that is written has no private key.`,
		Example: `  harrowgate credential issue gw-17 --dir grid --role gateway --topics 'meters/{name}/' --out gw-17.pem
  harrowgate credential issue billing --dir grid --role consumer --topics meters/ --out billing.pem
  harrowgate credential issue --list fleet.csv --dir grid --role gateway --topics 'meters/{name}/' --follow 'commands/{name}/' --out fleet`,
		Args: arguments(0, 1, "one name, or --list for many"),
	}
	is := &issuer{rights: newRights(cmd.Flags())}
	source := newNameSource(cmd)
	cmd.Flags().StringVar(&is.out, "out", "", "the file to write or, with --list, a new folder")
	cmd.Flags().StringVar(&is.requests, "csr", "", "certify the key in this signing request `file` or, with --list, in NAME.csr in this folder")
	cmd.Flags().BoolVar(&is.readmit, "readmit", false, "with --list, also issue names that have been revoked")
	cmd.Flags().Bool("offline", false, "")
	_ = cmd.Flags().MarkDeprecated("offline", "and does nothing: --follow needs the cluster, and nothing else does")
	return onFolder(alone(cmd), func(ctx context.Context, op *operator, args []string) error {
		if err := is.rights.check(); err != nil {
			return err
		}
		is.operator, is.began = op, time.Now()
		if is.out == "" {
			return errors.New("say where to write with --out")
		}
		list, err := source.read(args)
		if err != nil {
			return err
		}
		if is.authority, err = op.cluster.Authority(); err != nil {
			return err
		}
		if err := is.loadRequests(list.Names, source.file != ""); err != nil {
			return err
		}
		if source.file == "" {
			err = is.issueOne(ctx, list)
		} else {
			err = is.issueAll(ctx, list)
		}
		if err == nil {
			is.tell(ctx, cmd.ErrOrStderr())
		}
		return err
	})
}

// loadRequests reads all the signing requests, if there are any, before anything is written.
func (is *issuer) loadRequests(names []string, inFolder bool) (err error) {
	is.keys = map[string]crypto.PublicKey{}
	for i := 0; i < len(names) && is.requests != "" && err == nil; i++ {
		file := is.requests
		if inFolder {
			file = filepath.Join(file, strings.TrimSuffix(fileName(names[i]), ".pem")+".csr")
		}
		is.keys[names[i]], err = pki.LoadRequest(file)
	}
	return err
}

// issue makes the credential of a grant, and fills in the grant's time and the lifetime that it really has.
func (is *issuer) issue(g *config.Grant) (c *pki.Credential, err error) {
	if key := is.keys[g.Name]; key != nil {
		c, err = is.authority.Certify(key, g.Lifetime.Duration, identityOf(*g))
	} else {
		c, err = is.authority.IssueFor(g.Lifetime.Duration, identityOf(*g))
	}
	if err == nil {
		g.Issued = c.Issued
		if cut := config.GrantOf(c).Lifetime; cut.Duration < g.Lifetime.Duration-time.Second {
			g.Lifetime = cut // by the authority's own end
		}
	}
	return c, err
}

type issuedCredential struct {
	Name     string    `json:"name"`
	Role     pki.Role  `json:"role"`
	Topics   []string  `json:"topics"`
	Follow   []string  `json:"follow,omitempty"`
	Priority bool      `json:"priority"`
	Expires  time.Time `json:"expires"`
	File     string    `json:"file"`
}

func describeIssued(c *pki.Credential, file string) issuedCredential {
	return issuedCredential{c.Name, c.Role, orEmpty(c.Topics), c.Follow, c.Priority, c.Expires, file}
}

func describeTopics(prefixes []string) string {
	if len(prefixes) == 0 {
		return "every topic"
	}
	return fmt.Sprintf("topics that begin with %q", prefixes)
}

func describeFollow(prefixes []string) string {
	if len(prefixes) == 0 {
		return ""
	}
	return fmt.Sprintf(", and to read those that begin with %q", prefixes)
}

func (is *issuer) issueOne(ctx context.Context, list namelist.List) error {
	replaced, err := checkReplaceable(is.out, list.Names[0])
	if err != nil {
		return err
	}
	grants, _, err := is.rights.grants(is.operator, list, replaced)
	if err != nil {
		return err
	}
	c, err := is.issue(&grants[0])
	if err != nil {
		return err
	}
	if err := is.writeOne(ctx, c, grants); err != nil {
		return err
	}
	if err := is.cluster.Record(grants); err != nil {
		return fmt.Errorf("%s was written but not recorded, so run this again: %w", is.out, err)
	}
	var priority string
	if c.Priority {
		priority = " with priority"
	}
	return is.printf(describeIssued(c, is.out), "Wrote %s: %s %s%s, for %s, valid until %s.",
		is.out, c.Role, quote(c.Name), priority, describeTopics(c.Topics)+describeFollow(c.Follow), c.Expires.Format(time.DateOnly))
}

// unfinished names a folder for credentials whose records the cluster has yet to hold.
const unfinished = ".unfinished-"

// writeOne asks for the hold only when nothing is left to fail but a change of name.
func (is *issuer) writeOne(ctx context.Context, c *pki.Credential, grants []config.Grant) error {
	parent := filepath.Dir(is.out)
	dir, err := os.MkdirTemp(parent, unfinished)
	if err != nil {
		return fmt.Errorf("write %s: %w", is.out, err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	file := filepath.Join(dir, filepath.Base(is.out))
	if err := config.WritePrivate(file, c.PEM()); err != nil {
		return fmt.Errorf("write %s: %w", is.out, err)
	}
	if err := is.hold(ctx, grants); err != nil {
		return err
	}
	return cmp.Or(os.Rename(file, is.out), vfs.OS(parent).SyncDir())
}

// checkReplaceable lets --out replace only what can be issued again, and returns
// the credential that is there, if any.
func checkReplaceable(file, name string) (*pki.Credential, error) {
	info, err := os.Stat(file)
	if errors.Is(err, os.ErrNotExist) {
		if _, err = os.Stat(filepath.Dir(file)); err != nil {
			return nil, fmt.Errorf("cannot write %s: %w", file, err)
		}
	}
	if info == nil || info.Mode().IsRegular() && info.Size() == 0 {
		return nil, err
	}
	if info.Mode().IsRegular() {
		old, err := pki.LoadCertificate(file)
		if err == nil && (old.Name == name || old.Role == pki.RoleGateway || old.Role == pki.RoleConsumer) {
			return old, nil
		}
	}
	return nil, fmt.Errorf("%s exists and is not a gateway's or consumer's credential; give --out another file", file)
}

var fileNameEscapes = strings.NewReplacer("%", "%25", "/", "%2F", `\`, "%5C")

// fileName keeps any name inside the output folder, and visible there.
func fileName(name string) string {
	file := fileNameEscapes.Replace(name) + ".pem"
	if file[0] == '.' || file[0] == '-' {
		return fmt.Sprintf("%%%02X%s", file[0], file[1:])
	}
	return file
}

func (is *issuer) issueAll(ctx context.Context, list namelist.List) error {
	grants, rotated, err := is.rights.grants(is.operator, list, nil)
	if err != nil {
		return err
	}
	if !is.readmit {
		if err := is.checkNoneShutOut(ctx, list.Names); err != nil {
			return err
		}
	}
	if files, err := os.ReadDir(is.out); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	} else if len(files) > 0 {
		return fmt.Errorf("%s is not empty; give --out a new folder", is.out)
	}
	if err := vfs.MakeDir(is.out); err != nil {
		return err
	}
	if err := is.writeAll(ctx, grants); err != nil {
		if files, _ := os.ReadDir(is.out); len(files) == 0 {
			return err
		}
		return fmt.Errorf("%w; %s is incomplete, so remove it and run this again", err, is.out)
	}
	topics := describeTopics(is.rights.topics)
	if !is.rights.topicsGiven() && rotated == len(grants) {
		topics = "the topics that each had before"
	} else if !is.rights.topicsGiven() && rotated > 0 {
		topics = fmt.Sprintf("the topics that %d of them had before, and every topic for the rest", rotated)
	}
	first, last := list.Names[0], list.Names[len(list.Names)-1]
	result := map[string]any{"issued": len(grants), "rotated": rotated, "first": first, "last": last, "dir": is.out, "ignored_columns": orEmpty(list.Ignored)}
	return is.print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %d %s credentials to %s, from %s to %s, for %s.\n", len(grants), is.rights.role, is.out, quote(first), quote(last), topics+describeFollow(is.rights.follow))
		if len(list.Ignored) > 0 {
			fmt.Fprintf(w, "The list's other columns were not used: %q\n", list.Ignored)
		}
	})
}

func (is *issuer) writeAll(ctx context.Context, grants []config.Grant) (err error) {
	if slices.ContainsFunc(grants, func(g config.Grant) bool { return len(g.Follow) > 0 }) {
		err = is.writeFollowers(ctx, grants)
	} else {
		err = is.writeInto(ctx, is.out, grants)
	}
	if err := cmp.Or(err, vfs.OS(is.out).SyncDir()); err != nil {
		return err
	}
	return is.cluster.Record(grants)
}

// writeFollowers is writeOne for a list.
func (is *issuer) writeFollowers(ctx context.Context, grants []config.Grant) error {
	dir, err := os.MkdirTemp(is.out, unfinished)
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if err = is.writeInto(ctx, dir, grants); err == nil {
		err = is.hold(ctx, grants)
	}
	for i := 0; i < len(grants) && err == nil; i++ {
		file := fileName(grants[i].Name)
		err = os.Rename(filepath.Join(dir, file), filepath.Join(is.out, file))
	}
	return err
}

func (is *issuer) writeInto(ctx context.Context, dir string, grants []config.Grant) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(parallelWrites)
	for i := 0; i < len(grants) && running.Err() == nil; i++ {
		group.Go(func() error { return is.writeNew(dir, &grants[i]) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// writeNew never overwrites, since a file system may take two names for one.
func (is *issuer) writeNew(dir string, g *config.Grant) error {
	c, err := is.issue(g)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dir, fileName(g.Name)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(c.PEM())
	return errors.Join(err, file.Sync(), file.Close())
}
