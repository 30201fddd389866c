package registry

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"math"
	"time"

	"go.etcd.io/bbolt"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// signedFile has what the signer has handed out, which it records first. Unlike the sightings it cannot be made again.
const signedFile = "signed.db"

var (
	// signedBucket has each Grant.Signed, by grantKey. The file has a devicesBucket too.
	signedBucket = []byte("signed")
	// sinceKey, in that bucket, has the time from which the file lacks nothing, in Unix nanoseconds.
	sinceKey = []byte("\tsince")
	// inheritedBucket is empty. It says that the file may also lack enrolments from before that time.
	inheritedBucket = []byte("inherited")
)

func (folder Folder) useSigned(writes bool, use func(*bbolt.Tx) error) error {
	return useDatabase(folder.file(signedFile), "delete it; retiring an authority then waits for every credential that may have been renewed", writes, use)
}

// updateSigned runs a transaction in which the file has its buckets. If it makes them, the file is complete from since.
func (folder Folder) updateSigned(since int64, update func(*bbolt.Tx) error) error {
	return folder.useSigned(true, func(tx *bbolt.Tx) error {
		if tx.Bucket(signedBucket) == nil {
			b, err := tx.CreateBucket(signedBucket)
			if err != nil {
				return err
			}
			_, err = tx.CreateBucket(devicesBucket)
			if err = cmp.Or(err, b.Put(sinceKey, binary.BigEndian.AppendUint64(nil, uint64(since)))); err != nil {
				return err
			}
		}
		return update(tx)
	})
}

// BeginSigned makes the record of what the signer hands out, unless there is one. Nothing may be signed from that time on without it.
func (folder Folder) BeginSigned(since time.Time) error {
	return folder.updateSigned(since.UnixNano(), func(*bbolt.Tx) error { return nil })
}

// RecordSigned notes certificates, durably.
func (folder Folder) RecordSigned(credentials []*pki.Credential) error {
	return folder.updateSigned(time.Now().UnixNano(), func(tx *bbolt.Tx) error {
		b := tx.Bucket(signedBucket)
		for _, credential := range credentials {
			g := Grant{Name: credential.Name, Issued: credential.Issued, Signed: map[pki.Pin]int64{}}
			if err := g.readSigned(b); err != nil {
				return err
			}
			g.Signed[credential.Issuer()] = max(g.Signed[credential.Issuer()], credential.Expires.Unix())
			text, _ := json.Marshal(g.Signed)
			if err := b.Put(grantKey(&g), text); err != nil {
				return err
			}
		}
		return nil
	})
}

func (g *Grant) readSigned(b *bbolt.Bucket) error {
	if text := b.Get(grantKey(g)); text != nil {
		return json.Unmarshal(text, &g.Signed)
	}
	return nil
}

// addSigned fills in each grant's Signed and Unrecorded.
func (folder Folder) addSigned(lists [][]Grant) error {
	since := uint64(math.MaxInt64) // without the file, nothing is being recorded
	inherited := false
	err := folder.useSigned(false, func(tx *bbolt.Tx) (err error) {
		b := tx.Bucket(signedBucket)
		if b == nil {
			return nil
		}
		since, inherited = binary.BigEndian.Uint64(b.Get(sinceKey)), tx.Bucket(inheritedBucket) != nil
		for _, grants := range lists {
			for i := range grants {
				err = cmp.Or(err, grants[i].readSigned(b))
			}
		}
		markClaimed(tx, lists)
		return err
	})
	for _, grants := range lists {
		for i := range grants {
			if g := &grants[i]; g.Issued < since && (inherited || !g.Unclaimed()) && (g.Role == pki.RoleGateway || g.Role == pki.RoleConsumer) {
				g.Unrecorded = time.Unix(0, int64(since)).Add(g.Lifetime.Duration)
			}
		}
	}
	return err
}

func markClaimed(tx *bbolt.Tx, lists [][]Grant) {
	devices := tx.Bucket(devicesBucket)
	for _, grants := range lists {
		for i := 0; i < len(grants) && devices != nil; i++ {
			g := &grants[i]
			g.claimed = g.claimed || g.IsEnrolment() && devices.Get(grantKey(g)) != nil
		}
	}
}

// A Binding ties an enrolled name to a device, which is known by the hash of its factory certificate's key.
type Binding struct {
	Grant  Grant
	Device []byte
	// From is the Issued of the name's oldest enrolment that still binds it, or an earlier time.
	From uint64
}

// owner returns the device of the name's newest binding in a file, or nil.
func (b *Binding) owner(devices *bbolt.Bucket) (device []byte) {
	first, cursor := grantKey(&Grant{Name: b.Grant.Name, Issued: b.From}), devices.Cursor()
	for key, value := cursor.Seek(first); bytes.HasPrefix(key, []byte(b.Grant.Name+"\t")); key, value = cursor.Next() {
		device = value
	}
	return device
}

// BindDevices gives each name to the first device that asks for it, and reports whether that is the one given.
// The sightings have the bindings too. So either file may be lost, and those that version 0.5.0 made still hold.
func (folder Folder) BindDevices(bindings []Binding) (bound []bool, _ error) {
	err := folder.updateSightings(devicesBucket, func(second *bbolt.Bucket) error {
		return folder.updateSigned(time.Now().UnixNano(), func(tx *bbolt.Tx) (err error) {
			first := tx.Bucket(devicesBucket)
			for _, b := range bindings {
				allows := func(owner []byte) bool { return owner == nil || bytes.Equal(owner, b.Device) }
				own := allows(b.owner(first)) && allows(b.owner(second))
				if bound = append(bound, own); own {
					err = cmp.Or(err, first.Put(grantKey(&b.Grant), b.Device), second.Put(grantKey(&b.Grant), b.Device))
				}
			}
			return err
		})
	})
	return bound, err
}

// HaveDevices reports for each binding whether its name is bound to any device.
func (folder Folder) HaveDevices(bindings []Binding) ([]bool, error) {
	owned := make([]bool, len(bindings))
	look := func(tx *bbolt.Tx) error {
		for i, devices := 0, tx.Bucket(devicesBucket); i < len(bindings) && devices != nil; i++ {
			owned[i] = owned[i] || bindings[i].owner(devices) != nil
		}
		return nil
	}
	return owned, cmp.Or(folder.useSigned(false, look), folder.useSightings(false, look))
}

// EachBinding visits the bindings of both files, in parts of at most so many. Each replaces those of its name's earlier enrolments.
func (folder Folder) EachBinding(most int, visit func([]Binding) error) error {
	for _, use := range []func(bool, func(*bbolt.Tx) error) error{folder.useSigned, folder.useSightings} {
		var part []Binding
		read := func(key, device []byte) error {
			name, date, _ := bytes.Cut(key, []byte("\t"))
			issued := binary.BigEndian.Uint64(date)
			part = append(part, Binding{Grant{Name: string(name), Issued: issued}, bytes.Clone(device), issued})
			return nil
		}
		err := scanInParts(use, devicesBucket, most, read, func() error {
			defer func() { part = nil }()
			return visit(part)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// copySigned gives a successor a record that is complete only from now on. The folder
// may be a backup, and the parent's signer may have gone on from another copy of it.
func (folder Folder) copySigned(successor Folder) error {
	err := folder.useSigned(false, func(tx *bbolt.Tx) error { return tx.CopyFile(successor.file(signedFile), config.FileMode) })
	if err != nil {
		return err
	}
	return successor.RestartSigned()
}

// RestartSigned notes that the record may lack any renewal, enrolment or handshake up to now, as a backup does.
func (folder Folder) RestartSigned() error {
	now := time.Now().UnixNano()
	return folder.updateSigned(now, func(tx *bbolt.Tx) error {
		_, err := tx.CreateBucketIfNotExists(inheritedBucket)
		if tx.Bucket(begunBucket) != nil {
			err = cmp.Or(err, tx.DeleteBucket(begunBucket))
		}
		return cmp.Or(err, tx.Bucket(signedBucket).Put(sinceKey, binary.BigEndian.AppendUint64(nil, uint64(now))))
	})
}
