package broker

import (
	"fmt"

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

// InheritedLimits returns an inherited fact for each limit of an upgraded log that the directory lacks.
// An unfinished restore has none, since its limits may have been changed in the lost time.
func (b *Broker) InheritedLimits() (facts []directory.Fact) {
	if upgraded := b.anchors.since != 0; !upgraded || b.lineage.Frozen() {
		return nil
	}
	limits, gauges := b.limits, b.Gauges()
	if !gauges[capacity.Receipts].Fixed {
		limits.Receipts = Automatic
	}
	if !gauges[capacity.Topics].Fixed {
		limits.Topics = Automatic
	}
	for i, value := range limits.values() {
		if 1<<i == FieldKeepBytes || b.directory.Get(directory.Limit.Key(limitNames[i])).Stamp != 0 { // KeepBytes follows each group's disk budget
			continue
		}
		f := directory.Fact{Key: directory.Limit.Key(limitNames[i]), Value: fmt.Sprintf("%019d", value), Stamp: inheritedStamp}
		if value == Automatic || value == 0 && 1<<i != FieldReceipts {
			f.Stamp = unlimitedStamp
		}
		facts = append(facts, f)
	}
	return facts
}
