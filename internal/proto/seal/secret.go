package seal

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
)

// A Use says which ticket keys an edge makes from each seed of its ring. The bare key is the seed itself, which
// replicas know. The mixed key also takes the edges' secret, so neither a replica nor an edge's folder gives it away.
type Use uint8

const (
	// SealBare is for cluster format 4, in which some edges may know no mixed keys.
	SealBare Use = iota
	// OpenBare seals with mixed keys, while tickets from before the upgrade run out.
	OpenBare
	// MixedOnly refuses bare keys.
	MixedOnly
)

// A ticketKey seals and opens tickets. They begin with its id.
type ticketKey struct {
	id   uint32
	aead cipher.AEAD
}

// NewRing returns an edge's ring, without any seed yet. All of a cluster's edges share the secret.
func NewRing(cluster [16]byte, secret [32]byte) *Ring { return &Ring{Cluster: cluster, secret: secret} }

// mix also derives the id, so an edge with another secret tells the gateway to get a new ticket.
func (ring *Ring) mix(seed []byte) ticketKey {
	b, err := hkdf.Key(sha256.New, ring.secret[:], seed, "harrowgate ticket key 1", keyIDSize+secretSize)
	if err != nil {
		panic(err) // the sizes are fixed
	}
	return ticketKey{le.Uint32(b), newAEAD(b[keyIDSize:])}
}

// opening returns the key of an id, unless it is refused or its tickets have ended.
func (ring *Ring) opening(now, id uint32) *ticketKey {
	for i := range ring.keys {
		switch k := &ring.keys[i]; {
		case now >= k.end():
		case k.mixed.id == id:
			return &k.mixed
		case k.id == id && ring.Use < MixedOnly:
			return &k.ticketKey
		}
	}
	return nil
}

// emptied returns the ring without its seeds, in an epoch.
func (ring *Ring) emptied(epoch uint64) *Ring {
	return &Ring{Cluster: ring.Cluster, Epoch: epoch, Use: ring.Use, secret: ring.secret}
}
