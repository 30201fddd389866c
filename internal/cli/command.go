package cli

import (
	"fmt"
)

// NumberOf returns a count with its noun, which must take s in the plural.
func NumberOf(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
