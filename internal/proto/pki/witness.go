package pki

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// While no signer runs, replicas state the date in the authority's place. Each signs this message:
//
//	| the client's nonce | the date in Unix seconds 8 |
const datePurpose = "harrowgate date"

// DateWitnesses is how many replicas of one group must do so at most. That is most of the largest group.
const DateWitnesses = wire.MaxReplicas/2 + 1

// WitnessDate returns a replica's statement. One on a spare's certificate makes none, since a client cannot check its seat.
func (c *Credential) WitnessDate(nonce []byte, date time.Time) ([]byte, error) {
	if c.Spare != nil {
		return nil, errors.New("a replica on a spare's certificate is no witness")
	}
	return c.Sign(datePurpose, binary.LittleEndian.AppendUint64(slices.Clip(nonce), uint64(date.Unix())))
}

// WitnessedDate returns the latest date in some statements that a cluster's replicas have made for a nonce.
func (c *Credential) WitnessedDate(cluster [16]byte, statements [][]byte, nonce []byte) (latest time.Time, _ error) {
	type set struct {
		group  wire.Group
		lineup int
	}
	member := &Credential{Identity: Identity{Cluster: cluster}, trust: c.Current().trust} // c may be from before a salvage
	sets, names, needed := map[set]bool{}, map[string]bool{}, 1
	for _, signed := range statements {
		if len(signed) < 8 {
			return latest, errNotWitnessed
		}
		date := time.Unix(int64(binary.LittleEndian.Uint64(signed[len(signed)-8:])), 0)
		// A certificate that had ended before c's began may have been thrown away with its key.
		signer, message, err := member.Verify(datePurpose, signed, time.Unix(max(date.Unix(), c.Current().Began().Unix()), 0))
		if err != nil || signer.Role != RoleReplica || signer.Spare != nil || len(message) != len(nonce)+8 || !bytes.HasPrefix(message, nonce) {
			return latest, errors.Join(errNotWitnessed, err)
		}
		sets[set{signer.Group, signer.Lineup}], names[signer.Name] = true, true
		needed = max(needed, cmp.Or(signer.Among, wire.MaxReplicas)/2+1)
		if date.After(latest) {
			latest = date
		}
	}
	if len(sets) != 1 || len(names) < needed {
		return latest, errNotWitnessed
	}
	return latest, nil
}

var errNotWitnessed = errors.New("the answer is not a statement of the date by most replicas of one group")
