package catalog

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// The names of a backup's objects. Those of a chain's pieces sort by their last entries.
const (
	// Name has the catalog of version Single, and later a Signpost.
	Name = "catalog"
	// SpareName is a recent copy of such a catalog, which lists no object that has been deleted.
	SpareName = "catalog.spare"
	// DamageName has what "backup verify" last found.
	DamageName = "damage"
	// StatementName has the authority's statement that the cluster is replaced.
	StatementName = "replaced.pem"

	LogPrefix     = "log/"
	StatePrefix   = "state/"
	FactsPrefix   = "facts/"
	RevokedPrefix = "revoked/"
	VolumePrefix  = "volumes/" // their heads
	PagesPrefix   = "pages/"   // their tables and indexes
	CopyPrefix    = "copies/"  // entries that were stored again, for a volume that the archive lacked
	HoldPrefix    = "holds/"

	pieceFormat   = "%06d/%011d/%016d-%016d-%015d"       // chain, folder, last op, first op, time
	tagFormat     = "-%03d-%016x"                        // group, tag
	partFormat    = StatePrefix + "%06d/%016d-%08x-%05d" // chain, op, id, part
	factsFormat   = FactsPrefix + "%03d-%010d"           // group, number
	revokedFormat = RevokedPrefix + "%03d-%010d"         // group, number

	opsPerFolder = 100_000
)

// A Piece is an object that has consecutive entries, or pages of a volume about them. Two may overlap, if a crash kept one from being listed.
type Piece struct {
	Prefix      string // one of PiecePrefixes; empty for LogPrefix
	Chain       int
	First, Last vsr.Op
	Latest      time.Time // none of its records is later
	// From format 7 on it is in blocks, and a Tag is drawn for each try to store it. So no late request can change its bytes.
	Group int
	Tag   uint64
}

// PiecePrefixes are those of the objects that a Piece names.
var PiecePrefixes = []string{VolumePrefix, PagesPrefix, CopyPrefix, LogPrefix}

// Numbered returns the name of one of a volume's objects. They are numbered in place of a time, so the head's says how many came before it.
func (p Piece) Numbered(number int64) Piece {
	p.Latest = time.UnixMilli(number).UTC()
	return p
}

// The objects of one volume share a Tag, and so do its entries if they were stored again for it. One bit says so.
const copiedTag = 2

// NewTag makes one of random bits.
func NewTag(random uint64, copied bool) uint64 {
	if copied {
		return random | copiedTag | 1
	}
	return random&^copiedTag | 1
}

// Copied reports whether the entries of the volume whose head this is lie under CopyPrefix.
func (p Piece) Copied() bool { return p.Tag&copiedTag != 0 }

// Name returns that of its object.
func (p Piece) Name() string {
	name := cmp.Or(p.Prefix, LogPrefix) + fmt.Sprintf(pieceFormat, p.Chain, p.Last/opsPerFolder, p.Last, p.First, max(0, p.Latest.UnixMilli()))
	if p.Tag != 0 {
		name += fmt.Sprintf(tagFormat, p.Group, p.Tag)
	}
	return name
}

// ParsePiece is the reverse of Piece.Name.
func ParsePiece(name string) (p Piece, ok bool) {
	var folder, millis int64
	kind, rest, _ := strings.Cut(name, "/")
	fields, _ := fmt.Sscanf(rest, pieceFormat+tagFormat, &p.Chain, &folder, &p.Last, &p.First, &millis, &p.Group, &p.Tag)
	p.Prefix, p.Latest = kind+"/", time.UnixMilli(millis).UTC()
	return p, fields > 0 && slices.Contains(PiecePrefixes, p.Prefix) && p.First <= p.Last && p.Group >= 0 && p.Name() == name
}

// PiecesFrom returns the prefix of a chain's pieces of log, and a name after which are just those that end at an op or later.
func PiecesFrom(chain int, op vsr.Op) (prefix, after string) {
	return ObjectsFrom(LogPrefix, chain, op)
}

// ObjectsFrom is PiecesFrom for any of PiecePrefixes.
func ObjectsFrom(kind string, chain int, op vsr.Op) (prefix, after string) {
	prefix = fmt.Sprintf("%s%06d/", kind, chain)
	return prefix, fmt.Sprintf("%s%011d/%016d", prefix, op/opsPerFolder, op)
}

// PartName returns that of one part of a base's checkpoint.
func PartName(chain int, b Base, part int) string {
	return fmt.Sprintf(partFormat, chain, b.Op, b.ID, part)
}

func parsePart(name string) (chain int, b Base, ok bool) {
	var part int
	_, err := fmt.Sscanf(name, partFormat, &chain, &b.Op, &b.ID, &part)
	return chain, b, err == nil && PartName(chain, b, part) == name
}

// Name returns that of the hold's object, for one group of its cluster. It depends on the claims, so no name is used for two contents.
func (h Hold) Name(group int) string {
	return fmt.Sprintf("%s%s-%03d-%016x", HoldPrefix, h.Cluster, group, xxh3.Hash(fmt.Append(nil, h.Claims)))
}

// Release 0.7.0 gave a hold's name no hash.
var holdName = regexp.MustCompile(`^` + HoldPrefix + `\w+-\d{3}(-[0-9a-f]{16})?$`)

// IsHoldName tells a Hold from a stray file, and from the empty object with which some stores mark a folder.
func IsHoldName(name string) bool { return holdName.MatchString(name) }

// FactsName returns that of the object which Group.Facts numbers.
func FactsName(group, number int) string { return fmt.Sprintf(factsFormat, group, number) }

// RevokedName returns that of the object which Group.Revoked numbers.
func RevokedName(group, number int) string { return fmt.Sprintf(revokedFormat, group, number) }

// parseNumbered reads a name in factsFormat or revokedFormat.
func parseNumbered(format, name string) (group, number int, ok bool) {
	_, err := fmt.Sscanf(name, format, &group, &number)
	return group, number, err == nil && group >= 0 && fmt.Sprintf(format, group, number) == name
}
