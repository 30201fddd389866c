package store

import (
	"errors"
	"fmt"
)

// A versionError refuses a file that another release wrote.
type versionError struct {
	format    string
	got, want int
}

func (e *versionError) Error() string {
	return fmt.Sprintf("%s version %d is unknown: this build reads version %d", e.format, e.got, e.want)
}

// A clusterError refuses a file that another cluster wrote.
type clusterError struct{ got, want [16]byte }

func (e *clusterError) Error() string {
	return fmt.Sprintf("it belongs to another cluster, %x, and this is cluster %x", e.got, e.want)
}

// OtherCluster returns the id that a folder has, if that is why it could not be opened.
func OtherCluster(err error) (id [16]byte, found bool) {
	if other, ok := errors.AsType[*clusterError](err); ok {
		return other.got, true
	}
	return id, false
}
