package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A Residence is where a replica has been since it last moved. The zero Residence
// is that of a replica that never has.
type Residence struct {
	// Since is when the certificate that it moved with was issued, in Unix nanoseconds.
	// Of two residences the later holds, and an older certificate is the old machine's.
	Since uint64 `json:"since,omitempty"`
	Peer  string `json:"peer,omitempty"`
	Link  string `json:"link,omitempty"`
	Admin string `json:"admin,omitempty"`
	// Holder is the name in the certificate that it runs on: a spare's, or its own. Version 0.7.0 neither tells nor keeps that.
	Holder string `json:"holder,omitempty"`
	// Site is that of its host, by the folder from which an operator sent it there. Version 0.7.0 passes over that too.
	Site string `json:"site,omitempty"`
}

// A toldResidence is one that a node tells another. Found has its host's addresses, which the other may never have looked up.
type toldResidence struct {
	Residence
	Found []netip.Addr `json:"found,omitempty"`
}

// Admits reports whether a spare's claim is to this very residence. The caller has checked the address.
func (at Residence) Admits(claim pki.Identity) bool {
	return at.Since == claim.Issued && (at.Holder == "" || at.Holder == claim.Holder())
}

// A Book tells a node where to dial one group's replicas. A replica that has moved tells
// its peers so, and they tell each other and the edges. So no node needs a new node.toml or a restart.
// The book is kept in the node's folder, and is safe for concurrent use.
type Book struct {
	file               string
	configured, former []string // from node.toml
	address            func(Residence) string

	saving sync.Mutex // held while the file is written, which mu is not
	saved  int        // the version that the file has
	later  func()     // see SaveLater

	mu      sync.Mutex
	kept    keptBook
	version int
	// calledOff has the Since of each replica's residence, if that move was lost in a restore and then called off.
	calledOff map[int]uint64
	// supposed are other nodes' books that are not believed yet: see Suppose.
	supposed [][]Residence
}

type keptBook struct {
	History    ID          `json:"history"`
	Residences []Residence `json:"residences"`
	// Configured has what node.toml said when each was learnt. A later edit there goes first.
	Configured []string `json:"configured"`
	// Made is that of the folder in which the book was last saved. The node.toml of a later one goes first too.
	Made uint64 `json:"made,omitempty"`
}

// OpenBook returns the replica's book of its peers.
func (r Replica) OpenBook() (*Book, error) {
	b := &Book{file: filepath.Join(r.Dir, "moved.json"), configured: r.Peers, former: r.Former, address: func(at Residence) string { return at.Peer }}
	if err := b.load(r.History(), r.Stay()); err != nil || r.Made.History != r.History() || r.Made.Lineup != r.Credential.Lineup || len(r.Made.Moves) != b.Len() {
		return b, err
	}
	b.take(r.Made.Moves, false)
	return b, nil
}

// OpenParentsBook returns a new lineup's replica's book of those that it copies from.
func (r Replica) OpenParentsBook() (*Book, error) {
	b := &Book{file: filepath.Join(r.Dir, "moved-parents.json"), configured: r.Forked.Peers, address: func(at Residence) string { return at.Peer }}
	return b, b.load(r.History(), r.Stay())
}

// OpenBook returns the edge's book of the replicas that its node.toml lists for one group.
func (e Edge) OpenBook(group int) (*Book, error) {
	_, links := e.Group(group)
	var former []string
	if len(e.Former) > 0 {
		former = e.Former[e.Resized.first(group, e.GroupCount(), len(e.Replicas)):][:len(links)]
	}
	return e.openBook(group, e.Resized.Of(group).Lineup, links, former)
}

func (e Edge) openBook(group, lineup int, links, former []string) (*Book, error) {
	name := fmt.Sprintf("moved-%d.json", group)
	if lineup > 0 {
		name = fmt.Sprintf("moved-%d.%d.json", group, lineup)
	}
	b := &Book{file: filepath.Join(e.Dir, name), configured: links, former: former, address: func(at Residence) string { return at.Link }}
	return b, b.load(e.history(group), e.Made.At)
}

func (b *Book) load(history ID, made uint64) error {
	var kept keptBook
	count := len(b.configured)
	b.kept = keptBook{History: history, Residences: make([]Residence, count), Configured: make([]string, count), Made: made}
	switch summed, err := ReadSummed(b.file, &kept); {
	case errors.Is(err, os.ErrNotExist), vfs.IsUnreadable(err):
	case errors.Is(err, ErrDamaged):
		return SetAside(b.file, Damaged)
	case err != nil:
		return fmt.Errorf("%w; remove it, and the node learns the same from its peers", err)
	case kept.History == history && len(kept.Residences) == count && len(kept.Configured) == count:
		if b.kept.Residences = kept.Residences; kept.Made >= made || !summed && !WrittenBefore(b.file, made) {
			b.kept.Configured = kept.Configured
		}
		if !summed {
			b.saved = -1 // so that the next Save adds the checksum
		}
	}
	return nil
}

// Len returns the number of replicas.
func (b *Book) Len() int { return len(b.configured) }

// Moves returns each replica's residence, or nil if none has moved.
func (b *Book) Moves() []Residence {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !slices.ContainsFunc(b.kept.Residences, func(at Residence) bool { return at.Since > 0 }) {
		return nil
	}
	return slices.Clone(b.kept.Residences)
}

// Residence returns what is known of a replica's last move.
func (b *Book) Residence(index int) Residence {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.kept.Residences[index]
}

// Review sets a replica's last move aside for as long as calledOff says so of its Since, and reports whether that is news.
// A node can have heard of a move that the replicas have since lost, because their machines were put back to snapshots.
func (b *Book) Review(index int, calledOff func(since uint64) bool) (changed bool) {
	since := b.Residence(index).Since
	if since == 0 || !calledOff(since) {
		since = 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.calledOff == nil {
		b.calledOff = map[int]uint64{}
	}
	changed, b.calledOff[index] = b.calledOff[index] != since, since
	return changed
}

// stands reports whether a replica has moved, and that move has not been set aside. The caller holds b.mu.
func (b *Book) stands(index int) bool { return b.kept.Residences[index].Since > b.calledOff[index] }

// Address returns where to dial a replica, after so many failures in a row. There is more than one
// place to try only while node.toml tells of a move that the node has not heard of, after one was set aside, or while one is only supposed.
func (b *Book) Address(index, failures int) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	places := b.places(index)
	for _, at := range b.suppositions(index) {
		if !slices.Contains(places, b.address(at)) {
			places = append(places, b.address(at))
		}
	}
	return places[failures%len(places)]
}

// Whereabouts returns where a replica is now, as far as the node knows. Unlike Address, it passes over the
// destination of a move that node.toml tells of, and that has not happened or was called off.
func (b *Book) Whereabouts(index int) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	if index < len(b.former) && b.former[index] != "" && (!b.stands(index) || b.address(b.kept.Residences[index]) == b.former[index]) {
		return b.former[index]
	}
	return b.places(index)[0]
}

// places lists where a replica may be. The caller holds b.mu.
func (b *Book) places(index int) []string {
	learnt := b.address(b.kept.Residences[index])
	if b.stands(index) && learnt != "" && b.kept.Configured[index] == b.configured[index] {
		return []string{learnt}
	}
	places := []string{b.configured[index], learnt}
	if index < len(b.former) {
		places = append(places, b.former[index])
	}
	return slices.DeleteFunc(places, func(address string) bool { return address == "" })
}

// CheckCertificate refuses a replica's certificate from before its last move.
func (b *Book) CheckCertificate(index int, issued uint64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if at := b.kept.Residences[index]; b.stands(index) && issued < at.Since {
		return fmt.Errorf("replica %d has moved to %s, and this is its old machine: stop it", index, Host(at.Peer))
	}
	return nil
}

// Encode returns the book as Learn takes it, and a number that rises whenever it changes.
func (b *Book) Encode() (text []byte, version int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	text, _ = json.Marshal(collect(b.kept.Residences, func(at Residence) toldResidence { return toldResidence{at, dial.System.Hint(Host(at.Peer))} }))
	return text, b.version
}

// Learn takes what is newer in another node's book, and returns the replicas that have moved.
// They have even if it also returns an error, which is then that of saving the book.
func (b *Book) Learn(text []byte) (moved []int, err error) {
	theirs, err := b.decode(text)
	if err != nil {
		return nil, err
	}
	return b.merge(theirs, false)
}

func (b *Book) decode(text []byte) (theirs []Residence, _ error) {
	var told []toldResidence
	if err := json.Unmarshal(text, &told); err != nil || len(told) != b.Len() {
		return nil, errors.Join(errors.New("the list of replicas' addresses is malformed"), err)
	}
	for _, at := range told {
		dial.System.Suggest(Host(at.Peer), at.Found)
		theirs = append(theirs, at.Residence)
	}
	return theirs, nil
}

// Suppose replaces the books whose senders may yet prove to be revoked. Their addresses are tried
// beside the known ones. They shut no machine out, and are neither saved nor passed on.
func (b *Book) Suppose(texts [][]byte) {
	var supposed [][]Residence
	for _, text := range texts {
		if theirs, err := b.decode(text); err == nil {
			supposed = append(supposed, theirs)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.supposed = supposed
}

// suppositions lists what would be news of a replica in the supposed books. The caller holds b.mu.
func (b *Book) suppositions(index int) (news []Residence) {
	for _, theirs := range b.supposed {
		if at := theirs[index]; at.Since > b.kept.Residences[index].Since && at.isDialable() {
			news = append(news, at)
		}
	}
	return news
}

func (at Residence) isDialable() bool { return checkDial("address", []string{at.Peer, at.Link}) == nil }

// Settle records a move that the node knows of at first hand: its own, or one in its log.
func (b *Book) Settle(index int, at Residence) error {
	own := make([]Residence, b.Len())
	own[index] = at
	_, err := b.merge(own, true)
	return err
}

func (b *Book) merge(theirs []Residence, firstHand bool) (moved []int, err error) {
	moved, changed := b.take(theirs, firstHand)
	if changed && b.later != nil {
		b.later()
	} else if changed {
		err = b.Save()
	}
	return moved, err
}

func (b *Book) take(theirs []Residence, firstHand bool) (moved []int, changed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, at := range theirs {
		switch known := &b.kept.Residences[i]; {
		case at.Since == 0 || !at.isDialable():
		case at.Since > known.Since:
			*known, b.kept.Configured[i], moved, changed = at, b.configured[i], append(moved, i), true
		case at.Since == known.Since && at.Holder != "" && at.Holder != known.Holder && (known.Holder == "" || firstHand):
			known.Holder, changed = at.Holder, true
		}
		if known := &b.kept.Residences[i]; at.Since == known.Since && known.Site == "" && at.Site != "" {
			known.Site, changed = at.Site, true
		}
	}
	if changed {
		b.version++
	}
	return moved, changed
}

// SaveLater, if it is called before any other use, has each change call due in place of Save.
func (b *Book) SaveLater(due func()) { b.later = due }

// Save writes the file if that lacks a change. Only another call of Save waits for it.
func (b *Book) Save() error {
	b.saving.Lock()
	defer b.saving.Unlock()
	b.mu.Lock()
	kept, version := b.kept, b.version
	kept.Residences, kept.Configured = slices.Clone(kept.Residences), slices.Clone(kept.Configured)
	b.mu.Unlock()
	if version == b.saved {
		return nil
	}
	err := WriteSummed(b.file, kept)
	if err == nil {
		b.saved = version
	}
	return err
}
