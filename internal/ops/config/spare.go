package config

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A spare's folder has its settings and its certificate. While it has a replica's seat, it also has that replica's whole folder:
//
//	spare.toml, node.pem
//	seat/    node.toml, node.pem, data/
//
// That appears and disappears by one rename. If the spare has a data/ of its own, as where a disk is mounted, seat/data is a link to a folder in that.
const (
	SpareFile  = "spare.toml"
	seatFolder = "seat"
	// seatScratch is a seat's folder that is being made or deleted.
	seatScratch = "seat.tmp"
)

// A Spare is one spare's folder.
type Spare struct {
	Format     int              `toml:"format"`
	Cluster    ID               `toml:"cluster"`
	DiskBudget Size             `toml:"disk_budget,omitempty" comment:"Without this, its replica gets the primary's."`
	Admin      string           `toml:"admin" comment:"Where operators dial it. Its certificate says where replicas and edges do."`
	Listen     ReplicaAddresses `toml:"listen" comment:"Metrics are plain HTTP with no authentication."`

	Dir        string          `toml:"-"`
	Credential *pki.Credential `toml:"-"`
}

// IsSpare reports whether dir is a spare's folder.
func IsSpare(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, SpareFile))
	return err == nil
}

// LoadSpare reads and checks the spare's folder dir.
func LoadSpare(dir string) (Spare, error) {
	s := Spare{Dir: dir}
	err := load(filepath.Join(dir, SpareFile), &s)
	if err == nil {
		s.Credential, err = pki.Load(filepath.Join(dir, CredentialFile))
	}
	if err != nil {
		return Spare{}, err
	}
	if s.Credential.Role != pki.RoleSpare {
		return Spare{}, fmt.Errorf("%s is a spare's folder, and its %s is for %s; a certificate for the replica that runs here belongs in %s", dir, CredentialFile, s.Credential.Name, s.SeatDir())
	}
	return s, checkCredential(dir, s.Credential, s.Cluster, s.Credential.Name)
}

// Validate reports everything that is wrong with s.
func (s Spare) Validate() error {
	return errors.Join(checkDiskBudget(cmp.Or(s.DiskBudget, DefaultDiskBudget)), checkDial("admin", []string{s.Admin}), s.Listen.validate("listen"))
}

// CreateSpare makes the folder dir, for a spare of that folder's name which others dial at some addresses. listenHost is as in [Cluster].
func CreateSpare(dir string, authority *pki.Authority, at ReplicaAddresses, listenHost string, budget Size) (Spare, error) {
	id := pki.Identity{Name: filepath.Base(dir), Role: pki.RoleSpare, Spare: &pki.Spare{Peer: at.Peer, Link: at.Link}}
	credential, err := authority.Issue(id, Host(at.Admin))
	if err != nil {
		return Spare{}, err
	}
	s := Spare{Format: Format, Cluster: authority.Cluster(), DiskBudget: budget, Admin: at.Admin, Listen: at.listening(listenHost), Dir: dir, Credential: credential}
	if err := cmp.Or(s.Validate(), MakeFolder(dir)); err != nil {
		return Spare{}, err
	}
	return s, errors.Join(WritePrivate(filepath.Join(dir, CredentialFile), credential.PEM()), save(filepath.Join(dir, SpareFile), s))
}

// Seat is the part of a node.toml that says what a replica's own certificate would, if it runs on a spare's.
type Seat struct {
	Group   int   `toml:"group"`
	Groups  int   `toml:"groups"`
	History ID    `toml:"history"`
	Lineup  int   `toml:"lineup"`
	Source  uint8 `toml:"source"` // the replica that it first copies from
}

// A SeatOffer is what a primary tells a spare of the replica that it is to be.
type SeatOffer struct {
	Seat           Seat
	Index          int
	Since          uint64 // see [Residence]
	Peers          []string
	DiskBudget     Size
	FailureTimeout *Duration
	Limits         Limits
}

// OfferSeat returns the offer of one of the replica's peers' seats, with its own settings.
func (r Replica) OfferSeat(index, source int, since uint64, book *Book) SeatOffer {
	g := r.Group()
	o := SeatOffer{Seat{g.Index, g.Count, g.ID, r.Credential.Lineup, uint8(source)}, index, since, nil, r.DiskBudget, r.FailureTimeout, r.Limits}
	for peer := range book.Len() {
		o.Peers = append(o.Peers, book.Whereabouts(peer))
	}
	return o
}

// seated returns the credential by which a replica runs, given the one in its folder.
func (r Replica) seated(c *pki.Credential) (*pki.Credential, error) {
	if c.Role != pki.RoleSpare {
		return c, nil
	}
	if r.Seat == nil || r.Moved == nil {
		return nil, fmt.Errorf("%s has a spare's %s, and no seat in its %s", r.Dir, CredentialFile, NodeFile)
	}
	return c.Seated(pki.Seat{Group: wire.Group{Index: r.Seat.Group, Count: r.Seat.Groups, ID: r.Seat.History}, Index: r.Index, Lineup: r.Seat.Lineup, Since: r.Moved.Since})
}

// SeatDir is the folder of the spare's replica.
func (s Spare) SeatDir() string { return filepath.Join(s.Dir, seatFolder) }

// Replica returns the replica whose seat the spare has, or nil.
func (s Spare) Replica() (*Replica, error) {
	if _, err := os.Stat(s.SeatDir()); errors.Is(err, os.ErrNotExist) {
		return nil, s.removeScratch()
	}
	r, err := LoadReplica(s.SeatDir())
	if data := s.linkedData(seatFolder); err == nil && data != "" {
		err = vfs.MakeDir(data) // the disk may be a new one
	}
	return &r, err
}

// Take makes the replica's folder, whole and durably or not at all.
func (s Spare) Take(o SeatOffer) error {
	own := s.Credential.Current()
	r := Replica{
		Format: Format, Cluster: s.Cluster, Index: o.Index, Peers: slices.Clone(o.Peers), DiskBudget: cmp.Or(s.DiskBudget, o.DiskBudget),
		Listen: s.Listen, Limits: o.Limits, FailureTimeout: o.FailureTimeout, Seat: &o.Seat, Dir: filepath.Join(s.Dir, seatScratch),
		Moved: &Moved{Since: o.Since, Link: own.Spare.Link, Admin: s.Admin, CopyRate: DefaultCopyRate},
	}
	if o.Index >= 0 && o.Index < len(r.Peers) {
		r.Peers[o.Index] = own.Spare.Peer
	}
	err := errors.Join(r.Validate(), s.removeScratch())
	if err == nil {
		err = errors.Join(vfs.MakeDir(r.Dir), r.Save(), WritePrivate(filepath.Join(r.Dir, CredentialFile), own.PEM()))
	}
	if _, noDisk := os.Stat(filepath.Join(s.Dir, DataFolder)); err == nil && noDisk == nil {
		target := filepath.Join("..", DataFolder, fmt.Sprint("seat-", o.Since))
		err = errors.Join(os.Symlink(target, r.DataDir()), vfs.OS(r.Dir).SyncDir(), vfs.MakeDir(filepath.Join(r.Dir, target)))
	}
	if err != nil {
		return err
	}
	return s.rename(seatScratch, seatFolder)
}

// Vacate deletes the replica's folder. The replica must have stopped.
func (s Spare) Vacate() error {
	if err := s.rename(seatFolder, seatScratch); err != nil {
		return err
	}
	return s.removeScratch()
}

// SetSeatAside is Vacate, but keeps the folder under another name, which it returns.
func (s Spare) SetSeatAside(since uint64) (string, error) {
	name := fmt.Sprint("replaced-", since)
	return filepath.Join(s.Dir, name), s.rename(seatFolder, name)
}

// linkedData returns the folder on the spare's own disk that a seat's data/ links to, or "".
func (s Spare) linkedData(seat string) string {
	target, err := os.Readlink(filepath.Join(s.Dir, seat, DataFolder))
	if err != nil || filepath.Dir(target) != filepath.Join("..", DataFolder) {
		return ""
	}
	return filepath.Join(s.Dir, seat, target)
}

// removeScratch deletes what is left of a seat that the spare does not have, and nothing else on its disk.
func (s Spare) removeScratch() error {
	if err := os.RemoveAll(s.linkedData(seatScratch)); err != nil && !errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	return os.RemoveAll(filepath.Join(s.Dir, seatScratch))
}

func (s Spare) rename(from, to string) error {
	if err := os.Rename(filepath.Join(s.Dir, from), filepath.Join(s.Dir, to)); err != nil {
		return err
	}
	return vfs.OS(s.Dir).SyncDir()
}

// CheckSeat refuses a spare's claim to be a replica, unless the book has that replica at the spare's certified address, under the spare's name. It passes any other identity.
// A book has that from a replica that has applied the seat's entry, or from an operator's node.toml, and never from the spare itself.
func (b *Book) CheckSeat(index int, id pki.Identity) error {
	if id.Spare == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	address, at := b.address(Residence{Peer: id.Spare.Peer, Link: id.Spare.Link}), b.kept.Residences[index]
	admits := func(at Residence) bool { return b.address(at) == address && at.Admits(id) }
	if admits(at) || slices.ContainsFunc(b.suppositions(index), admits) || b.address(at) != address && slices.Contains(b.places(index), address) {
		return nil
	}
	return fmt.Errorf("%s is not known to have the seat of replica %d", id.Spare.Name, index)
}
