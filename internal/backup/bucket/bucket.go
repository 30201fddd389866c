// Package bucket stores a backup's objects in a folder or an S3 bucket.
package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"path/filepath"
	"strings"

	"corvale.example/harrowgate/internal/archive/blocks"
)

// MaxObject bounds an object's size, stored and unpacked.
const MaxObject = 1 << 30

// The errors that say that the backup is at fault, and not the way to it.
var (
	ErrMissing = blocks.ErrMissing
	ErrDamaged = blocks.ErrDamaged
)

var (
	// ErrDenied and ErrCold are each a blocks.ErrWithheld. Amazon's S3 also denies a missing object to keys that may not list the bucket.
	ErrDenied = fmt.Errorf("%w: denied or missing", blocks.ErrWithheld)
	ErrCold   = fmt.Errorf("%w: in a cold storage class, from which it must be restored", blocks.ErrWithheld)
	// ErrChanged says that a Swap did not find the old contents.
	ErrChanged = errors.New("it is not as this process last saw it")
	// ErrUnconditional says that a server cannot do a Swap.
	ErrUnconditional = errors.New("the S3 server does not honour If-Match and If-None-Match on a PUT")
	// ErrRefused says that a server is there, and asks for the call to be repeated later.
	ErrRefused = errors.New("the store refuses it for now")
)

// A Store has objects, whose names are paths with slashes. It is safe for concurrent use.
//
// Every call ends when its context does, or when it makes no progress. A call that has failed may still take effect, at any later time.
type Store interface {
	// Attach comes before a backup's writes. It makes a folder if there is none, and has later calls other than Get and GetRange fail
	// while its path leads to another directory, as it does when its file system is unmounted.
	Attach(ctx context.Context) error
	// Put is durable when it returns. After an error the object is either as it was, or whole.
	Put(ctx context.Context, name string, data []byte) error
	// Swap is a Put that takes effect only while the object has the old contents, or does not exist if those are nil.
	Swap(ctx context.Context, name string, old, data []byte) error
	// Get returns ErrMissing if there is no such object.
	Get(ctx context.Context, name string) ([]byte, error)
	// GetRange is Get for some of an object's bytes, of which there is at least one. It returns fewer if the object ends before them.
	GetRange(ctx context.Context, name string, offset, length int) ([]byte, error)
	// List gives, in order, the names after one name that have a prefix. That ends with a slash.
	// It must show every object that was stored before the call, and has not been deleted.
	List(ctx context.Context, prefix, after string) iter.Seq2[string, error]
	// Delete succeeds also if there is no such object.
	Delete(ctx context.Context, name string) error
	// String is a URL that Open takes. It has no secret.
	String() string
}

// GetArchived is GetRange, but calls an object missing or denied only if the store hands out a witness, which every backup has.
// A file system that is not mounted lacks every object, and wrong keys are denied every one. That says nothing of any object.
func GetArchived(ctx context.Context, store Store, witness, name string, offset, length int) ([]byte, error) {
	data, err := store.GetRange(ctx, name, offset, length)
	if !errors.Is(err, ErrMissing) && !errors.Is(err, ErrDenied) {
		return data, err
	}
	if _, failure := store.GetRange(ctx, witness, 0, 1); errors.Is(failure, ErrMissing) {
		return nil, fmt.Errorf("this machine finds no backup in %v", store)
	} else if failure != nil {
		return nil, errors.New(failure.Error()) // which is no longer an ErrDenied
	}
	return nil, err
}

// compare takes the results of a Get, and returns nil if a Swap may go on.
func compare(stored []byte, err error, old []byte) error {
	missing := errors.Is(err, ErrMissing)
	switch {
	case err != nil && !missing:
		return err
	case missing != (old == nil) || !bytes.Equal(stored, old):
		return ErrChanged
	}
	return nil
}

// Open returns the store at a folder's path, a file: URL or an s3: URL. It does not touch the store.
func Open(where string) (Store, error) {
	if !strings.Contains(where, "://") && !strings.HasPrefix(where, "s3:") {
		path, err := filepath.Abs(where)
		return &folder{root: path}, err
	}
	u, err := url.Parse(where)
	switch {
	case err != nil || u.User != nil: // the parser's error would show a secret
		return nil, errors.New("the backup's URL is malformed or has a password; an S3 store's keys go in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case u.Scheme == "s3":
		return openS3(u)
	case u.Scheme == "file" && u.Host == "" && u.Path != "" && u.RawQuery == "" && u.Fragment == "":
		return &folder{root: filepath.Clean(u.Path)}, nil
	}
	return nil, fmt.Errorf("%q is not a folder's path, file:///PATH or s3://BUCKET/PREFIX", where)
}
