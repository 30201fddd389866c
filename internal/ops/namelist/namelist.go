// Package namelist reads a list of credential names: one on each line, or one
// column of a sheet saved as CSV.
package namelist

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"slices"
	"strings"
	"unicode"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/base/textfile"
	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	separators = ",;\t|"
	codeFence  = "```" // around a list that was pasted from a ticket or a chat

	// headingRows is how far down a heading may be, under a sheet's titles.
	headingRows = 20
)

// headings name the column of names unless the caller names another.
var headings = []string{"name", "names", "credential", "credentials", "gateway", "gateways"}

// A List is the names in a file, in order, each once.
type List struct {
	Names   []string
	Heading string   // of their column, if it has one
	Ignored []string // the headings of the other columns
	Titles  []string // the rows above the heading
}

type row struct {
	line  int
	cells []string
	long  []string // those that span lines, untrimmed
}

// Read reads the list in a file. See [Parse].
func Read(file, column string) (List, error) {
	text, err := textfile.Read(file)
	if err != nil {
		return List{}, err
	}
	list, err := Parse(string(text), column)
	if err != nil {
		return List{}, fmt.Errorf("%s: %w", file, err)
	}
	return list, nil
}

// Parse reads the names under the heading column or, if that is empty, under a
// heading such as "name". A list with no heading must have a single column.
func Parse(text, column string) (List, error) {
	text = strings.ReplaceAll(strings.ReplaceAll(strings.ReplaceAll(text, "\r\n", "\n"), "\r", "\n"), "\x1a", "")
	wanted := headings
	if column != "" {
		wanted = []string{strings.TrimSpace(column)}
	}
	separator, heading, at := findHeading(text, wanted)
	if at < 0 && column != "" {
		return List{}, fmt.Errorf("no column is headed %q in the first %d rows", column, headingRows)
	}
	rows, err := split(text, separator, -1)
	if err != nil {
		return List{}, err
	}
	if at < 0 {
		return bare(rows)
	}
	top := slices.IndexFunc(rows, func(r row) bool { return r.line == heading.line })
	swallowed := checkLongCells(rows, separator, at)
	titles := slices.DeleteFunc(rows[:top], row.namesSeparator)
	body := slices.DeleteFunc(rows[top+1:], func(r row) bool { return slices.EqualFunc(r.cells, heading.cells, strings.EqualFold) })
	var doubt error
	if column == "" && !strings.HasPrefix(strings.ToLower(heading.cells[at]), "name") { // no device is of the type "name"
		doubt = checkHeading(titles, heading, body, at)
	}
	if err := cmp.Or(checkTitles(titles, heading, body, at), doubt, checkOneHeading(heading, body, at),
		checkOneColumn(heading, at, wanted), swallowed); err != nil {
		return List{}, err
	}
	list := List{Heading: heading.cells[at]}
	for _, r := range titles {
		list.Titles = append(list.Titles, strings.Join(r.cells, string(separator)))
	}
	list.Names, err = collect(body, at, len(heading.cells))
	list.Ignored = slices.DeleteFunc(slices.Delete(heading.cells, at, at+1), func(cell string) bool { return cell == "" })
	return list, err
}

// findHeading returns the separator under which one of the first rows has a
// wanted cell, that row, and the cell's column. Failing that the column is -1.
func findHeading(text string, wanted []string) (separator rune, heading row, column int) {
	separator = ','
	if at := strings.IndexAny(text, separators); at >= 0 {
		separator = rune(text[at])
	}
	for _, name := range wanted {
		for _, candidate := range string(separator) + separators {
			rows, _ := split(text, candidate, headingRows)
			for _, r := range rows {
				if at := slices.IndexFunc(r.cells, func(cell string) bool { return strings.EqualFold(cell, name) }); at >= 0 {
					return candidate, r, at
				}
			}
		}
	}
	return separator, row{}, -1
}

// split returns the rows that are not blank, up to limit, with their cells
// trimmed and no empty cells at the end.
func split(text string, separator rune, limit int) ([]row, error) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord = separator, -1
	reader.TrimLeadingSpace = separator != '\t'
	var rows []row
	if limit < 0 {
		rows = make([]row, 0, strings.Count(text, "\n")+1)
	}
	for len(rows) != limit {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return rows, fmt.Errorf("not a list of names or a CSV file: %w", err)
		}
		line, _ := reader.FieldPos(0)
		filled := 0
		var long []string
		for i := range cells {
			if strings.Contains(cells[i], "\n") {
				long = append(long, cells[i])
			}
			cells[i] = strings.TrimSpace(cells[i])
			if cells[i] != "" {
				filled = i + 1
			}
		}
		if filled > 0 && !strings.HasPrefix(cells[0], codeFence) {
			rows = append(rows, row{line, cells[:filled], long})
		}
	}
	return rows, nil
}

// bare reads a list that has no heading that we know.
func bare(rows []row) (List, error) {
	const fix = `head the column of names "name", or give its heading with --column`
	if len(rows) > 0 && len(rows[0].cells) == 1 && rows[0].namesSeparator() {
		rows = rows[1:]
	}
	column := 0
	for i, r := range rows {
		if i == 0 {
			column = len(r.cells) - 1
		}
		if len(r.cells) != column+1 || strings.Join(r.cells[:column], "") != "" {
			return List{}, fmt.Errorf("line %d has several columns; %s", r.line, fix)
		}
	}
	if at := soleHeadingIn(rows, column); at >= 0 {
		return List{}, fmt.Errorf("line %d, %q, looks like a heading and not a name; %s", rows[at].line, rows[at].cells[column], fix)
	}
	names, err := collect(rows, column, column+1)
	return List{Names: names}, err
}

// oddOneOut reports whether first alone has no digit, or alone has a space.
func oddOneOut(first row, rest []row, column int) bool {
	alone := func(has func(string) bool) bool {
		return has(first.cells[column]) && !slices.ContainsFunc(rest, func(r row) bool { return has(r.cells[column]) })
	}
	return alone(func(s string) bool { return !strings.ContainsFunc(s, unicode.IsDigit) }) ||
		alone(func(s string) bool { return strings.Contains(s, " ") })
}

func collect(rows []row, column, width int) ([]string, error) {
	if len(rows) == 0 {
		return nil, errors.New("it has no names")
	}
	names := make([]string, len(rows))
	var seen flat.Index // of names, from 1; a map takes several times as long for millions
	seen.Reserve(len(rows))
	seed := maphash.MakeSeed()
	var hashes [32]uint64 // of the next names, so that their cache misses overlap
	for i, r := range rows {
		if i%len(hashes) == 0 {
			for j, next := range rows[i:min(len(rows), i+len(hashes))] {
				hashes[j] = maphash.String(seed, next.cell(column))
			}
			seen.Fetch(hashes[:])
		}
		if len(r.cells) > width {
			return nil, fmt.Errorf("line %d has more columns than the heading", r.line)
		}
		if column >= len(r.cells) || r.cells[column] == "" {
			return nil, fmt.Errorf("line %d has no name", r.line)
		}
		name := r.cells[column]
		if err := pki.CheckName(name); err != nil {
			return nil, fmt.Errorf("line %d: %w", r.line, err)
		}
		hash := hashes[i%len(hashes)]
		if first := seen.Find(hash, func(ref flat.Ref) bool { return names[ref-1] == name }); first != 0 {
			return nil, fmt.Errorf("line %d repeats %q from line %d; two devices cannot share a name", r.line, name, rows[first-1].line)
		}
		names[i] = name
		seen.Add(hash, flat.Ref(i+1))
	}
	return names, checkNames(rows, names)
}
