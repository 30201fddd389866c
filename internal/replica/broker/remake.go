package broker

import (
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file gives a group the names that a restore or a salvage has taken from it.

// A Name is a consumer's named position, as every group of a cluster must have it.
type Name struct {
	Name, Prefix, Owner string
	Shares              uint16 // 0 if it is not divided
}

// AppendOpen appends the command that makes it at the oldest record, in a log that has reached a commit
// number. A name that is made or deleted after that number is left as it is, and so is its worker.
func (n Name) AppendOpen(dst []byte, reached wire.Commit) []byte {
	open := wire.Position{Op: wire.PositionOpen, Name: []byte(n.Name), Prefix: []byte(n.Prefix), Made: wire.MadeWhenever}
	if n.Shares != 0 {
		open.Claim = wire.Claim{Share: wire.Share{Count: n.Shares}, Holder: wire.Nobody}
	}
	body := wire.Frame(open.Append(nil)).Body()
	return (&wire.Command{Kind: wire.KindPosition, Heard: reached, Key: wire.KeyOf(n.Owner), Name: []byte(n.Owner), Body: body}).Append(dst)
}

// CompareNames returns those of a group's names that it must delete, because they have since been made anew
// in another form, and those that it must then make. A name that only the group has stays: it may be the newest.
func CompareNames(has, wanted []Name) (stale, lacking []Name) {
	byName := map[string]Name{}
	for _, n := range has {
		byName[n.Name] = n
	}
	for _, n := range wanted {
		own, found := byName[n.Name]
		if own == n {
			continue // to open it would fence its worker
		}
		if lacking = append(lacking, n); found {
			stale = append(stale, own)
		}
	}
	return stale, lacking
}
