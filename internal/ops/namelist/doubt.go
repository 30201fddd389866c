package namelist

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// A list's heading and titles are found by guessing. These checks refuse a list in
// which a wrong guess would leave out a device, or make one of a row that is none.

const headingWords = `site|location|region|customer|owner|serial|model|type|role|status|description|notes?|comments?|topics?|prefix|ip|ipv[46]|mac|address|id|no\.?|number|name`

// listed is what a list may be of.
const listed = `(device|gateway|credential|consumer|client|host|unit|asset|site|location|serial)`

var (
	digits = regexp.MustCompile(`[0-9]+`)
	date   = regexp.MustCompile(`^([0-9]{4}-[0-9]{2}-[0-9]{2}|[0-9]{1,2}[./][0-9]{1,2}[./][0-9]{4})$`)
	// A spreadsheet shows, and saves, a long serial number like 1.23457E+14.
	rounded      = regexp.MustCompile(`^[0-9]([.,][0-9]+)?[Ee]\+[0-9]+$`)
	usualHeading = regexp.MustCompile(`(?i)^(#|((` + headingWords + `)([ _-]|$))+)$`)
	// A single column is also headed by what it lists.
	soleHeading = regexp.MustCompile(`(?i)^((` + headingWords + `|` + listed + `(name|id|number)?s?|names|ids)([ _-]|$))+$`)
	// Markdown draws a line under a heading.
	rule = regexp.MustCompile(`^(:-+:?|-+:|-{3,}|={3,})$`)
	// A spreadsheet may name its separator in a first line, such as "sep=;".
	separatorNote = regexp.MustCompile(`^sep=\W*$`)
	// A sheet's last row may add up the others.
	totals = regexp.MustCompile(`(?i)^(((grand |sub-?)?totals?|sum|count)(:.*| [0-9]+( .*)?)?|\(?[0-9]+ (rows?|records?|devices?)( \w+)?\)?)$`)
)

// shape is a cell with its numbers left out, so that "Pump 7" and "Pump 12" have the same.
func shape(cell string) string { return digits.ReplaceAllString(cell, "0") }

func hasDigit(cell string) bool {
	return strings.ContainsFunc(cell, func(c rune) bool { return c >= '0' && c <= '9' })
}

func (r row) cell(column int) string {
	if column < len(r.cells) {
		return r.cells[column]
	}
	return ""
}

func (r row) namesSeparator() bool { return separatorNote.MatchString(r.cells[0]) }

// soleHeadingIn returns the row that looks like the heading of a single column, or -1.
// Below the first row, that needs names under it and only titles above.
func soleHeadingIn(rows []row, column int) int {
	for i, r := range rows[:min(len(rows), headingRows)] {
		if soleHeading.MatchString(strings.TrimRight(r.cells[column], " #:")) &&
			(i == 0 || i < len(rows)-1 && checkTitles(rows[:i], r, rows[i+1:], column) == nil) {
			return i
		}
	}
	if len(rows) > 1 && oddOneOut(rows[0], rows[1:], column) {
		return 0
	}
	return -1
}

// checkTitles refuses rows above the heading that may be devices.
func checkTitles(titles []row, heading row, body []row, column int) error {
	if len(titles) == 0 {
		return nil
	}
	shapes := map[string]bool{}
	for _, r := range body {
		shapes[shape(r.cell(column))] = true
	}
	width, tabular := len(heading.cells), 0
	for _, r := range titles {
		value := r.cell(column)
		if value == "" || date.MatchString(value) {
			continue
		}
		word := !strings.Contains(value, " ")
		if len(r.cells) >= width && (word || width > 1) {
			tabular++ // one such row may be a title, but two are a table
		}
		if tabular > 1 || shapes[shape(value)] || word && (digits.MatchString(value) || width == 1 && value == strings.ToLower(value)) {
			return fmt.Errorf("line %d, %q, looks like a name, but line %d, %q, like the heading; a list has one heading, above all its names",
				r.line, value, heading.line, heading.cells[column])
		}
	}
	return nil
}

// checkHeading refuses a heading that may be a device's row, which has a word such as "gateway" for the device's type.
func checkHeading(titles []row, heading row, body []row, column int) error {
	const fix = `head the column of names "name", or give its heading with --column`
	likeADevice := func(cell string) error {
		return fmt.Errorf("line %d has %q, like a heading, but also %q, like a device; %s", heading.line, heading.cells[column], cell, fix)
	}
	for i, cell := range heading.cells {
		if len(body) == 0 || !digits.MatchString(cell) {
			continue
		}
		below := body[0].cell(i)
		alike := len(cell) == len(below) && digits.MatchString(below) && strings.Count(cell, " ") == strings.Count(below, " ")
		if alike || shape(cell) == shape(below) {
			return likeADevice(cell)
		}
	}
	for _, r := range titles {
		if len(r.cells) > 1 && len(r.cells) >= len(heading.cells) {
			return fmt.Errorf("line %d has %q, like a heading, but line %d may be the heading; %s", heading.line, heading.cells[column], r.line, fix)
		}
	}
	// "north,gateway,customer" has the form of "site,gateway,customer", so only the words can tell a heading from a device.
	for i, cell := range heading.cells {
		if i != column && cell != "" && !usualHeading.MatchString(cell) {
			return likeADevice(cell)
		}
		if at := slices.IndexFunc(body, func(r row) bool { return r.cell(i) != "" }); cell == "" && at >= 0 {
			return fmt.Errorf("line %d has %q, like a heading, but nothing above %q of line %d; %s", heading.line, heading.cells[column], body[at].cell(i), body[at].line, fix)
		}
	}
	return nil
}

// checkOneHeading refuses a second heading that differs from the first.
func checkOneHeading(heading row, body []row, column int) error {
	words := slices.Concat(headings, heading.cells)
	for _, r := range body {
		if hasDigit(r.cell(column)) && !strings.EqualFold(r.cell(column), heading.cells[column]) {
			continue
		}
		known := map[string]bool{}
		for _, cell := range r.cells {
			if cell != "" && slices.ContainsFunc(words, func(word string) bool { return strings.EqualFold(cell, word) }) {
				known[strings.ToLower(cell)] = true
			}
		}
		if len(known) > 1 || strings.EqualFold(r.cell(column), heading.cells[column]) {
			return fmt.Errorf("line %d looks like a heading, and so does line %d; a list has one heading, above all its names", r.line, heading.line)
		}
	}
	return nil
}

// checkOneColumn refuses a heading in which a second column could have the names.
func checkOneColumn(heading row, column int, wanted []string) error {
	for i, cell := range heading.cells {
		if i != column && slices.ContainsFunc(wanted, func(word string) bool { return strings.EqualFold(cell, word) }) {
			return fmt.Errorf("line %d has the headings %q and %q, and either may be that of the names; choose one with --column, or rename the other",
				heading.line, heading.cells[min(i, column)], heading.cells[max(i, column)])
		}
	}
	return nil
}

// checkLongCells refuses a cell of several lines that may have swallowed rows. Two ditto marks, or any two stray quotation marks, make one.
func checkLongCells(rows []row, separator rune, column int) error {
	shapes := sync.OnceValue(func() map[string]bool {
		shapes := map[string]bool{}
		for _, r := range rows {
			shapes[shape(r.cell(column))] = true
		}
		return shapes
	})
	readsAsRow := func(line string) bool {
		cells := strings.Split(line, string(separator))
		name := strings.TrimSpace(row{cells: cells}.cell(column))
		return name != "" && (shapes()[shape(name)] || len(cells) > 1 && !strings.Contains(name, " "))
	}
	for _, r := range rows {
		for _, cell := range r.long {
			lines := strings.Split(cell, "\n")
			first, _, _ := strings.Cut(lines[0], string(separator))
			if strings.TrimSpace(first) == "" && strings.ContainsRune(cell, separator) || slices.ContainsFunc(lines[1:], readsAsRow) {
				return fmt.Errorf("line %d has a quotation mark that makes one cell of %.60q, which may hide other rows; "+
					"write out any ditto marks, or put that cell on one line", r.line, cell)
			}
		}
	}
	return nil
}

// checkNames refuses what a sheet or an export holds beside its names.
func checkNames(rows []row, names []string) error {
	allMarked := !slices.ContainsFunc(names, func(name string) bool { return name[0] != '#' })
	last := len(names) - 1
	othersAreWords := last > 0 && !slices.ContainsFunc(names[:last], func(name string) bool { return strings.Contains(name, " ") })
	for i, name := range names {
		var what string
		switch { // each pattern follows a quicker test, since a list may have millions of names
		case strings.Contains(name, "+") && rounded.MatchString(name):
			return fmt.Errorf("line %d: %q is a number that a spreadsheet has rounded; format the column as text and save it again", rows[i].line, name)
		case strings.HasPrefix(name, "# ") || name[0] == '#' && !allMarked:
			what = "a comment or a spreadsheet's error"
		case !hasDigit(name) && rule.MatchString(name):
			what = "a ruled line"
		case (!hasDigit(name) || strings.ContainsAny(name, " :")) && totals.MatchString(name):
			what = "a row of totals"
		case i == last && othersAreWords && strings.Count(name, " ") > 2:
			what = "a footer"
		default:
			continue
		}
		return fmt.Errorf("line %d, %q, looks like %s and not a name; remove it", rows[i].line, name, what)
	}
	return nil
}
