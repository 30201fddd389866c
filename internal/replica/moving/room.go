package moving

import "corvale.example/harrowgate/internal/replica/vsr"

// A Disk is what a Follower copies to. store.Store describes the methods.
type Disk interface {
	vsr.Disk
	AdoptReceived() error
	MakeRoom(budget, wantFree int64) error
	Used() int64
}

// makeRoom follows each piece that a copy stores. A busy log is copied for as long as its sources take to
// replace all of it, so the copy drops what they have released, as far as its own checkpoint allows.
func (f *Follower) makeRoom(source *State) error {
	if keep := min(source.Keep, f.held.Checkpoint.Op+1); keep > f.trimmed {
		if err := f.Disk.Trim(keep); err != nil {
			return err
		}
		f.trimmed = keep
	}
	return f.Disk.MakeRoom(f.Budget, 0)
}

// isCrowded reports whether the disk is filling with entries that the source's checkpoint would let go.
func (f *Follower) isCrowded(source *State) bool {
	return min(source.Keep-min(source.Keep, 1), source.Checkpoint) > f.held.Checkpoint.Op && f.Disk.Used() > f.Budget-f.Budget/4
}
