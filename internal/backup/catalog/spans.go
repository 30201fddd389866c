package catalog

import (
	"slices"
	"strings"
	"time"
)

// TimeLayout is how times are shown. Entries are dated to the millisecond.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// A Span is the times from one through another.
type Span struct {
	From    time.Time `json:"from"`
	Through time.Time `json:"through"`
}

func (s Span) length() time.Duration { return s.Through.Sub(s.From) }

// Spans are in order, and do not overlap or touch.
type Spans []Span

func (s Spans) String() string {
	var texts []string
	for _, span := range s {
		texts = append(texts, "from "+span.From.Format(TimeLayout)+" through "+span.Through.Format(TimeLayout))
	}
	if len(s) == 0 {
		return "no time"
	}
	return "the times " + strings.Join(texts, ", and ")
}

// With returns the times that are in s or in another span.
func (s Spans) With(span Span) (joined Spans) {
	if span.From.IsZero() || span.Through.Before(span.From) {
		return s
	}
	for _, next := range slices.SortedFunc(slices.Values(append(slices.Clip(s), span)), func(a, b Span) int { return a.From.Compare(b.From) }) {
		if n := len(joined); n == 0 || next.From.After(joined[n-1].Through.Add(time.Millisecond)) {
			joined = append(joined, next)
		} else if next.Through.After(joined[n-1].Through) {
			joined[n-1].Through = next.Through
		}
	}
	return joined
}

func (s Spans) withAll(other Spans) Spans {
	for _, span := range other {
		s = s.With(span)
	}
	return s
}

// Within returns the times that are in both.
func (s Spans) Within(other Spans) (both Spans) {
	for _, a := range s {
		for _, b := range other {
			if a.From.After(b.From) {
				b.From = a.From
			}
			if a.Through.Before(b.Through) {
				b.Through = a.Through
			}
			both = both.With(b)
		}
	}
	return both
}

// Without returns the times that are in s and not in the other.
func (s Spans) Without(other Spans) Spans {
	for _, cut := range other {
		s = s.Within(Spans{{Through: cut.From.Add(-time.Millisecond)}, {cut.Through.Add(time.Millisecond), never}})
	}
	return s
}

// Covers reports whether all of some times, from 1970 on, are among them.
func (s Spans) Covers(other Spans) bool {
	return len(s) > 0 && len(other.Within(Spans{{always, never}}).Without(s)) == 0
}

// Has reports whether a time is among them.
func (s Spans) Has(at time.Time) bool { return len(s.Within(Spans{{at, at}})) > 0 }

// never is later than any entry.
var never = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
