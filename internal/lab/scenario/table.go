package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// bounds is the interval that a value must lie in.
type bounds struct {
	lo, hi  float64
	above   bool // lo itself is out
	integer bool
}

// longestTime keeps every sum of a few times within a time.Duration.
const longestTime = 1e9

var (
	aTime       = bounds{hi: longestTime}
	aTimeOrInf  = bounds{hi: math.Inf(1)}
	aLength     = bounds{hi: longestTime, above: true}
	aChance     = bounds{hi: 1}
	aFactor     = bounds{hi: 1e9}
	aMultiplier = bounds{hi: 1e9, above: true}
)

func integers(lo, hi float64) bounds { return bounds{lo: lo, hi: hi, integer: true} }

func (b bounds) String() string {
	what, from := "a number", "from"
	if b.integer {
		what = "an integer"
	}
	if b.above {
		from = "above"
	}
	return fmt.Sprintf("%s %s %.0f, at most %.0f", what, from, b.lo, b.hi)
}

// table takes typed values out of one TOML table. It keeps the first error, and returns
// usable values all the same, so that the caller checks once.
type table struct {
	where  string
	values map[string]any
	err    *error
}

func (t *table) fail(key, format string, args ...any) {
	if *t.err == nil {
		*t.err = fmt.Errorf("%s%s: %s", t.where, key, fmt.Sprintf(format, args...))
	}
}

func (t *table) take(key string) (any, bool) {
	v, ok := t.values[key]
	delete(t.values, key)
	return v, ok
}

func (t *table) require(keys ...string) {
	for _, key := range keys {
		if _, ok := t.values[key]; !ok {
			t.fail(key, "is required")
		}
	}
}

// onlyIf refuses a key that does not apply here.
func (t *table) onlyIf(applies bool, key, rule string) {
	if _, ok := t.values[key]; ok && !applies {
		t.fail(key, "is only for %s", rule)
	}
}

// done refuses whatever has not been taken.
func (t *table) done() {
	for _, key := range slices.Sorted(maps.Keys(t.values)) {
		t.fail(fmt.Sprintf("%q", key), "unknown key")
	}
}

func (t *table) check(key string, v any, b bounds) float64 {
	x := math.NaN()
	switch v := v.(type) {
	case int64:
		x = float64(v)
	case float64:
		if !b.integer {
			x = v
		}
	}
	if !(x >= b.lo && x <= b.hi) || b.above && x == b.lo {
		t.fail(key, "%#v is not %v", v, b)
		return b.lo
	}
	return x
}

func (t *table) number(key string, otherwise float64, b bounds) float64 {
	if v, ok := t.take(key); ok {
		return t.check(key, v, b)
	}
	return otherwise
}

func (t *table) row(key string, v any, columns ...bounds) []float64 {
	row := make([]float64, len(columns))
	list, _ := v.([]any)
	if len(list) != len(columns) {
		t.fail(key, "%v is not a list of %d numbers", v, len(columns))
		return row
	}
	for i := range row {
		row[i] = t.check(key, list[i], columns[i])
	}
	return row
}

// pair is a list of two numbers, [0, 0] if absent.
func (t *table) pair(key string, first, second bounds) [2]float64 {
	if v, ok := t.take(key); ok {
		return [2]float64(t.row(key, v, first, second))
	}
	return [2]float64{}
}

// span is a range, or one number, 0 if absent.
func (t *table) span(key string, b bounds) Range {
	if _, isList := t.values[key].([]any); !isList {
		x := t.number(key, 0, b)
		return Range{x, x}
	}
	p := t.pair(key, b, b)
	return t.ordered(key, p[0], p[1])
}

func (t *table) ordered(key string, lo, hi float64) Range {
	if lo > hi {
		t.fail(key, "the range from %v to %v runs backwards", lo, hi)
	}
	return Range{lo, hi}
}

// text is a string; if choices are given, one of them, the first if absent.
func (t *table) text(key string, choices ...string) string {
	v, ok := t.take(key)
	if !ok && len(choices) > 0 {
		return choices[0]
	}
	s, isText := v.(string)
	if !isText {
		t.fail(key, "%v is not a string", v)
	} else if len(choices) > 0 && !slices.Contains(choices, s) {
		t.fail(key, "%q is not one of %q", s, choices)
	}
	return s
}

// list is a list that is not empty, or nil if absent.
func list[T any](t *table, key, of string) []T {
	v, ok := t.take(key)
	items, _ := v.([]any)
	var all []T
	for _, item := range items {
		if typed, ok := item.(T); ok {
			all = append(all, typed)
		}
	}
	if ok && (len(all) == 0 || len(all) != len(items)) {
		t.fail(key, "must be a list of one or more %s", of)
	}
	return all
}

func (t *table) tables(key string) []*table {
	var all []*table
	for i, values := range list[map[string]any](t, key, "[["+key+"]] tables") {
		all = append(all, &table{where: fmt.Sprintf("[[%s]] %d, ", key, i+1), values: values, err: t.err})
	}
	return all
}
