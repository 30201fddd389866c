package store

import "fmt"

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
