package config

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"go.etcd.io/bbolt"

	"corvale.example/harrowgate/internal/proto/pki"
)

// The register says what was issued. This file says what has become of that in the field, as the signer hears it
// from the edges. Each use opens and closes it, so that the signer and an operator's commands can take turns.
const (
	sightingsFile     = "seen.db"
	sightingsPatience = time.Minute
)

// Both are keyed by grantKey.
var sightingsBucket, devicesBucket = []byte("seen"), []byte("devices")

// A Sighting is the newest of a grant's certificates with which a client has connected.
type Sighting struct {
	Renewed   uint64  `json:"renewed,omitempty"` // see pki.Edition
	Expires   int64   `json:"expires"`           // Unix seconds
	Authority pki.Pin `json:"authority"`
}

func grantKey(g *Grant) []byte { return binary.BigEndian.AppendUint64([]byte(g.Name+"\t"), g.Issued) }

func (c Cluster) useSightings(writes bool, use func(*bbolt.Tx) error) (err error) {
	path := c.authorityFile(sightingsFile)
	defer func() {
		if damage := recover(); damage != nil { // which is how bbolt reports it
			err = fmt.Errorf("it is damaged: %v", damage)
		}
		if err != nil {
			err = fmt.Errorf("%s: %w; if the file is damaged, delete it, and it fills again as clients connect", path, err)
		}
	}()
	// It is empty for a moment while the signer makes it.
	if info, err := os.Stat(path); !writes && (errors.Is(err, os.ErrNotExist) || err == nil && info.Size() == 0) {
		return nil
	}
	db, err := bbolt.Open(path, fileMode, &bbolt.Options{ReadOnly: !writes, Timeout: sightingsPatience})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	if writes {
		return db.Update(use)
	}
	return db.View(use)
}

func (c Cluster) updateSightings(bucket []byte, update func(*bbolt.Bucket) error) error {
	return c.useSightings(true, func(tx *bbolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(bucket)
		if err != nil {
			return err
		}
		return update(b)
	})
}

// addSightings fills in each grant's Seen.
func (c Cluster) addSightings(lists ...[]Grant) error {
	return c.useSightings(false, func(tx *bbolt.Tx) (err error) {
		b := tx.Bucket(sightingsBucket)
		for _, grants := range lists {
			for i := 0; i < len(grants) && b != nil && err == nil; i++ {
				if text := b.Get(grantKey(&grants[i])); text != nil {
					err = json.Unmarshal(text, &grants[i].Seen)
				}
			}
		}
		return err
	})
}

// RecordSightings stores the Seen of each grant, unless a later renewal has been seen.
func (c Cluster) RecordSightings(grants []Grant) error {
	return c.updateSightings(sightingsBucket, func(b *bbolt.Bucket) error {
		for _, g := range grants {
			var known Sighting
			if json.Unmarshal(b.Get(grantKey(&g)), &known) == nil && known.Renewed >= g.Seen.Renewed {
				continue
			}
			text, _ := json.Marshal(g.Seen)
			if err := b.Put(grantKey(&g), text); err != nil {
				return err
			}
		}
		return nil
	})
}

// BindDevices gives each grant for enrolment to the first device that asks for it, and reports whether
// that is the one given. A device is known by the hash of its factory certificate's key.
func (c Cluster) BindDevices(grants []Grant, devices [][]byte) (bound []bool, _ error) {
	err := c.updateSightings(devicesBucket, func(b *bbolt.Bucket) error {
		for i, g := range grants {
			if b.Get(grantKey(&g)) == nil {
				if err := b.Put(grantKey(&g), devices[i]); err != nil {
					return err
				}
			}
			bound = append(bound, bytes.Equal(b.Get(grantKey(&g)), devices[i]))
		}
		return nil
	})
	return bound, err
}

func (c Cluster) copySightings(successor Cluster) error {
	return c.useSightings(false, func(tx *bbolt.Tx) error { return tx.CopyFile(successor.authorityFile(sightingsFile), fileMode) })
}
