package registry

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"time"

	"go.etcd.io/bbolt"

	"corvale.example/harrowgate/internal/proto/pki"
)

// InheritSignerFiles adds an earlier successor's factories, bindings, renewals and sightings to those of a new cluster's folder.
func (folder Folder) InheritSignerFiles(from Folder) error {
	err := folder.inheritFactories(from)
	signed := from.useSigned(false, func(theirs *bbolt.Tx) error {
		return folder.updateSigned(time.Now().UnixNano(), func(own *bbolt.Tx) error {
			return cmp.Or(mergeBucket(own, theirs, signedBucket, mergeSigned), mergeBucket(own, theirs, devicesBucket, keepBinding),
				mergeBucket(own, theirs, copiesBucket, takeTheirs))
		})
	})
	seen := from.useSightings(false, func(theirs *bbolt.Tx) error {
		return folder.useSightings(true, func(own *bbolt.Tx) error {
			return cmp.Or(mergeBucket(own, theirs, sightingsBucket, mergeSightings), mergeBucket(own, theirs, devicesBucket, keepBinding))
		})
	})
	return errors.Join(err, signed, seen)
}

// mergeBucket copies another file's bucket. It calls merge for each key that both have.
func mergeBucket(own, theirs *bbolt.Tx, name []byte, merge func(key, own, theirs []byte) ([]byte, error)) error {
	source := theirs.Bucket(name)
	if source == nil {
		return nil
	}
	target, err := own.CreateBucketIfNotExists(name)
	if err != nil {
		return err
	}
	return source.ForEach(func(key, value []byte) (err error) {
		if known := target.Get(key); known != nil {
			if value, err = merge(key, known, value); err != nil {
				return err
			}
		}
		return target.Put(key, bytes.Clone(value))
	})
}

func keepBinding(_, own, _ []byte) ([]byte, error) { return own, nil }

// takeTheirs suits what an earlier successor began with, and has only brought up to date.
func takeTheirs(_, _, theirs []byte) ([]byte, error) { return theirs, nil }

// mergeSigned keeps the later expiry under each authority, and the later time from which nothing is lacking.
func mergeSigned(key, own, theirs []byte) ([]byte, error) {
	if bytes.Equal(key, sinceKey) {
		return []byte(max(string(own), string(theirs))), nil
	}
	var a, b map[pki.Pin]int64
	if err := cmp.Or(json.Unmarshal(own, &a), json.Unmarshal(theirs, &b)); err != nil {
		return nil, err
	}
	for authority, expires := range b {
		a[authority] = max(a[authority], expires)
	}
	return json.Marshal(a)
}

// mergeSightings keeps the later renewal.
func mergeSightings(_, own, theirs []byte) ([]byte, error) {
	var a, b Sighting
	if err := cmp.Or(json.Unmarshal(own, &a), json.Unmarshal(theirs, &b)); err != nil {
		return nil, err
	}
	if b.Renewed > a.Renewed {
		return theirs, nil
	}
	return own, nil
}
