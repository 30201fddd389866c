package backup

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A backup gives a group that was put back to old disks the revocations that it has lost. After a restart it cannot
// take those from the Facts: they may be encrypted, and whoever can write to the store could have forged them.
// So it also stores each group's list under its operator's signature. In an encrypted backup, only that operator's key opens the list.

const revokedPurpose = "harrowgate: a backup's revocations, version 1"

// revokedNames returns those of the lists that a catalog has.
func revokedNames(all *catalog.Catalog) (names []string) {
	for group, g := range all.Groups {
		if g.Revoked != 0 {
			names = append(names, catalog.RevokedName(group, g.Revoked))
		}
	}
	return names
}

// recallRevoked adds the revocations that an earlier run has stored, until this one has stored its own. It passes over a list that proves nothing.
func (c *Copier) recallRevoked(ctx context.Context, t *term, operator *pki.Credential, now time.Time) error {
	var number int
	t.look(func(all *catalog.Catalog) {
		if c.group < len(all.Groups) {
			number = all.Groups[c.group].Revoked
		}
	})
	if c.recalled || number == 0 {
		return nil
	}
	name := catalog.RevokedName(c.group, number)
	stored, err := c.w.store.Get(ctx, name)
	if err != nil && !errors.Is(err, bucket.ErrMissing) && !errors.Is(err, bucket.ErrDamaged) {
		return fmt.Errorf("reading %s: %w", name, err)
	}
	if signer, list, err := c.w.openRevoked(operator, name, stored, now); err == nil && signer.Role == pki.RoleAdmin && !c.revoked.Refuses(signer.Name, signer.Issued) {
		if len(c.revoked.Add(parseRevocations(list))) > 0 {
			c.facts = 0
		}
	}
	return nil
}

// storeRevoked stores the group's list if that has changed, or the operator's credential has.
func (c *Copier) storeRevoked(ctx context.Context, t *term, operator *pki.Credential) error {
	var listed bool
	t.look(func(all *catalog.Catalog) {
		listed = c.signed != 0 && all.Groups[c.group].Revoked == c.signed && all.Groups[c.group].SpoiltRevoked != c.signed
	})
	if listed && c.signer == string(operator.Statement()) {
		return nil
	}
	var number int
	t.change(func(all *catalog.Catalog) { number = all.Groups[c.group].ReserveRevoked() })
	if err := t.save(ctx); err != nil {
		return err
	}
	name := catalog.RevokedName(c.group, number)
	sealed, err := c.w.sealRevoked(operator, name, appendRevocations(nil, c.revoked.All()))
	if err == nil {
		err = c.w.store.Put(ctx, name, sealed)
	}
	if err != nil {
		return t.end(name, err)
	}
	c.w.written.Add(int64(len(sealed)))
	c.signed, c.signer, c.recalled = number, string(operator.Statement()), true
	t.change(func(all *catalog.Catalog) { all.Groups[c.group].Revoked = number })
	return nil
}

func (w *Writer) sealRevoked(operator *pki.Credential, name string, list []byte) ([]byte, error) {
	signed, err := operator.Sign(revokedPurpose, list)
	if err != nil {
		return nil, err
	}
	if len(w.recipients) > 0 {
		box, err := cipherOf(operator)
		if err != nil {
			return nil, err
		}
		signed = box.Seal(nil, nil, signed, nil)
	}
	return bucket.Seal(name, signed)
}

// openRevoked is the reverse of sealRevoked.
func (w *Writer) openRevoked(operator *pki.Credential, name string, stored []byte, now time.Time) (signer pki.Identity, list []byte, _ error) {
	signed, err := bucket.Unseal(name, stored)
	if err == nil && len(w.recipients) > 0 {
		var box cipher.AEAD
		if box, err = cipherOf(operator); err == nil {
			signed, err = box.Open(nil, nil, signed, nil)
		}
	}
	if err != nil {
		return signer, nil, err
	}
	return operator.Verify(revokedPurpose, signed, now)
}

func cipherOf(operator *pki.Credential) (cipher.AEAD, error) {
	key, err := operator.Secret(revokedPurpose)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
