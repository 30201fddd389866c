package pki

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Clients cannot ask the replicas what is revoked. So the authority lists the revoked edges in
// the certificates that it signs, and a client learns of them from its own, or from any other edge's.

// MaxRevokedEdges bounds that list. The newest revocations stay in it.
const MaxRevokedEdges = 32

// ErrRevokedEdge is wrapped by the error of a handshake with such an edge.
var ErrRevokedEdge = errors.New("its certificate is revoked")

// A RevokedEdge refuses the certificates of an edge that were issued before a time, in Unix nanoseconds.
type RevokedEdge struct {
	ID     int    `json:"id"`
	Before uint64 `json:"before"`
}

// RevokedEdges has at most one for each edge, the newest first. It is never changed.
type RevokedEdges []RevokedEdge

// With returns the list with some more.
func (list RevokedEdges) With(more ...RevokedEdge) (merged RevokedEdges) {
	all := slices.Concat(list, more)
	slices.SortFunc(all, func(a, b RevokedEdge) int { return cmp.Or(cmp.Compare(b.Before, a.Before), a.ID-b.ID) })
	for _, r := range all {
		if len(merged) < MaxRevokedEdges && !slices.ContainsFunc(merged, func(kept RevokedEdge) bool { return kept.ID == r.ID }) {
			merged = append(merged, r)
		}
	}
	return merged
}

// Check refuses a certificate that the list covers.
func (list RevokedEdges) Check(peer Identity) error {
	if slices.ContainsFunc(list, func(r RevokedEdge) bool { return peer.Issued < r.Before && peer.Name == EdgeName(r.ID) }) {
		return fmt.Errorf("the server claims to be %s, and %w", peer.Name, ErrRevokedEdge)
	}
	return nil
}

// Revoking returns an authority that also lists these edges in what it signs.
func (a *Authority) Revoking(edges ...RevokedEdge) *Authority {
	next := *a
	next.revokedEdges = a.revokedEdges.With(edges...)
	return &next
}
