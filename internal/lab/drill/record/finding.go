package record

import "fmt"

const maxExamples = 5

// Finding is one kind of violation: how often it happened, and its first few instances.
type Finding struct {
	Kind     string   `json:"kind"`
	Count    uint64   `json:"count"`
	Examples []string `json:"examples"`
}

// Findings holds at most one Finding of each kind.
type Findings []Finding

func (f *Findings) of(kind string) *Finding {
	for i := range *f {
		if (*f)[i].Kind == kind {
			return &(*f)[i]
		}
	}
	*f = append(*f, Finding{Kind: kind})
	return &(*f)[len(*f)-1]
}

// Add counts one violation.
func (f *Findings) Add(kind, format string, args ...any) {
	to := f.of(kind)
	to.Count++
	if len(to.Examples) < maxExamples {
		to.Examples = append(to.Examples, fmt.Sprintf(format, args...))
	}
}

// Merge adds all of o.
func (f *Findings) Merge(o Findings) {
	for _, from := range o {
		to := f.of(from.Kind)
		to.Count += from.Count
		to.Examples = append(to.Examples, from.Examples...)
		to.Examples = to.Examples[:min(len(to.Examples), maxExamples)]
	}
}

// Label begins every example with a text.
func (f *Findings) Label(text string) {
	for _, finding := range *f {
		for i := range finding.Examples {
			finding.Examples[i] = text + finding.Examples[i]
		}
	}
}
