package renewal

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
)

// Several hosts may have copies of one credential, and each must renew in a rotation. Their
// certificates are the same, so the Go and Python clients say which copy they are.

// HolderSize is the length of a Holder.
const HolderSize = 16

// A Holder names one copy of a credential. It crosses the network only inside TLS.
type Holder []byte

// HolderOf returns the holder of a credential's file on a machine.
func HolderOf(machine, host, path string) Holder {
	sum := sha256.Sum256([]byte(machine + "\x00" + host + "\x00" + path))
	return sum[:HolderSize]
}

// hostBytes is how much of a Holder all runs on one host have in common.
const hostBytes = 3

// OfOneRun returns a new holder for a credential that has no file, given that of its host.
func (h Holder) OfOneRun() Holder {
	run := slices.Clone(h)
	rand.Read(run[hostBytes:])
	return run
}

// SharesHost reports whether two marks are the same, or those of two runs on one host.
func (m Mark) SharesHost(other Mark) bool { return (m^other)>>(markBits-8*hostBytes) == 0 }

// A Mark is the first six bytes of a Holder, or 0 for a client that has none.
type Mark uint64

const (
	markPrefix = "hg-copy/"
	markBits   = 48
)

// Mark returns the holder's.
func (h Holder) Mark() Mark { return Mark(binary.BigEndian.Uint64(h) >> (64 - markBits)) }

// Hellos are not encrypted. So a mark is hidden there by a mask, which takes the client's certificate and changes daily.
//
//	| the day's number 2 | the mark XOR the start of the SHA-256 of the certificate and those two bytes 6 |, big-endian
func mask(certificate []byte, day uint16) Mark {
	sum := sha256.Sum256(binary.BigEndian.AppendUint16(slices.Clip(certificate), day))
	return Mark(day)<<markBits | Holder(sum[:]).Mark()
}

// Protocol returns the protocol name that gives a hello its mark. No edge chooses it.
func (h Holder) Protocol(certificate []byte, now time.Time) string {
	return fmt.Sprintf("%s%016x", markPrefix, h.Mark()^mask(certificate, uint16(now.Unix()/(24*60*60))))
}

// MarkIn finds the mark among the protocols that a client with a certificate offers.
func MarkIn(protocols []string, certificate []byte) Mark {
	for _, protocol := range protocols {
		if digits, found := strings.CutPrefix(protocol, markPrefix); found {
			masked, _ := strconv.ParseUint(digits, 16, 64) // a malformed one matches no holder
			return Mark(masked) ^ mask(certificate, uint16(masked>>markBits))
		}
	}
	return 0
}

// A Client is what a handshake shows of one copy of a credential.
type Client struct {
	Name    string   `json:"name"`
	Role    pki.Role `json:"role"`
	Issued  uint64   `json:"issued"`
	Expires int64    `json:"expires"` // Unix seconds
	Mark    Mark     `json:"mark,omitempty"`
}

// ClientOf returns that. It reports false for a certificate that a rotation replaces
// by itself: a node's, the first operator's, and one that a command makes from its folder.
func ClientOf(id pki.Identity, expires time.Time, mark Mark) (Client, bool) {
	isOperator := id.Role == pki.RoleAdmin && id.Name != pki.AdminName && id.Name != SignerName
	return Client{id.Name, id.Role, id.Issued, expires.Unix(), mark}, !id.Transient && (isOperator || id.Role == pki.RoleGateway || id.Role == pki.RoleConsumer)
}

// UseCounts is how long a trace counts that may be of a copy which has moved since. One that has not leaves a new trace when it next connects.
const UseCounts = 24 * time.Hour

// UsesPath is where an operator posts a UsesQuery to an edge, whose answer is a UsesPage.
const UsesPath = "/v1/admin/uses"

// A UsesQuery asks who is connected with a certificate of an authority, or has lately connected with one in a rotation from it.
type UsesQuery struct {
	Authority pki.Pin `json:"authority"`
	After     string  `json:"after"` // only later names
}

// A UsesPage has all the uses of some names, in their order.
type UsesPage struct {
	Uses []Use `json:"uses"`
	More bool  `json:"more"`
	// Lost says that a handshake of the rotation has reached no signer that records copies.
	Lost bool `json:"lost,omitempty"`
	// Unshown says that within UseCounts the edge has served a ticket whose gateway it could not yet ask for a handshake.
	Unshown bool `json:"unshown,omitempty"`
	// Receipts are those for which the edge has forgotten uses. A record that lacks one is an old copy, or another folder's.
	Receipts Receipts `json:"receipts,omitempty"`
}

// A Receipt counts the writes that one run of a signer has made to its record, in one rotation.
type Receipt struct {
	Series string `json:"series"` // the pin of the new authority, and a random part
	Count  uint64 `json:"count"`
}

// Receipts has the highest count of each series.
type Receipts map[string]uint64

// A Use is a handshake that was made so long ago, and whose connection may still be open.
type Use struct {
	Client
	Open bool          `json:"open,omitempty"`
	Age  time.Duration `json:"age_ns,omitempty"`
}
