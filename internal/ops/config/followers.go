package config

import (
	"bytes"
	"errors"
	"io"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/pki"
)

// A RegisterMark stands for the start of a register: so many bytes, which have this hash.
type RegisterMark struct {
	Size uint64 `json:"size"`
	Hash uint64 `json:"hash,string"`
}

// followerBytes is about how much of the register one call of tell covers, in
// lines that it is told of.
const followerBytes = 128 << 10

// followField is in the line of every grant that has a prefix to follow. JSON escapes
// the quotes of a prefix that looks like it.
var followField = []byte(`,"follow":[`)

// HasFollowers reports whether the register has a gateway with a prefix to follow.
func (c Cluster) HasFollowers() (bool, error) {
	found := errors.New("found")
	err := c.eachRegisterLine(func(line []byte) error {
		if bytes.Contains(line, followField) {
			return found
		}
		return nil
	})
	if errors.Is(err, found) {
		return true, nil
	}
	return false, err
}

// Followers goes through the grants that give a gateway prefixes to follow, or take
// them away, a piece of the register at a time. It begins after told, or at the start
// if this register does not begin as told says.
func (c Cluster) Followers(told RegisterMark, tell func(from uint64, to RegisterMark, grants []Grant) error) error {
	from, complete, err := c.resumeAt(told)
	if err != nil || complete {
		return err
	}
	var at RegisterMark
	var grants []Grant
	hash, following, pending := xxh3.New(), map[string]bool{}, 0
	flush := func() error {
		at.Hash = hash.Sum64()
		err := tell(from, at, grants)
		from, grants, pending = at.Size, nil, 0
		return err
	}
	err = c.eachRegisterLine(func(line []byte) error {
		_, _ = hash.Write(line)
		at.Size += uint64(len(line))
		name, text, _ := bytes.Cut(line, []byte("\t"))
		if bytes.Contains(text, followField) {
			following[string(name)] = true
		}
		if at.Size <= from || !following[string(name)] {
			return nil
		}
		g, err := parseGrant(name, text)
		if err != nil || g.Role != pki.RoleGateway {
			return err
		}
		grants, pending = append(grants, g), pending+len(line)
		if pending < followerBytes {
			return nil
		}
		return flush()
	})
	if err != nil || len(grants) == 0 {
		return err
	}
	return flush()
}

// resumeAt returns how much of the register a mark stands for, and whether that is all of it.
func (c Cluster) resumeAt(told RegisterMark) (size uint64, complete bool, err error) {
	hash, complete := xxh3.New(), true
	err = c.eachRegisterLine(func(line []byte) error {
		if size >= told.Size {
			complete = false
			return io.EOF
		}
		size += uint64(len(line))
		_, _ = hash.Write(line)
		return nil
	})
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, false, err
	}
	if size != told.Size || hash.Sum64() != told.Hash {
		return 0, false, nil
	}
	return size, complete, nil
}
