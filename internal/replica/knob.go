package replica

import (
	"os"
	"strconv"
)

// Knob reads a setting under trial from the environment.
func Knob(name string, usual int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return usual
}
