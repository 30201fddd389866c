package backup

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A backup gives a group that was put back to old disks the revocations that it has lost. After a restart it cannot
// take those from the Facts: they may be encrypted, and whoever can write to the store could have forged them.
// So it also stores each group's list under its operator's signature.
//
// An encrypted backup encrypts that list too, with AES-GCM. From format 7 the key comes from the group's secret, which is in its
// log, so any operator can open the list. Disks that are older than the secret lack it, so the signer gets a copy:
//
//	| the group's key, under the signer's | the signed list, under the group's key |
//
// Until the group has a secret, the whole object is the signed list under the signer's key.

const revokedPurpose = "harrowgate: a backup's revocations, version 1"

// wrappedKeySize is that of an encrypted key: its nonce, itself and its tag.
const wrappedKeySize = 12 + sha256.Size + 16

// A groupKey comes from a Pulse.Secret. It is zero if the group has none.
type groupKey [sha256.Size]byte

func keyOf(secret string) groupKey {
	if secret == "" {
		return groupKey{}
	}
	return sha256.Sum256([]byte(revokedPurpose + secret))
}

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
	signer, list, err := c.openRevoked(operator, name, stored, now)
	c.disbelieved = err != nil || signer.Role != pki.RoleAdmin || c.revoked.Refuses(signer.Name, signer.Issued)
	if !c.disbelieved && len(c.revoked.Add(parseRevocations(list))) > 0 {
		c.facts = 0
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
	sealed, err := c.sealRevoked(operator, name, appendRevocations(nil, c.revoked.All()))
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

func (c *Copier) sealRevoked(operator *pki.Credential, name string, list []byte) ([]byte, error) {
	signed, err := operator.Sign(revokedPurpose, list)
	if err != nil {
		return nil, err
	}
	if len(c.w.recipients) == 0 {
		return bucket.Seal(name, signed)
	}
	own, err := operator.Secret(revokedPurpose)
	if err != nil {
		return nil, err
	}
	if c.key == (groupKey{}) {
		return bucket.Seal(name, encrypt(own, signed))
	}
	return bucket.Seal(name, append(encrypt(own, c.key[:]), encrypt(c.key[:], signed)...))
}

// openRevoked is the reverse of sealRevoked.
func (c *Copier) openRevoked(operator *pki.Credential, name string, stored []byte, now time.Time) (signer pki.Identity, list []byte, _ error) {
	signed, err := bucket.Unseal(name, stored)
	if err == nil && len(c.w.recipients) > 0 {
		signed, err = c.decryptRevoked(operator, signed)
	}
	if err != nil {
		return signer, nil, err
	}
	return operator.Verify(revokedPurpose, signed, now)
}

func (c *Copier) decryptRevoked(operator *pki.Credential, sealed []byte) ([]byte, error) {
	own, err := operator.Secret(revokedPurpose)
	if err != nil {
		return nil, err
	}
	if signed, err := decrypt(own, sealed); err == nil || len(sealed) < wrappedKeySize {
		return signed, err
	}
	key, err := decrypt(own, sealed[:wrappedKeySize])
	if err != nil { // another operator has signed it
		key = c.key[:]
	}
	return decrypt(key, sealed[wrappedKeySize:])
}

// encrypt takes a key of 32 bytes.
func encrypt(key, plain []byte) []byte {
	block, _ := aes.NewCipher(key)
	box, _ := cipher.NewGCMWithRandomNonce(block)
	return box.Seal(nil, nil, plain, nil)
}

func decrypt(key, sealed []byte) ([]byte, error) {
	block, _ := aes.NewCipher(key)
	box, _ := cipher.NewGCMWithRandomNonce(block)
	return box.Open(nil, nil, sealed, nil)
}
