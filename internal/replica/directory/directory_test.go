package directory

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestDecisions(t *testing.T) {
	var d Directory
	for i, step := range []struct {
		what   string
		change Change
		heard  wire.Commit
		err    error
		want   string
	}{
		1:  {"a first value", Change{Set, "k", "a"}, 0, nil, "a"},
		2:  {"one by an operator who has seen it", Change{Set, "k", "b"}, 1, nil, "b"},
		3:  {"a late copy of that", Change{Set, "k", "b"}, 1, nil, "b"},
		4:  {"one by an operator who has not", Change{Set, "k", "c"}, 1, ErrOvertaken, "b"},
		5:  {"which may change another key", Change{Set, "other", "c"}, 1, nil, "c"},
		6:  {"a new id", Change{Create, "id", "a"}, 5, nil, "a"},
		7:  {"a repeat of that", Change{Create, "id", "a"}, 5, nil, "a"},
		8:  {"the same id for another", Change{Create, "id", "b"}, 7, ErrTaken, "a"},
		9:  {"its end", Change{Retire, "id", ""}, 1, nil, ""},
		10: {"a repeat of that", Change{Retire, "id", ""}, 1, nil, ""},
		11: {"the same id again", Change{Create, "id", "a"}, 10, ErrRetired, ""},
		12: {"or a value for it", Change{Set, "id", "a"}, 10, ErrRetired, ""},
		13: {"another end by an operator who has not seen that one", Change{Retire, "k", ""}, 8, ErrOvertaken, "b"},
		14: {"and by one who has", Change{Retire, "k", ""}, 9, nil, ""},
	} {
		if i == 0 {
			continue
		}
		facts, err := d.Decide([]Change{step.change}, Occasion{Commit: wire.Commit(i), Heard: step.heard})
		d, _ = d.With(facts...)
		if got := d.Get(step.change.Key).Value; !errors.Is(err, step.err) || got != step.want {
			t.Errorf("%s: the value is %q, and the error %v", step.what, got, err)
		}
	}
}

func TestCopiesMergeInAnyOrder(t *testing.T) {
	facts := []Fact{{"a", "1", 0, 5, 0}, {"a", "2", 0, 6, 0}, {"a", "3", 0, 6, 0}, {"b", "1", 1, 7, 0}, {"b", "", 0, Final, 0}, {"c", "1", 1, 1, 0}, {"c", "2", 0, 9, 0}}
	want, _ := Directory{}.With(facts[2], facts[4], facts[5])
	for seed := range uint64(50) {
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(facts), reflect.Swapper(facts))
		if got, err := (Directory{}).With(facts...); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("%v makes %v: %v", facts, got, err)
		}
	}
}

func TestAFullDirectoryTakesNoNewKey(t *testing.T) {
	var facts []Fact
	for i := range MaxFacts {
		facts = append(facts, Fact{Key: fmt.Sprintf("%06d", i), Stamp: 1})
	}
	d, err := Directory{}.With(facts...)
	if _, full := d.With(Fact{Key: "more", Stamp: 1}); err != nil || !errors.Is(full, ErrFull) {
		t.Errorf("filling it: %v; one more: %v", err, full)
	}
	if _, err := d.With(Fact{Key: "000000", Stamp: 2}); err != nil {
		t.Errorf("changing one: %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	fact := Fact{Key: EdgeKey(3), Value: "addresses", Stamp: 7}
	f.Add(fact.Append(nil))
	f.Add(AppendChanges(nil, []Change{{Set, "a", "1"}, {Create, "b", "2"}}))
	f.Add((&Message{Answer: true, From: 1, Facts: []Fact{fact}, Revocations: []wire.Revocation{{Key: wire.Key{1}, IssuedBefore: 2}}}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if fact, err := DecodeFact(b); err == nil && !slices.Equal(fact.Append(nil), b) {
			t.Errorf("%x reads as %+v", b, fact)
		}
		if changes, err := DecodeChanges(b); err == nil && !slices.Equal(AppendChanges(nil, changes), b) {
			t.Errorf("%x reads as %+v", b, changes)
		}
		if m, err := DecodeMessage(b); err == nil {
			if again, err := DecodeMessage(m.Append(nil)); err != nil || !reflect.DeepEqual(again, m) {
				t.Errorf("%+v reads back as %+v: %v", m, again, err)
			}
		}
	})
}
