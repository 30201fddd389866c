package volume

import (
	"cmp"
	"errors"
	"fmt"
	"iter"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Range is parts that follow one another in one object, so that one request reads them all.
type Range []Part

// Ranges groups parts, in their order, into ranges of at most about so many bytes.
func Ranges(parts []Part, most int) (ranges []Range) {
	for start, i := 0, 1; start < len(parts); i++ {
		if i == len(parts) || parts[i].Name != parts[start].Name || parts[i].Offset != parts[i-1].End() || parts[i].End()-parts[start].Offset > most {
			ranges, start = append(ranges, parts[start:i:i]), i
		}
	}
	return ranges
}

// Where returns what to ask the store for.
func (r Range) Where() (name string, offset, length int) {
	return r[0].Name, r[0].Offset, r[len(r)-1].End() - r[0].Offset
}

// An ObjectError names an object that could not be read.
type ObjectError struct {
	Name string
	Err  error
}

func (e *ObjectError) Error() string {
	if IsUnreadable(e.Err) {
		return fmt.Sprintf("%s is %v", e.Name, e.Err)
	}
	return fmt.Sprintf("reading %s: %v", e.Name, e.Err)
}

func (e *ObjectError) Unwrap() error { return e.Err }

// IsDamage reports whether an error says that an object is missing or damaged. Any other is a fault of the way to the store.
func IsDamage(err error) bool {
	return errors.Is(err, blocks.ErrMissing) || errors.Is(err, blocks.ErrDamaged)
}

// IsUnreadable is IsDamage, but also for an object that the store withholds. Asking again or elsewhere will not help either.
func IsUnreadable(err error) bool { return IsDamage(err) || errors.Is(err, blocks.ErrWithheld) }

// Open takes the store's answer, and returns one of the parts or an ObjectError. The content does not keep the answer's memory.
func (r Range) Open(part int, stored []byte, err error) (*Content, error) {
	p := &r[part]
	from := min(p.Offset-r[0].Offset, len(stored))
	var contents []byte
	var c *Content
	if err == nil {
		contents, err = p.Open(append([]byte(nil), stored[from:min(from+p.Length, len(stored))]...))
	}
	if err == nil {
		c, err = Parse(p.Kind, contents)
	}
	if err != nil {
		return nil, &ObjectError{p.Name, err}
	}
	return c, nil
}

// Direct is a Source without a cache, which reads a range of an object. It is called for up to directRequests at once.
type Direct func(name string, offset, length int) ([]byte, error)

const (
	// DirectBytes bounds one of those ranges.
	DirectBytes    = 2 << 20
	directRequests = 8
)

// Load implements Source.
func (read Direct) Load(parts ...Part) ([]*Content, error) {
	all := make([]*Content, len(parts))
	var reading errgroup.Group
	reading.SetLimit(directRequests)
	rest := all
	for _, r := range Ranges(parts, DirectBytes) {
		contents := rest[:len(r)]
		rest = rest[len(r):]
		reading.Go(func() (err error) {
			stored, failure := read(r.Where())
			for i := 0; i < len(r) && err == nil; i++ {
				contents[i], err = r.Open(i, stored, failure)
			}
			return err
		})
	}
	return all, reading.Wait()
}

// ReadFrom returns a label's entries from one of them on: at least one, and up to about so many bytes.
func ReadFrom(s Source, l *Label, op vsr.Op, bytes int64) ([]vsr.Entry, error) {
	r, err := Open(s, l)
	if err != nil {
		return nil, err
	}
	rows, err := r.RowsFrom(op)
	if err != nil || len(rows) == 0 || rows[0].First > op {
		return nil, cmp.Or(err, vsr.ErrMissing)
	}
	count := 0
	for ; count < len(rows) && bytes > 0; count++ {
		bytes -= rows[count].Bytes
	}
	entries, err := r.Entries(rows[:count]...)
	for ; IsUnreadable(err) && count > 1; entries, err = r.Entries(rows[:count]...) { // those before the damage can be given
		count /= 2
	}
	if err != nil {
		return nil, err
	}
	return entries[op-rows[0].First:], nil
}

// Blocks gives a label's entries from one op through another, a block at a time.
// It gives an error in place of a damaged block or of a missing object, and can go on after that.
func Blocks(s Source, l Label, from, through vsr.Op) iter.Seq2[[]vsr.Entry, error] {
	return func(yield func([]vsr.Entry, error) bool) {
		r, err := Open(s, &l)
		var rows []Row
		if err == nil {
			rows, err = r.Rows()
		}
		if err != nil {
			yield(nil, err)
			return
		}
		missing := ""
		for _, row := range rows {
			if row.First, row.Last = max(row.First, from), min(row.Last, through); row.First > row.Last || row.Name == missing {
				continue
			}
			entries, err := r.Entries(row)
			if errors.Is(err, blocks.ErrMissing) {
				missing = row.Name
			}
			if !yield(entries, err) {
				return
			}
		}
	}
}
