package registry

import (
	"crypto/x509"
	"errors"
	"os"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// Each step is a folder's letter, and then + to trust the factory, 5 to do so as version 0.5.0 did, - to delete it, or the letter of a folder to inherit from.
func TestJoinedFoldersTrustAFactoryUnlessItWasDeletedLast(t *testing.T) {
	authority, _ := pki.NewAuthority(false)
	factory := []*x509.Certificate{authority.Certificates()[0]}
	for steps, trusted := range map[string]bool{
		"a+ ca cb":                true,
		"a+ ba b- ca cb":          false,
		"a+ ba b- cb ca":          false,
		"a5 ba b- ca cb":          false,
		"a+ a- ba a+ cb ca":       true,
		"a+ a- ba a+ ca cb":       true,
		"a5 ba b- b+ ca cb":       true,
		"a+ ba a- a+ a- cb ca":    false,
		"a+ ba a- a+ ca c- cb ca": false,
	} {
		folders := map[byte]Folder{}
		for _, name := range []byte("abc") {
			folders[name] = Folder{dir: t.TempDir()}
		}
		var err error
		for step := range strings.FieldsSeq(steps) {
			c := folders[step[0]]
			err = errors.Join(err, os.MkdirAll(c.file(""), 0o700))
			switch step[1] {
			case '+':
				err = errors.Join(err, c.AddFactories(factory))
			case '5':
				err = errors.Join(err, config.WritePrivate(c.file(factoriesFile), pki.CertificatesPEM(factory...)))
			case '-':
				err = errors.Join(err, os.Remove(c.file(factoriesFile)))
			default:
				err = errors.Join(err, c.InheritSignerFiles(folders[step[1]]))
			}
		}
		got, unread := folders['c'].Factories()
		if err = errors.Join(err, unread); err != nil || (len(got) == 1) != trusted {
			t.Errorf("after %s, c trusts %d factories: %v", steps, len(got), err)
		}
	}
}
