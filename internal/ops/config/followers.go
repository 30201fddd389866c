package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"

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

// holdNote begins a line of the register that says that the cluster is about to be asked
// to hold records for a gateway. A time and the name follow. It has no tab, and so is no grant.
const holdNote = "# hold "

// NoteHolds records that the cluster may hold records for these names from a time on. It is
// then told of their next certificates, even if this command issues none and those follow nothing.
func (c Cluster) NoteHolds(names []string, since uint64) error {
	return appendLines(c.authorityFile(registerFile), func(out io.Writer) {
		for _, name := range names {
			fmt.Fprintf(out, "%s%d %s\n", holdNote, since, name)
		}
	})
}

func parseHoldNote(line []byte) (name string, since uint64, ok bool) {
	note, ok := bytes.CutPrefix(line, []byte(holdNote))
	if !ok || bytes.ContainsRune(note, '\t') {
		return "", 0, false
	}
	time, rest, _ := bytes.Cut(bytes.TrimRight(note, "\r\n"), []byte(" "))
	since, err := strconv.ParseUint(string(time), 10, 64)
	return string(rest), since, err == nil
}

// UnfinishedHolds returns the time of each noted hold that no gateway's certificate has followed, by name.
func (c Cluster) UnfinishedHolds() (map[string]uint64, error) {
	holds := map[string]uint64{}
	err := c.eachRegisterLine(func(line []byte) error {
		if name, since, ok := parseHoldNote(line); ok {
			holds[name] = since
		} else if name, text, _ := bytes.Cut(line, []byte("\t")); holds[string(name)] != 0 {
			g, err := parseGrant(name, text)
			if g.Role == pki.RoleGateway {
				delete(holds, g.Name)
			}
			return err
		}
		return nil
	})
	return holds, err
}

// HasFollowers reports whether the register has a gateway with a prefix to follow, or the note of a hold.
func (c Cluster) HasFollowers() (bool, error) {
	found := errors.New("found")
	err := c.eachRegisterLine(func(line []byte) error {
		if bytes.Contains(line, followField) || bytes.HasPrefix(line, []byte(holdNote)) {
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
//
// It goes on past damaged lines, and then returns a *DamagedFollowersError. No mark
// passes such a line, so it is met again until it is mended.
func (c Cluster) Followers(told RegisterMark, tell func(from uint64, to RegisterMark, grants []Grant) error) error {
	from, complete, err := c.resumeAt(told)
	if err != nil || complete {
		return err
	}
	var at, mark RegisterMark
	if from > 0 {
		mark = told
	}
	var damaged DamagedFollowersError
	var grants []Grant
	hash, following, pending, number := xxh3.New(), map[string]bool{}, 0, 0
	flush := func() error {
		if damaged.first == nil {
			mark = RegisterMark{Size: at.Size, Hash: hash.Sum64()}
		}
		err := tell(from, mark, grants)
		from, grants, pending = mark.Size, nil, 0
		return err
	}
	err = c.eachRegisterLine(func(line []byte) error {
		number++
		_, _ = hash.Write(line)
		at.Size += uint64(len(line))
		if name, _, ok := parseHoldNote(line); ok {
			following[name] = true
			return nil
		}
		name, text, _ := bytes.Cut(line, []byte("\t"))
		if bytes.Contains(text, followField) {
			following[string(name)] = true
		}
		if at.Size <= from || !following[string(name)] {
			return nil
		}
		g, err := parseGrant(name, text)
		if err != nil {
			damaged.Names = append(damaged.Names, g.Name)
			damaged.first = cmp.Or(damaged.first, fmt.Errorf("%s: line %d %w", c.authorityFile(registerFile), number, err))
		}
		if err != nil || g.Role != pki.RoleGateway {
			return nil
		}
		grants, pending = append(grants, g), pending+len(line)
		if pending < followerBytes {
			return nil
		}
		return flush()
	})
	if err == nil && len(grants) > 0 {
		err = flush()
	}
	if err == nil && damaged.first != nil {
		return &damaged
	}
	return err
}

// A DamagedFollowersError names the gateways whose lines of the register cannot be read.
type DamagedFollowersError struct {
	Names []string
	first error
}

func (e *DamagedFollowersError) Error() string { return e.first.Error() }

func (e *DamagedFollowersError) Unwrap() error { return e.first }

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
