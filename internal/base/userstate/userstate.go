// Package userstate finds the folder in which Harrowgate's programs keep what they remember for a user.
package userstate

import (
	"os"
	"path/filepath"
)

// Dir returns that folder, which may not exist. The path is not absolute if the user has no home.
func Dir() string {
	state := os.Getenv("XDG_STATE_HOME")
	if home, err := os.UserHomeDir(); err == nil && !filepath.IsAbs(state) {
		state = filepath.Join(home, ".local", "state")
	}
	return filepath.Join(state, "harrowgate")
}
