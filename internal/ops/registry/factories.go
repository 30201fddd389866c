package registry

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// An operator deletes a factory by editing factoriesFile, which no program sees. So factoryNotesFile records each time that
// one was trusted, as its pin and a token. A folder that has such a line, and lacks the factory, has deleted it since.
// When copies of a folder are joined, a factory is trusted if one of its lines has been deleted in none of them.
const (
	factoriesFile    = "factories.pem"
	factoryNotesFile = "factories.txt"
	// deletedMark begins a copy of a line whose factory has been deleted.
	deletedMark = "deleted "
	// unnotedToken is that of a factory which has no line, as in version 0.5.0.
	unnotedToken = "unnoted"

	// MaxFactories bounds the authorities whose devices may enrol. An edge names them all in each HTTPS handshake.
	MaxFactories = 64
)

// Factories returns the authorities that "enrol" has been given.
func (folder Folder) Factories() ([]*x509.Certificate, error) {
	text, err := os.ReadFile(folder.file(factoriesFile))
	if errors.Is(err, os.ErrNotExist) || err == nil && len(bytes.Trim(text, "\ufeff \t\r\n")) == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	certs, err := pki.ParseCertificates(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", folder.file(factoriesFile), err)
	}
	return certs, nil
}

// AddFactories adds to those.
func (folder Folder) AddFactories(added []*x509.Certificate) error {
	f, err := folder.readFactories()
	if err != nil {
		return err
	}
	for _, cert := range added {
		if !slices.ContainsFunc(f.certs, cert.Equal) || !f.trusts(cert) {
			f.join(factorySet{[]*x509.Certificate{cert}, []string{factoryLine(cert, rand.Text())}})
		}
	}
	return folder.saveFactories(f)
}

// A factorySet has the contents of both files.
type factorySet struct {
	certs []*x509.Certificate
	notes []string
}

func factoryLine(cert *x509.Certificate, token string) string {
	return string(pki.PinOf(cert)) + " " + token
}

// readFactories adds the lines that edits of factoriesFile imply.
func (folder Folder) readFactories() (f factorySet, err error) {
	if f.certs, err = folder.Factories(); err != nil {
		return f, err
	}
	if f.notes, err = config.Notes(folder.file(factoryNotesFile)).Read(); err != nil {
		return factorySet{}, err
	}
	unclaimed := slices.Clone(f.notes)
	for _, cert := range f.certs {
		isOwn := func(line string) bool { return strings.HasPrefix(line, factoryLine(cert, "")) }
		if unclaimed = slices.DeleteFunc(unclaimed, isOwn); !slices.ContainsFunc(f.notes, isOwn) {
			f.notes = append(f.notes, factoryLine(cert, unnotedToken))
		}
	}
	for _, line := range unclaimed {
		if !strings.HasPrefix(line, deletedMark) {
			f.notes = append(f.notes, deletedMark+line)
		}
	}
	return f, nil
}

func (f *factorySet) join(other factorySet) {
	for _, cert := range other.certs {
		if !slices.ContainsFunc(f.certs, cert.Equal) {
			f.certs = append(f.certs, cert)
		}
	}
	f.notes = append(f.notes, other.notes...)
}

func (f *factorySet) trusts(cert *x509.Certificate) bool {
	prefix := factoryLine(cert, "")
	return slices.ContainsFunc(f.notes, func(line string) bool {
		return strings.HasPrefix(line, prefix) && !slices.Contains(f.notes, deletedMark+line)
	})
}

func (f *factorySet) dropDeleted() {
	f.certs = slices.DeleteFunc(f.certs, func(cert *x509.Certificate) bool { return !f.trusts(cert) })
}

// saveFactories writes the notes last, since a line without its factory says that the factory was deleted.
func (folder Folder) saveFactories(f factorySet) error {
	if len(f.certs) > MaxFactories {
		return fmt.Errorf("that would make %d factory authorities, and the most is %d; delete unused ones from %s", len(f.certs), MaxFactories, folder.file(factoriesFile))
	} else if len(f.notes) == 0 {
		return nil
	}
	if err := config.WritePrivate(folder.file(factoriesFile), pki.CertificatesPEM(f.certs...)); err != nil {
		return err
	}
	return config.Notes(folder.file(factoryNotesFile)).Add(f.notes...)
}

// copyFactories adds c's factories and notes to another folder's.
func (folder Folder) copyFactories(to Folder) error {
	f, err := to.readFactories()
	own, unread := folder.readFactories()
	if f.join(own); err != nil || unread != nil {
		return errors.Join(err, unread)
	}
	return to.saveFactories(f)
}

// inheritFactories adds another folder's factories to c's, and drops those that either has deleted.
func (folder Folder) inheritFactories(from Folder) error {
	return errors.Join(from.copyFactories(folder), folder.DropDeletedFactories(nil))
}

// DropDeletedFactories drops those that c's notes show to be deleted. A folder of version 0.5.0 has no notes. So a factory without
// any is also dropped if one of some copies of the old folder lacks it, and either names it in its register or changed its factories last.
func (folder Folder) DropDeletedFactories(copies []Folder) error {
	f, err := folder.readFactories()
	if err != nil {
		return err
	}
	var changed time.Time
	newest := -1
	for i, other := range copies {
		if info, err := os.Stat(other.file(factoriesFile)); err == nil && info.ModTime().After(changed) {
			changed, newest = info.ModTime(), i
		}
	}
	for i, other := range copies {
		theirs, unread := other.Factories()
		if err = errors.Join(err, unread); unread != nil {
			continue
		}
		for _, cert := range f.certs {
			if line := factoryLine(cert, unnotedToken); slices.Contains(f.notes, line) && !slices.ContainsFunc(theirs, cert.Equal) {
				named, unread := other.namesFactory(cert)
				if err = errors.Join(err, unread); named || i == newest {
					f.notes = append(f.notes, deletedMark+line)
				}
			}
		}
	}
	f.dropDeleted()
	return errors.Join(err, folder.saveFactories(f))
}

// LacksFactoriesOf names the factories that c does not trust, and any of some readable folders does.
func (folder Folder) LacksFactoriesOf(others []Folder) (names []string) {
	own, _ := folder.Factories()
	for _, other := range others {
		theirs, _ := other.Factories()
		for _, factory := range theirs {
			if !slices.ContainsFunc(own, factory.Equal) {
				own, names = append(own, factory), append(names, factory.Subject.String())
			}
		}
	}
	return names
}

// namesFactory reports whether c's register has an enrolment by a factory.
func (folder Folder) namesFactory(factory *x509.Certificate) (named bool, _ error) {
	pin, err := json.Marshal(pki.PinOf(factory))
	if err != nil {
		return false, err
	}
	err = folder.readRegister(func(r *registerReader) error {
		return r.each(0, func(line []byte) error {
			if named = bytes.Contains(line, pin); named {
				return io.EOF
			}
			return nil
		})
	})
	return named, err
}
