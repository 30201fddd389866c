package wire

import (
	"errors"
	"fmt"
)

// MaxGroups bounds the groups of a cluster.
const MaxGroups = 64

// A Group is one of a cluster's replication groups: some replicas, their log and
// their client table. The zero Group is the first of a cluster that was made with one.
type Group struct {
	Index int
	// Count is the number of groups that the cluster was made with. Splits do not change it: see Map.
	Count int
	// ID names the group's history. It changes only when the group is salvaged.
	ID [16]byte
}

// Several reports whether the cluster has had other groups for as long as it has had this one.
func (g Group) Several() bool { return g.Count > 1 || g.Index > 0 }

// GroupSuffix, followed by a group's index, ends a name that chooses its group.
const GroupSuffix = "@group-"

// ChosenGroup returns the number after a name's GroupSuffix, if it ends in one.
func ChosenGroup[Name string | []byte](name Name) (chosen int, ok bool) {
	digits := len(name)
	for digits > 0 && len(name)-digits < 2 && name[digits-1] >= '0' && name[digits-1] <= '9' {
		digits--
	}
	if suffix := digits - len(GroupSuffix); digits == len(name) || suffix < 0 || string(name[suffix:digits]) != GroupSuffix {
		return 0, false
	}
	for i := digits; i < len(name); i++ {
		chosen = 10*chosen + int(name[i]-'0')
	}
	return chosen, true
}

// GroupOf returns the group that owns the gateway of this name until a split moves it, in a cluster
// that was made with count groups: see Owner. It must never change, and must depend on the
// name alone: a retry that met another group's table would run a second time.
func GroupOf[Name string | []byte](name Name, count int) int {
	if count <= 1 {
		return 0
	}
	if chosen, ok := ChosenGroup(name); ok {
		return chosen % count
	}
	return int(NameHash(name) % uint64(count))
}

// NameHash is the number by which GroupOf places a name that chooses no group.
func NameHash[Name string | []byte](name Name) uint64 {
	// FNV-1a, and then the finisher of SplitMix64, since FNV's low bits are poor.
	h := uint64(0xcbf29ce484222325)
	for i := range len(name) {
		h = (h ^ uint64(name[i])) * 0x100000001b3
	}
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}

// ErrWrongGroup refuses a gateway at a group that is not its own.
var ErrWrongGroup = errors.New("wrong group")

// CheckOwn returns an error unless the gateway of this name belongs to g. Any other
// group would say that its sessions never existed, and would run its retries anew.
// It knows nothing of splits, and so refuses nobody for a child: see Ownership.
func CheckOwn[Name string | []byte](g Group, name Name) error {
	if own := GroupOf(name, g.Count); own != g.Index && g.Index < max(1, g.Count) {
		return fmt.Errorf("%w: %q belongs to group %d of %d, and this is group %d", ErrWrongGroup, name, own, g.Count, g.Index)
	}
	return nil
}

// CheckCommands is CheckOwn for the sender of each submit and close among an edge's commands.
func (g Group) CheckCommands(commands []byte) (err error) {
	var cmd Command
	for g.Count > 1 && len(commands) > 0 && err == nil {
		commands, err = cmd.Next(commands)
		if err == nil && (cmd.Kind == KindSubmit || cmd.Kind == KindClose) {
			if err = CheckOwn(g, cmd.Name); err != nil && g.Index == 0 && cmd.isOfMQTTConsumer() {
				err = nil
			}
		}
	}
	return err
}

// isOfMQTTConsumer reports whether a command is about a consumer's MQTT session, which is in the first group whatever its name.
func (m *Command) isOfMQTTConsumer() bool {
	var s Submit
	return m.Kind == KindSubmit && !m.Gateway && m.DecodeSubmit(&s) == nil && s.MQTT != nil && len(s.Writes) == 0
}
