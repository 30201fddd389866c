package record

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
)

var faultPattern = regexp.MustCompile(`^(\d{1,9}(?:\.\d+)?)(?:-(\d{1,9}(?:\.\d+)?))?: *(.+)$`)

// ParseFault reads the description of a fault that was applied from outside: AT[-UNTIL]:TEXT.
func ParseFault(text string) (Fault, error) {
	m := faultPattern.FindStringSubmatch(text)
	if m == nil {
		return Fault{}, fmt.Errorf(`fault %q is not like "70:TEXT" or "70-100:TEXT"`, text)
	}
	// The pattern admits only numbers.
	at, _ := strconv.ParseFloat(m[1], 64)
	until, _ := strconv.ParseFloat(cmp.Or(m[2], m[1]), 64)
	if until < at {
		return Fault{}, fmt.Errorf("fault %q ends before it begins", text)
	}
	return Fault{At: at, Until: until, What: m[3], Outside: true}, nil
}
