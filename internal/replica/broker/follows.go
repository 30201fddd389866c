package broker

import (
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Gateways' certificates are issued without the cluster, so the cluster is told of them
// afterwards, from the authority's register, by this command:
//
//	| from 8 | to: size 8, hash 8 | followers |
//
//	follower: | issued 8 | name length 1 | name | count 1 | (prefix length 1 | prefix)... |
const kindFollow = wire.KindBroker + 24

const followHeadSize = 24

// AppendFollow appends the command that tells of the followers in the register from
// one size up to a mark. It needs format 3.
func AppendFollow(dst []byte, from uint64, to RegisterMark, followers []Follower) []byte {
	body := le.AppendUint64(le.AppendUint64(le.AppendUint64(nil, from), to.Size), to.Hash)
	for _, f := range followers {
		body = append(wire.AppendText(le.AppendUint64(body, f.Issued), f.Name), byte(len(f.Prefixes)))
		for _, prefix := range f.Prefixes {
			body = wire.AppendText(body, prefix)
		}
	}
	return (&wire.Command{Kind: kindFollow, Body: body}).Append(dst)
}

// FollowsIn returns a copy of each follow command in an entry's body, and of each revocation, which may end a hold.
// The copies leave the log's RegisterMark as it is.
func FollowsIn(body []byte) (commands [][]byte) {
	for len(body) > 0 {
		var cmd wire.Command
		var err error
		if body, err = cmd.Next(body); err != nil {
			break
		}
		if cmd.Kind == kindFollow && len(cmd.Body) >= followHeadSize {
			cmd.Body = append(le.AppendUint64(nil, ^uint64(0)), cmd.Body[8:]...)
			commands = append(commands, cmd.Append(nil))
		} else if cmd.Kind == kindRevoke {
			commands = append(commands, cmd.Append(nil))
		}
	}
	return commands
}

// follow runs a follow command.
func (b *Broker) follow(body []byte) error {
	c := wire.NewCursor(body)
	from, to := c.U64(), RegisterMark{Size: c.U64(), Hash: c.U64()}
	for c.Len() > 0 {
		f := Follower{Issued: c.U64(), Name: string(c.Text())}
		for range c.U8() {
			f.Prefixes = append(f.Prefixes, string(c.Text()))
		}
		if c.Short() {
			b.entry.Malformed++
			return fmt.Errorf("%w: a follower is cut short", wire.ErrMalformed)
		}
		if err := b.topicLog.Follow(f); err != nil {
			return err
		}
	}
	b.topicLog.Register().Note(from, to)
	return nil
}
