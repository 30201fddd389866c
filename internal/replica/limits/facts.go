package limits

import (
	"fmt"
	"slices"
	"strconv"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/directory"
)

// Before format 5 each group kept its limits only in its log. An inherited fact puts such a limit in the directory,
// so that it outlasts a restore. The groups' limits may differ. The most generous one then wins, because the
// others could delete records or refuse gateways. A fact that an operator has decided outranks every inherited one.
const (
	inheritedStamp = 1 + iota // of a number. Its digits are padded, so the directory prefers the larger of two.
	unlimitedStamp            // of a limit that is lifted, or that grows by itself
)

// IsInherited reports whether a fact is a limit from before format 5.
func IsInherited(f directory.Fact) bool {
	_, isLimit := directory.Limit.Name(f.Key)
	return isLimit && f.Era == 0 && f.Stamp <= unlimitedStamp
}

// names has the directory's name for each field of Limits, in order.
var names = [len(Values{})]string{"sessions", "lease", "receipts", "topics", "keep-bytes", "max-age", "max-bytes"}

// Changes returns the changes to the directory that set some fields of the limits.
func Changes(limits Limits, fields Fields) (changes []directory.Change) {
	for i, value := range limits.Values() {
		if fields>>i&1 == 1 {
			changes = append(changes, directory.Change{Verb: directory.Set, Key: directory.Limit.Key(names[i]), Value: strconv.FormatInt(value, 10)})
		}
	}
	return changes
}

// WithFacts returns l with the values that some facts of the directory give it, and the fields that those are.
func (l Limits) WithFacts(facts []directory.Fact) (_ Limits, set Fields, err error) {
	values := l.Values()
	for _, f := range facts {
		name, isLimit := directory.Limit.Name(f.Key)
		if field := slices.Index(names[:], name); isLimit && field >= 0 {
			set |= 1 << field
			if values[field], err = strconv.ParseInt(f.Value, 10, 64); err != nil {
				return l, 0, fmt.Errorf("%w: the limit %s is %.40q", wire.ErrMalformed, name, f.Value)
			}
		}
	}
	return values.Limits(), set, nil
}

// Inherited returns an inherited fact for each limit that a directory lacks.
func (t *Table) Inherited(known directory.Directory) (facts []directory.Fact) {
	limits := t.current
	if !t.IsFixed(capacity.Receipts) {
		limits.Receipts = Automatic
	}
	if !t.IsFixed(capacity.Topics) {
		limits.Topics = Automatic
	}
	for i, value := range limits.Values() {
		if 1<<i == FieldKeepBytes || known.Get(directory.Limit.Key(names[i])).Stamp != 0 { // KeepBytes follows each group's disk budget
			continue
		}
		f := directory.Fact{Key: directory.Limit.Key(names[i]), Value: fmt.Sprintf("%019d", value), Stamp: inheritedStamp}
		if value == Automatic || value == 0 && 1<<i != FieldReceipts {
			f.Stamp = unlimitedStamp
		}
		facts = append(facts, f)
	}
	return facts
}
