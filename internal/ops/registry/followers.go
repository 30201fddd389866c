package registry

import (
	"bytes"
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
func (folder Folder) NoteHolds(names []string, since uint64) error {
	return appendLines(folder.file(RegisterFile), func(out io.Writer) {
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

// unfinishedHolds has the time of each noted hold that no gateway's certificate has followed, by name.
type unfinishedHolds map[string]uint64

// gatewayField is in the line of every gateway's grant.
var gatewayField = []byte(`"role":"gateway"`)

func (h unfinishedHolds) take(line []byte) {
	if name, since, ok := parseHoldNote(line); ok {
		h[name] = since
	} else if name, text, _ := bytes.Cut(line, []byte("\t")); h[string(name)] != 0 && bytes.Contains(text, gatewayField) {
		delete(h, string(name))
	}
}

// UnfinishedHolds returns the time of each noted hold that no gateway's certificate has followed, by name.
func (folder Folder) UnfinishedHolds() (map[string]uint64, error) {
	var holds unfinishedHolds
	err := folder.readRegister(func(r *registerReader) error {
		holds = r.index.holds()
		return r.eachUnindexed(func(line []byte) error {
			holds.take(line)
			return nil
		})
	})
	return holds, err
}

// HasFollowers reports whether the register has a gateway with a prefix to follow, or the note of a hold.
func (folder Folder) HasFollowers() (found bool, err error) {
	err = folder.readRegister(func(r *registerReader) error {
		found = r.index.Followed > 0 || len(r.index.holds()) > 0
		return r.eachUnindexed(func(line []byte) error {
			if found = found || bytes.Contains(line, followField) || bytes.HasPrefix(line, []byte(holdNote)); found {
				return io.EOF
			}
			return nil
		})
	})
	return found, err
}

// RegisterBeginsWith reports whether the register has all that a mark stands for.
func (folder Folder) RegisterBeginsWith(mark RegisterMark) (has bool, err error) {
	err = folder.readRegister(func(r *registerReader) error {
		has = mark.Size == 0 || mark == r.index.Mark || hashOf(r, 0, int64(mark.Size)).Sum64() == mark.Hash
		return nil
	})
	return has, err
}

// Followers goes through the grants that give a gateway prefixes to follow, or take
// them away, a piece of the register at a time. It begins after told, or at the start
// if this register does not begin as told says.
//
// It goes on past damaged lines, and then returns a *DamagedFollowersError. No mark
// passes such a line, so it is met again until it is mended.
func (folder Folder) Followers(told RegisterMark, tell func(from uint64, to RegisterMark, grants []Grant) error) error {
	return folder.readRegister(func(r *registerReader) error { return r.followers(told, tell) })
}

func (r *registerReader) followers(told RegisterMark, tell func(from uint64, to RegisterMark, grants []Grant) error) error {
	// The lines before start are neither told nor hashed, unless a later one is told.
	start, mark := r.index.Size, told
	if told != r.index.Mark || int64(told.Size) < r.index.Followed {
		if hashOf(r, 0, int64(told.Size)).Sum64() != told.Hash {
			mark = RegisterMark{}
		}
		if int64(mark.Size) < r.index.Followed {
			start = int64(mark.Size)
		}
	}
	from, at := mark.Size, uint64(start)
	var damaged DamagedFollowersError
	var grants []Grant
	hash, hashed, following, pending := xxh3.New(), int64(0), map[string]bool{}, 0
	flush := func() error {
		if damaged.first == nil {
			hashMore(hash, r, hashed, int64(at))
			mark, hashed = RegisterMark{Size: at, Hash: hash.Sum64()}, int64(at)
		}
		err := tell(from, mark, grants)
		from, grants, pending = mark.Size, nil, 0
		return err
	}
	err := r.each(start, func(line []byte) error {
		at += uint64(len(line))
		if name, _, ok := parseHoldNote(line); ok {
			following[name] = true
			return nil
		}
		name, text, _ := bytes.Cut(line, []byte("\t"))
		if bytes.Contains(text, followField) {
			following[string(name)] = true
		}
		if at <= from || !following[string(name)] && !r.index.hasFollowed(name, start) {
			return nil
		}
		g, err := parseGrant(name, text)
		if err != nil {
			damaged.Names = append(damaged.Names, g.Name)
			if damaged.first == nil {
				damaged.first = r.explain(int64(at)-int64(len(line)), err)
			}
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
