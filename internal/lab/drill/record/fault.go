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

var (
	byNumber = regexp.MustCompile(`(?i)\breplicas?[ -]?((?:\d+-)?\d(?:(?:, | and )(?:\d+-)?\d)*)\b`)
	number   = regexp.MustCompile(`(?:(\d+)-)?(\d)`)
	byRole   = regexp.MustCompile(`(?i)\b(?:primary|backup)`)
)

// Lost reads from a fault's text which replicas of a log it may have put out of reach for good: those that
// it gives by number, or else how many it gives by role. A number without a group's holds for every log.
// A fault that has ended lost none.
func (f Fault) Lost(log int) (numbered []int, byRoleAlone int) {
	if !f.Forever && (!f.Outside || f.Until > f.At) {
		return nil, 0
	}
	lists := byNumber.FindAllStringSubmatch(f.What, -1)
	for _, list := range lists {
		for _, m := range number.FindAllStringSubmatch(list[1], -1) {
			if m[1] == "" || m[1] == strconv.Itoa(log) {
				numbered = append(numbered, int(m[2][0]-'0'))
			}
		}
	}
	if lists != nil {
		return numbered, 0
	}
	return nil, len(byRole.FindAllString(f.What, -1))
}
