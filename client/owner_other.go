//go:build !unix

package client

import "os"

// keepOwner does nothing here, where a new file inherits its folder's rights.
func keepOwner(*os.File, os.FileInfo) {}
