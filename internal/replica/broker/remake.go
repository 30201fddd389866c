package broker

import (
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// AppendRemake appends the command that gives an unfinished restore a name that it lacks, at the oldest record,
// or replaces an older form of it. It leaves alone a name that has been made or deleted since the history began.
func AppendRemake(dst []byte, n Name) []byte {
	kind, body := kindRemakeName, []byte(nil)
	if n.Format().Has(rule.MQTTRemadePositions) {
		kind, body = kindRemakeMQTT, append(le.AppendUint16(wire.AppendU64(nil, n.Root), uint16(len(n.Filter))), n.Filter...)
	}
	body = append(wire.AppendText(le.AppendUint16(body, n.Shares), n.Name), n.Prefix...)
	return named(kind, n.Owner, body).Append(dst)
}

// decodeRemake is the reverse of AppendRemake.
func decodeRemake(cmd *wire.Command) (n Name, whole bool) {
	c := wire.NewCursor(cmd.Body)
	switch cmd.Kind {
	case kindRemakeName:
	case kindRemakeMQTT:
		n.Root, n.Filter = c.Commit(), string(c.Bytes(int(c.U16())))
	default:
		return n, false
	}
	whole = c.Len() > 3
	n.Owner, n.Shares, n.Name = string(cmd.Name), c.U16(), string(c.Text())
	n.Prefix = string(c.Bytes(c.Len()))
	return n, whole && !c.Short()
}

// A Naming changes whenever a replica has cause to look at the Names, the directory or the splits again.
type Naming struct {
	Sum    uint64
	Unsure bool // the log may have lost some
}

// Naming returns the present one.
func (b *Broker) Naming() Naming {
	sum, unsure := b.topicLog.NamesSum()
	return Naming{sum + b.directory.Sum() + uint64(b.splits.Map.Version()), unsure}
}
