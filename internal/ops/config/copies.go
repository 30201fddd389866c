package config

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

const (
	// A handshake that ends within copySlack of its holder's move was under way before that.
	copySlack = time.Second
	// maxCopies bounds each list of a Copies. The oldest make room.
	maxCopies = 1024
)

// copiesBucket, in signedFile, has the Copies of each name and role.
var copiesBucket = []byte("copies")

func copiesKey(c renewal.Client) []byte { return []byte(c.Name + "\t" + string(c.Role)) }

// A Handshake is one or more that a client has made in a rotation.
type Handshake struct {
	renewal.Client
	First int64 `json:"first"` // Unix milliseconds
	Last  int64 `json:"last"`  // the same
	IsOld bool  `json:"-"`     // its certificate is of the old authority
	Open  bool  `json:"-"`     // it stands for a connection that is open now, and was made at Last
	// Holder is set if the client has confirmed a renewal.
	Holder renewal.Holder `json:"holder,omitempty"`
}

// Copies is what the signer has heard, in one rotation, of those who hold the credentials of one name and role.
type Copies struct {
	Authority pki.Pin     `json:"authority"`       // the new one
	First     int64       `json:"first,omitempty"` // the first handshake with that
	Moved     []Handshake `json:"moved,omitempty"` // those of them that say which copy made them
	Old       []Handshake `json:"old,omitempty"`
}

// stayedBehind reports whether a use of the old authority is that of a copy which is not known to have moved.
//
// Cloned hosts may have one holder. So a holder's first move explains only earlier handshakes, whatever that holder does later.
func (c *Copies) stayedBehind(use Handshake, now time.Time) bool {
	precedes := func(move int64) bool { return use.Last <= move+copySlack.Milliseconds() }
	switch {
	case now.Unix() > use.Expires:
		return false
	case use.Open: // a client that renews keeps its connections, but one whose file was issued anew runs on with the old one
		return !slices.ContainsFunc(c.Moved, func(m Handshake) bool { return m.Holder.Made(use.Mark) && m.Issued == use.Issued && precedes(m.Last) })
	case now.Sub(time.UnixMilli(use.Last)) > renewal.UseCounts:
		return false
	case use.Mark == 0: // it may be the first mover's own
		return !precedes(c.First)
	}
	var moves []int64
	for _, m := range c.Moved {
		if m.Mark == use.Mark || m.Holder.Made(use.Mark) {
			moves = append(moves, m.First)
		}
	}
	return len(moves) == 0 || !precedes(slices.Min(moves))
}

func (c *Copies) add(h Handshake, now time.Time) {
	list := &c.Old
	if !h.IsOld {
		if c.First, list = min(cmp.Or(c.First, h.First), h.First), &c.Moved; h.Mark == 0 && h.Holder == nil {
			return
		}
	}
	*list = slices.DeleteFunc(*list, func(known Handshake) bool {
		same := bytes.Equal(known.Holder, h.Holder) && (known.Client == h.Client || h.Holder != nil && known.Issued == h.Issued)
		if same {
			h.First, h.Last = min(h.First, known.First), max(h.Last, known.Last)
		}
		return same || known.Holder == nil && now.Sub(time.UnixMilli(known.Last)) > renewal.UseCounts+copySlack
	})
	*list = append((*list)[max(len(*list)+1-maxCopies, 0):], h)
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

// RecordHandshakes notes some of the rotation to an authority, durably.
func (c Cluster) RecordHandshakes(authority pki.Pin, handshakes []Handshake) error {
	now := time.Now()
	return c.updateSigned(now.UnixNano(), func(tx *bbolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(copiesBucket)
		for i := 0; i < len(handshakes) && err == nil; i++ {
			key := copiesKey(handshakes[i].Client)
			var copies Copies
			if copies, err = readCopies(b.Get(key), authority); err == nil {
				copies.add(handshakes[i], now)
				text, _ := json.Marshal(copies)
				err = b.Put(key, text)
			}
		}
		return err
	})
}

// StayedBehind returns those of some uses of the old authority whose copies are not known to have moved to a new one.
func (c Cluster) StayedBehind(authority pki.Pin, uses []Handshake) (behind []renewal.Client, _ error) {
	known := make([]Copies, len(uses))
	err := c.useSigned(false, func(tx *bbolt.Tx) (err error) {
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
func (c Cluster) RecordedBehind(authority pki.Pin, visit func([]renewal.Client) error) error {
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
	return scanInParts(c.useSigned, copiesBucket, copiesPage, read, func() error {
		defer func() { behind = nil }()
		return visit(behind)
	})
}
