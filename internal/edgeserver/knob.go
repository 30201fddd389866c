package edgeserver

import (
	"os"
	"strconv"
)

func knob(name string, def int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return def
}
