package backup

import (
	"encoding/json"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
)

// SetPieceBytes has a writer make small objects.
func (w *Writer) SetPieceBytes(n int) { w.pace = newPace(n) }

// SkipCourtesy has a writer answer another's claim at once.
func (w *Writer) SkipCourtesy() { w.courtesy = 0 }

// Finish reports whether a backup that does not follow ends, and how, once every group has caught up.
func Finish(all *catalog.Catalog) (ends bool, err error) {
	f := finish{done: map[int]bool{}}
	for group := range all.Groups {
		ends, err = f.reach(group, true, all)
	}
	return ends, err
}

// For FuzzParse.
var (
	ParseFacts = parseFacts
	FactsBytes = Facts.bytes
)

// SetShape has a writer make volumes of small parts.
func (w *Writer) SetShape(s volume.Shape) { w.shape = s }

// DamageReport returns the object that Archive.Report stores for some damage.
func DamageReport(d catalog.Damage) []byte {
	text, _ := json.Marshal(findings{Damage: []catalog.Damage{d}})
	sealed, _ := bucket.Seal(catalog.DamageName, text)
	return sealed
}

// SuspectsLosses reports whether the archive is to be listed before its day.
func (w *Writer) SuspectsLosses() bool { return w.losses.suspected.Load() }
