package registry

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/bbolt"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

const (
	// A handshake that ends within copySlack of its holder's move was under way before that.
	copySlack = time.Second
	// One that ends within slowHandshake of it may have been, on a bad link.
	slowHandshake = 5 * time.Minute
	// maxCopies bounds each list of a Copies.
	maxCopies = 1024
	// maxRuns bounds the entries there of one certificate on one host. Each start of a program without a credential file makes one.
	maxRuns = 16
)

// copiesBucket, in signedFile, has the Copies of each name and role.
var copiesBucket = []byte("copies")

// begunBucket has a key for each authority that BeginCopies was given.
var begunBucket = []byte("begun")

// receiptsBucket has the count of each renewal.Receipt's series, up to which the file lacks no write.
var receiptsBucket = []byte("receipts")

func countIn(receipts *bbolt.Bucket, series string) uint64 {
	if receipts == nil || len(receipts.Get([]byte(series))) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(receipts.Get([]byte(series)))
}

// putReceipt leaves the count as it is if the file has missed a write, as when it was put back under a running signer.
func putReceipt(tx *bbolt.Tx, r renewal.Receipt) error {
	b, err := tx.CreateBucketIfNotExists(receiptsBucket)
	if err != nil || countIn(b, r.Series)+1 != r.Count {
		return err
	}
	return b.Put([]byte(r.Series), binary.BigEndian.AppendUint64(nil, r.Count))
}

// Honours reports whether the record has all the writes of the rotation to an authority for which an edge has receipts.
func (folder Folder) Honours(authority pki.Pin, receipts renewal.Receipts) (bool, error) {
	lacking := maps.Clone(receipts)
	maps.DeleteFunc(lacking, func(series string, _ uint64) bool { return !strings.HasPrefix(series, string(authority)) })
	err := folder.useSigned(false, func(tx *bbolt.Tx) error {
		maps.DeleteFunc(lacking, func(series string, count uint64) bool { return countIn(tx.Bucket(receiptsBucket), series) >= count })
		return nil
	})
	return len(lacking) == 0, err
}

func copiesKey(c renewal.Client) []byte { return []byte(c.Name + "\t" + string(c.Role)) }

// A Handshake is one or more that a client has made in a rotation.
type Handshake struct {
	renewal.Client
	First int64 `json:"first"` // Unix milliseconds
	Last  int64 `json:"last"`  // the same
	IsOld bool  `json:"-"`     // its certificate is of the old authority
	Open  bool  `json:"-"`     // it stands for a connection that is open now, and was made at Last
	// Confirms says that the client has confirmed a renewal.
	Confirms bool `json:"confirms,omitempty"`
}

// Copies is what the signer has heard, in one rotation, of those who hold the credentials of one name and role.
type Copies struct {
	Authority pki.Pin     `json:"authority"`       // the new one
	Moved     []Handshake `json:"moved,omitempty"` // With that
	Old       []Handshake `json:"old,omitempty"`
	Crowded   bool        `json:"crowded,omitempty"` // some handshake has found no room
}

// stayedBehind reports whether a use of the old authority is that of a copy which is not known to have moved.
//
// Cloned hosts may have one mark, and other clients have none. So only a use before their first move is known to be the mover's.
// One before a later move may be, and counts for a while. Any other counts until its certificate ends.
func (c *Copies) stayedBehind(use Handshake, now time.Time) bool {
	precedes := func(move int64, slack time.Duration) bool { return use.Last <= move+slack.Milliseconds() }
	isRecent := now.Sub(time.UnixMilli(use.Last)) <= renewal.UseCounts
	var moves []int64
	for _, m := range c.Moved {
		if use.Mark == 0 || m.Mark == use.Mark {
			moves = append(moves, m.First)
		}
	}
	switch {
	case now.Unix() > use.Expires:
		return false
	case c.Crowded:
		return true
	case len(moves) == 0: // a run that stays silent is taken for an earlier one of a program that has moved on its host
		return use.Open || isRecent || !slices.ContainsFunc(c.Moved, func(m Handshake) bool {
			return m.Mark.SharesHost(use.Mark) && precedes(m.Last, slowHandshake)
		})
	case use.Open: // a client that renews keeps its connections, but one whose file was issued anew runs on with the old one
		return !slices.ContainsFunc(c.Moved, func(m Handshake) bool {
			return m.Confirms && m.Mark == use.Mark && m.Issued == use.Issued && precedes(m.Last, copySlack)
		})
	case precedes(slices.Min(moves), copySlack):
		return false
	}
	return !precedes(slices.Max(moves), slowHandshake) || isRecent
}

func (c *Copies) add(h Handshake) {
	list := &c.Moved
	if h.IsOld {
		list = &c.Old
	}
	switch at := entryFor(*list, h); {
	case at >= 0:
		known := &(*list)[at]
		known.Mark, known.First, known.Last = h.Mark, min(h.First, known.First), max(h.Last, known.Last)
	case len(*list) < maxCopies:
		*list = append(*list, h)
	default:
		c.Crowded = true
	}
}

// entryFor returns the index of a handshake's own entry, or that of its host's stalest run if there are maxRuns, or -1.
func entryFor(list []Handshake, h Handshake) int {
	runs, stalest := 0, -1
	for i, known := range list {
		if known.Issued != h.Issued || known.Expires != h.Expires || known.Confirms != h.Confirms || !known.Mark.SharesHost(h.Mark) {
			continue
		} else if known.Mark == h.Mark {
			return i
		}
		if runs++; stalest < 0 || known.Last < list[stalest].Last {
			stalest = i
		}
	}
	if runs < maxRuns {
		return -1
	}
	return stalest
}

// BeginCopies notes that the record of copies is as old as the rotation to an authority.
func (folder Folder) BeginCopies(authority pki.Pin) error {
	return folder.useSigned(true, func(tx *bbolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(begunBucket)
		if err != nil {
			return err
		}
		return b.Put([]byte(authority), []byte{1})
	})
}

// HasAllCopies reports whether the record is as old as an authority's rotation.
func (folder Folder) HasAllCopies(a *pki.Authority) (has bool, _ error) {
	err := folder.useSigned(false, func(tx *bbolt.Tx) error {
		begun, signed := tx.Bucket(begunBucket), tx.Bucket(signedBucket)
		has = begun != nil && begun.Get([]byte(a.Newest())) != nil ||
			signed != nil && int64(binary.BigEndian.Uint64(signed.Get(sinceKey))) <= time.Unix(a.Rotation().RenewFrom, 0).UnixNano()
		return nil
	})
	return has, err
}

// readCopies returns an empty one unless the file has one of the rotation to an authority.
func readCopies(text []byte, authority pki.Pin) (c Copies, err error) {
	if text != nil {
		err = json.Unmarshal(text, &c)
	}
	if c.Authority != authority {
		c = Copies{Authority: authority}
	}
	return c, err
}

// RecordHandshakes notes some of the rotation to an authority, durably, with the receipt that will be given for them, if any.
func (folder Folder) RecordHandshakes(authority pki.Pin, handshakes []Handshake, receipt renewal.Receipt) error {
	return folder.updateSigned(time.Now().UnixNano(), func(tx *bbolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(copiesBucket)
		for i := 0; i < len(handshakes) && err == nil; i++ {
			key := copiesKey(handshakes[i].Client)
			var copies Copies
			if copies, err = readCopies(b.Get(key), authority); err == nil {
				copies.add(handshakes[i])
				text, _ := json.Marshal(copies)
				err = b.Put(key, text)
			}
		}
		return cmp.Or(err, putReceipt(tx, receipt))
	})
}

// StayedBehind returns those of some uses of the old authority whose copies are not known to have moved to a new one.
func (folder Folder) StayedBehind(authority pki.Pin, uses []Handshake) (behind []renewal.Client, _ error) {
	known := make([]Copies, len(uses))
	err := folder.useSigned(false, func(tx *bbolt.Tx) (err error) {
		for i, b := 0, tx.Bucket(copiesBucket); i < len(uses) && b != nil && err == nil; i++ {
			known[i], err = readCopies(b.Get(copiesKey(uses[i].Client)), authority)
		}
		return err
	})
	for i, use := range uses {
		if known[i].stayedBehind(use, time.Now()) {
			behind = append(behind, use.Client)
		}
	}
	return behind, err
}

// copiesPage is how many names RecordedBehind reads while it keeps the signer waiting.
const copiesPage = 1 << 14

// RecordedBehind is StayedBehind for the handshakes that the signer has recorded. It gives them to visit in parts.
func (folder Folder) RecordedBehind(authority pki.Pin, visit func([]renewal.Client) error) error {
	var behind []renewal.Client
	read := func(_, text []byte) error {
		copies, err := readCopies(text, authority)
		for _, use := range copies.Old {
			if copies.stayedBehind(use, time.Now()) {
				behind = append(behind, use.Client)
			}
		}
		return err
	}
	return scanInParts(folder.useSigned, copiesBucket, copiesPage, read, func() error {
		defer func() { behind = nil }()
		return visit(behind)
	})
}
