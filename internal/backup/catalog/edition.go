package catalog

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
)

// EditionPrefix is that of the catalogs of version Numbered, and of their writers' claims.
const EditionPrefix = "catalogs/"

// The names count down from these, so the newest sorts first. A listing then never has to pass over the deleted ones.
const (
	lastTerm   = 9_999_999_999
	lastSerial = 999_999_999_999
)

// An Edition is one stored catalog, or with Serial 0 a claim: an empty object with which a writer ends all lower terms.
// Of two writers that claim one term, that whose name sorts first has the higher.
type Edition struct {
	Term   int64
	Writer string
	Serial int64
}

// Name returns that of its object.
func (e Edition) Name() string {
	return fmt.Sprintf(EditionPrefix+"%010d-%s-%012d", lastTerm-e.Term, e.Writer, lastSerial-e.Serial)
}

// IsClaim reports that it holds no catalog.
func (e Edition) IsClaim() bool { return e.Serial == 0 }

// ParseEdition is the reverse of Edition.Name.
func ParseEdition(name string) (e Edition, ok bool) {
	parts := strings.Split(strings.TrimPrefix(name, EditionPrefix), "-")
	if len(parts) != 3 {
		return e, false
	}
	term, _ := strconv.ParseInt(parts[0], 10, 64)
	serial, _ := strconv.ParseInt(parts[2], 10, 64)
	e = Edition{lastTerm - term, parts[1], lastSerial - serial}
	return e, e.Term > 0 && e.Serial >= 0 && e.Name() == name
}

// keptEditions are the newest catalog, and the spare that takes its place if it is damaged.
const keptEditions = 2

// Surplus returns those of a listing that anybody may delete. It spares the first, which is what ends lower terms.
func Surplus(listed []Edition) (surplus []Edition) {
	catalogs := 0
	for i, e := range listed {
		if !e.IsClaim() {
			catalogs++
		}
		if i > 0 && (e.IsClaim() || catalogs > keptEditions) {
			surplus = append(surplus, e)
		}
	}
	return surplus
}

// Signpost returns what the object Name holds once a backup's catalogs are numbered.
//
// Release 0.6.0 cannot parse the date, and quotes it in its error. Its "promote" refuses a standby whose error has those last words.
func (c *Catalog) Signpost() []byte {
	const words = "the catalog has moved to " + EditionPrefix + ", which this program cannot read, so upgrade it"
	return fmt.Appendf(nil, `{"version":%d,"origin":%q,"signpost":true,"groups":[{"born":%q}]}`, Numbered, c.Origin, words)
}

// A Label is what both a catalog and a Signpost say of themselves.
type Label struct {
	Origin   string `json:"origin"`
	Signpost bool   `json:"signpost"`
}

// LabelOf returns the zero Label for any other text.
func LabelOf(text []byte) (l Label) {
	_ = json.Unmarshal(text, &l)
	return l
}
