package wire

import (
	"fmt"
	"strconv"
	"strings"
)

// A consumer's MQTT session is in the first group, which makes and deletes each subscription's position with it.
// The subscription has a position in every other group too, called a branch. A branch is tied to the commit number
// at which the first group's position was made, so a later subscription with the same filter never takes it for its own.

// KindMQTTPositions, from format 5, lists the positions of consumers' MQTT subscriptions, and changes nothing. Its body is
// the name after which to begin, or empty. The MQTT part of its Answer has up to MaxMQTTPositions of them, in order of name.
const KindMQTTPositions Kind = 20

// MaxMQTTPositions keeps that part within its 64 KiB.
const MaxMQTTPositions = 200

// MQTTBranch names the branch of a position that was made at a commit number. In a group that
// has inherited the position through a split, the inherited copy is the branch, under the position's own name.
func MQTTBranch(position string, made Commit) string { return fmt.Sprintf("%s@%d", position, made) }

// ParseMQTTBranch is the reverse of MQTTBranch.
func ParseMQTTBranch(name string) (position string, made Commit, ok bool) {
	position, number, _ := strings.Cut(name, "@")
	n, err := strconv.ParseUint(number, 10, 64)
	return position, Commit(n), err == nil && IsMQTTPosition(position)
}

// An MQTTListed is a position that KindMQTTPositions lists.
//
//	| made 8 | name length 1 | name | owner length 1 | owner |
type MQTTListed struct {
	Made        Commit
	Name, Owner string
}

// Append appends the entry.
func (m *MQTTListed) Append(b []byte) []byte {
	return AppendText(AppendText(AppendU64(b, m.Made), m.Name), m.Owner)
}

// DecodeMQTTPositions reads the entries of one answer.
func DecodeMQTTPositions(part []byte) (list []MQTTListed, err error) {
	c := NewCursor(part)
	for c.Len() > 0 {
		list = append(list, MQTTListed{c.Commit(), string(c.Text()), string(c.Text())})
	}
	return list, c.Finish("a list of MQTT positions")
}
