package config

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/pki"
)

// The register lists the certificates that "credential issue" has written, oldest
// first. It lies beside the authority's key, so that it goes wherever that does.
// Each line is a name, a tab and a [Grant] as JSON. A name holds no tab. Other lines begin with "#".
const (
	registerFile = "issued.txt"
	// registerStart begins a register that is as old as its authority.
	registerStart = "# Every credential that this authority has issued.\n"
)

// A Grant is what one certificate allows.
type Grant struct {
	Name     string   `json:"-"`
	Role     pki.Role `json:"role"`
	Topics   []string `json:"topics"` // none means every topic
	Follow   []string `json:"follow,omitempty"`
	Priority bool     `json:"priority"`
	Issued   uint64   `json:"issued"` // Unix nanoseconds
	Lifetime Duration `json:"lifetime"`
}

// GrantOf describes a credential.
func GrantOf(c *pki.Credential) Grant {
	// A certificate's end is cut to a whole second.
	lifetime := c.Expires.Sub(time.Unix(0, int64(c.Issued)).Truncate(time.Second))
	return Grant{c.Name, c.Role, c.Topics, c.Follow, c.Priority, c.Issued, Duration{max(lifetime, time.Second)}}
}

// Expired reports whether the certificate has ended.
func (g Grant) Expired() bool { return time.Since(time.Unix(0, int64(g.Issued))) > g.Lifetime.Duration }

// A Register is what the cluster's folder knows of some names.
type Register struct {
	Grants map[string][]Grant // by name, oldest first
	// Complete is false if certificates may have been issued that it lacks: the
	// authority is older than its register, or is not in this folder.
	Complete bool
}

// Register reads the grants of these names.
func (c Cluster) Register(names []string) (Register, error) {
	r := Register{Grants: make(map[string][]Grant, len(names))}
	for _, name := range names {
		r.Grants[name] = nil
	}
	first := true
	err := c.eachRegisterLine(func(line []byte) error {
		r.Complete, first = r.Complete || first && string(line) == registerStart, false
		name, text, _ := bytes.Cut(line, []byte("\t"))
		grants, wanted := r.Grants[string(name)]
		if !wanted {
			return nil
		}
		g, err := parseGrant(name, text)
		r.Grants[g.Name] = append(grants, g)
		return err
	})
	return r, err
}

// Grants reads those of the names that begin with a prefix, and whether the register is complete.
func (c Cluster) Grants(prefix string) (grants []Grant, complete bool, err error) {
	err = c.eachRegisterLine(func(line []byte) error {
		name, text, isGrant := bytes.Cut(line, []byte("\t"))
		if !isGrant || !bytes.HasPrefix(name, []byte(prefix)) {
			complete = complete || string(line) == registerStart
			return nil
		}
		g, err := parseGrant(name, text)
		grants = append(grants, g)
		return err
	})
	return grants, complete, err
}

// RegisterSize returns the register's length in bytes, or 0 if there is none.
func (c Cluster) RegisterSize() int64 {
	info, err := os.Stat(c.authorityFile(registerFile))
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

// eachRegisterLine calls visit with each line and its end, until that returns an error.
func (c Cluster) eachRegisterLine(visit func(line []byte) error) error {
	file, err := os.Open(c.authorityFile(registerFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	lines := bufio.NewReaderSize(file, 1<<20)
	for number := 1; ; number++ {
		line, err := lines.ReadSlice('\n')
		if errors.Is(err, io.EOF) && isWhole(line) {
			line, err = slices.Concat(line, []byte("\n")), nil
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: line %d: %w", file.Name(), number, err)
		}
		if err := visit(line); errors.Is(err, errDamagedLine) {
			return fmt.Errorf("%s: line %d %w", file.Name(), number, err)
		} else if err != nil {
			return err
		}
	}
}

// Record adds grants to the register, durably.
func (c Cluster) Record(grants []Grant) error {
	return appendLines(c.authorityFile(registerFile), func(out io.Writer) {
		for _, g := range grants {
			text, _ := json.Marshal(g)
			fmt.Fprintf(out, "%s\t%s\n", g.Name, text)
		}
	})
}

// appendLines adds what write gives to a file, durably, and makes the file if it must.
func appendLines(path string, write func(io.Writer)) (err error) {
	lock := flock.New(path, flock.SetPermissions(fileMode))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Unlock()) }()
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
	tail := make([]byte, min(size, 64<<10)) // longer than any line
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
