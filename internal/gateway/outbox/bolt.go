package outbox

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"slices"
)

// This file reads the pages of a bbolt database. The library itself would not
// do: it falls back to an older transaction when the newer is damaged, and
// trusts counts and page numbers that no checksum covers.
//
//	page     | number 8 | kind 2 | count 2 | overflow pages 4 | elements ... | keys and values ... |
//	meta     | magic 4 | version 4 | page size 4 | flags 4 | root 8 | sequence 8 | free list 8 | pages 8 | transaction 8 | FNV-1a 8 |
//	branch   | key at 4 | key length 4 | page 8 |
//	leaf     | flags 4 | key at 4 | key length 4 | value length 4 |
//	bucket   | root 8 | sequence 8 | if root is 0, a page |
const (
	boltMagic   = 0xED0CDAED
	boltHeader  = 16
	boltElement = 16
	boltMeta    = 64

	boltBranch   = 1
	boltLeaf     = 2
	boltFreeList = 16
)

// isBolt looks at both meta pages, so that a damaged first one is reported as such.
func isBolt(file File) bool {
	var b [4]byte
	return slices.ContainsFunc([]int64{0, 4096}, func(page int64) bool {
		_, err := file.ReadAt(b[:], page+boltHeader)
		return err == nil && le.Uint32(b[:]) == boltMagic
	}) && !hasMagic(file, 0) && !hasMagic(file, rootSize)
}

func hasMagic(file File, at int64) bool {
	b := make([]byte, len(magic))
	_, err := file.ReadAt(b, at)
	return err == nil && string(b) == magic
}

type bolt struct {
	file     File
	pageSize int64
	pages    uint64
	taken    map[uint64]bool // pages that are free or have been read
}

// openBolt returns the database's outermost bucket, or nil if no transaction was ever committed.
func openBolt(file File) (*bolt, []byte, error) {
	db := &bolt{file: file, taken: map[uint64]bool{0: true, 1: true}}
	transaction := func(meta []byte) uint64 { return le.Uint64(meta[48:]) }
	meta, err := db.meta(0)
	if err != nil || transaction(meta) == 0 { // the first commit is number 2, and goes to this page
		return nil, nil, err
	}
	db.pageSize = int64(le.Uint32(meta[8:]))
	other, err := db.meta(db.pageSize)
	if err != nil {
		return nil, nil, err
	}
	if transaction(other) > transaction(meta) {
		meta = other
	}
	db.pages = le.Uint64(meta[40:])
	list, err := db.page(le.Uint64(meta[32:]))
	if err != nil {
		return nil, nil, err
	}
	count, free := uint64(le.Uint16(list[10:])), list[boltHeader:]
	if count == 0xffff {
		count, free = le.Uint64(free), free[8:]
	}
	if le.Uint16(list[8:]) != boltFreeList || count > uint64(len(free)/8) {
		return nil, nil, ErrDamaged
	}
	for i := range count {
		db.taken[le.Uint64(free[8*i:])] = true
	}
	return db, meta[16:32], nil
}

func (db *bolt) read(size, at int64) ([]byte, error) {
	b := make([]byte, size)
	if _, err := db.file.ReadAt(b, at); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: it has been cut short", ErrDamaged)
	} else if err != nil {
		return nil, err
	}
	return b, nil
}

func (db *bolt) meta(at int64) ([]byte, error) {
	meta, err := db.read(boltMeta, at+boltHeader)
	if err != nil {
		return nil, err
	}
	sum := fnv.New64a()
	_, _ = sum.Write(meta[:boltMeta-8])
	if sum.Sum64() != le.Uint64(meta[boltMeta-8:]) {
		return nil, fmt.Errorf("%w: its last commit may have been lost", ErrDamaged)
	}
	return meta, nil
}

// page reads a page that nothing else has claimed.
func (db *bolt) page(number uint64) ([]byte, error) {
	if number >= db.pages || db.taken[number] {
		return nil, ErrDamaged
	}
	db.taken[number] = true
	header, err := db.read(boltHeader, int64(number)*db.pageSize)
	if err != nil {
		return nil, err
	}
	pages := 1 + uint64(le.Uint32(header[12:]))
	if le.Uint64(header) != number || number+pages > db.pages {
		return nil, ErrDamaged
	}
	return db.read(int64(pages)*db.pageSize, int64(number)*db.pageSize)
}

// each visits a bucket's keys and values in order.
func (db *bolt) each(bucket []byte, visit func(key, value []byte) error) error {
	switch {
	case len(bucket) >= 16+boltHeader && le.Uint64(bucket) == 0:
		return db.eachIn(bucket[16:], visit)
	case len(bucket) != 16:
		return ErrDamaged
	}
	return db.eachUnder(le.Uint64(bucket), visit)
}

func (db *bolt) eachUnder(number uint64, visit func(key, value []byte) error) error {
	page, err := db.page(number)
	if err != nil {
		return err
	}
	return db.eachIn(page, visit)
}

// eachIn requires the keys and values to lie end to end after the elements, and
// zeros after them, as bbolt writes them. So a wrong count cannot hide any.
func (db *bolt) eachIn(page []byte, visit func(key, value []byte) error) error {
	kind, count := le.Uint16(page[8:]), int(le.Uint16(page[10:]))
	next := int64(boltHeader + count*boltElement)
	if kind != boltBranch && kind != boltLeaf || next > int64(len(page)) {
		return ErrDamaged
	}
	for i := range count {
		start := boltHeader + i*boltElement
		field := func(i int) int64 { return int64(le.Uint32(page[start+4*i:])) }
		at, key, value := field(1), field(2), field(3)
		if kind == boltBranch {
			at, key, value = field(0), field(1), 0
		}
		if int64(start)+at != next || next+key+value > int64(len(page)) {
			return ErrDamaged
		}
		var err error
		if kind == boltBranch {
			err = db.eachUnder(le.Uint64(page[start+8:]), visit)
		} else {
			err = visit(page[next:][:key], page[next+key:][:value])
		}
		next += key + value
		if err != nil {
			return err
		}
	}
	if slices.ContainsFunc(page[next:], func(b byte) bool { return b != 0 }) {
		return ErrDamaged
	}
	return nil
}
