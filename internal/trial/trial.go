// Package trial holds settings that are being compared.
package trial

import (
	"os"
	"strconv"
)

// Int returns the setting HG_name, or its default.
func Int(name string, otherwise int) int {
	if n, err := strconv.Atoi(os.Getenv("HG_" + name)); err == nil {
		return n
	}
	return otherwise
}
