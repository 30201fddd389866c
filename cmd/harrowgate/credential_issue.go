package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/proto/pki"
)

// issuer makes credentials that differ only in name.
type issuer struct {
	role     string
	topics   []string
	priority bool
	lifetime config.Duration
	out      string

	authority *pki.Authority
}

func newIssueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "issue {NAME | --list FILE} --role ROLE --out PATH",
		Short: "Issue a credential, or one for each name in a list",
		Long: `Issue a credential, or one for each name in a list.

A credential is one PEM file: certificate, key and the cluster's authority.
To rotate one, issue the same name again: the holder keeps its session, and the
old certificate works until it expires or is revoked. The cluster need not be running.`,
		Example: `  harrowgate credential issue gw-17 --dir grid --role gateway --out gw-17.pem
  harrowgate credential issue billing --dir grid --role consumer --topics meters/ --out billing.pem
  harrowgate credential issue --list fleet.csv --dir grid --role gateway --topics 'meters/{name}/' --out fleet`,
		Args: arguments(0, 1, "one name, or --list for many"),
	}
	is := &issuer{lifetime: config.Duration{Duration: pki.DefaultLifetime}}
	source := newNameSource(cmd)
	flags := cmd.Flags()
	flags.StringVar(&is.role, "role", "", "gateway (writes), consumer (reads) or admin")
	flags.StringSliceVar(&is.topics, "topics", nil, "topic `prefixes` allowed, in which {name} stands for the name (default every topic)")
	flags.BoolVar(&is.priority, "priority", false, "admit it first when the session table is full")
	flags.Var(&is.lifetime, "lifetime", "how long the certificate is valid")
	flags.StringVar(&is.out, "out", "", "the file to write or, with --list, a new folder")
	return onFolder(cmd, func(ctx context.Context, op *operator, args []string) error {
		if !slices.Contains([]pki.Role{pki.RoleGateway, pki.RoleConsumer, pki.RoleAdmin}, pki.Role(is.role)) {
			return fmt.Errorf("--role is %q; give gateway, consumer or admin", is.role)
		}
		if is.out == "" {
			return errors.New("say where to write with --out")
		}
		if flags.Changed("topics") && len(is.topics) == 0 {
			return errors.New("--topics is empty; to allow every topic, leave it out")
		}
		list, err := source.read(args)
		if err != nil {
			return err
		}
		if is.authority, err = op.cluster.Authority(); err != nil {
			return err
		}
		if source.file == "" {
			return is.issueOne(op, args[0])
		}
		return is.issueAll(ctx, op, list)
	})
}

func (is *issuer) identity(name string) pki.Identity {
	id := pki.Identity{Name: name, Role: pki.Role(is.role), Priority: is.priority}
	for _, prefix := range is.topics {
		id.Topics = append(id.Topics, strings.ReplaceAll(strings.TrimSpace(prefix), "{name}", name))
	}
	return id
}

type issuedCredential struct {
	Name     string    `json:"name"`
	Role     pki.Role  `json:"role"`
	Topics   []string  `json:"topics"`
	Priority bool      `json:"priority"`
	Expires  time.Time `json:"expires"`
	File     string    `json:"file"`
}

func describeIssued(c *pki.Credential, file string) issuedCredential {
	return issuedCredential{c.Name, c.Role, orEmpty(c.Topics), c.Priority, c.Expires, file}
}

func describeTopics(prefixes []string) string {
	if len(prefixes) == 0 {
		return "every topic"
	}
	return fmt.Sprintf("topics that begin with %q", prefixes)
}

func (is *issuer) issueOne(op *operator, name string) error {
	c, err := is.authority.IssueFor(is.lifetime.Duration, is.identity(name))
	if err != nil {
		return err
	}
	if err := checkReplaceable(is.out, name); err != nil {
		return err
	}
	if err := config.WritePrivate(is.out, c.PEM()); err != nil {
		return fmt.Errorf("write %s: %w", is.out, err)
	}
	return op.printf(describeIssued(c, is.out), "Wrote %s: %s %s, for %s, valid until %s.",
		is.out, c.Role, quote(name), describeTopics(c.Topics), c.Expires.Format(time.DateOnly))
}

// checkReplaceable lets --out replace only what can be issued again.
func checkReplaceable(file, name string) error {
	info, err := os.Stat(file)
	if errors.Is(err, os.ErrNotExist) {
		if _, err = os.Stat(filepath.Dir(file)); err != nil {
			return fmt.Errorf("cannot write %s: %w", file, err)
		}
	}
	if info == nil || info.Mode().IsRegular() && info.Size() == 0 {
		return err
	}
	if info.Mode().IsRegular() {
		old, err := pki.Load(file)
		if err == nil && (old.Name == name || old.Role == pki.RoleGateway || old.Role == pki.RoleConsumer) {
			return nil
		}
	}
	return fmt.Errorf("%s exists and is not a gateway's or consumer's credential; give --out another file", file)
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

func (is *issuer) issueAll(ctx context.Context, op *operator, list namelist.List) error {
	for _, name := range list.Names {
		if err := is.identity(name).Validate(); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(is.out, 0o700); err != nil {
		return err
	}
	if files, err := os.ReadDir(is.out); err != nil {
		return err
	} else if len(files) > 0 {
		return fmt.Errorf("%s is not empty; give --out a new folder", is.out)
	}
	if err := is.writeAll(ctx, list.Names); err != nil {
		return fmt.Errorf("%w; %s is incomplete, so remove it and run this again", err, is.out)
	}
	first, last := list.Names[0], list.Names[len(list.Names)-1]
	result := map[string]any{"issued": len(list.Names), "first": first, "last": last, "dir": is.out, "ignored_columns": orEmpty(list.Ignored)}
	return op.print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %d %s credentials to %s, from %s to %s, for %s.\n",
			len(list.Names), is.role, is.out, quote(first), quote(last), describeTopics(is.topics))
		if len(list.Ignored) > 0 {
			fmt.Fprintf(w, "The list's other columns were not used: %q\n", list.Ignored)
		}
	})
}

func (is *issuer) writeAll(ctx context.Context, names []string) error {
	const perTask = 256
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0)) // half of them may be waiting for the disk
	for chunk := range slices.Chunk(names, perTask) {
		group.Go(func() error {
			for _, name := range chunk {
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := is.writeNew(name); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// writeNew never overwrites, since a file system may take two names for one.
func (is *issuer) writeNew(name string) error {
	c, err := is.authority.IssueFor(is.lifetime.Duration, is.identity(name))
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(is.out, fileName(name)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(c.PEM())
	return errors.Join(err, file.Close())
}
