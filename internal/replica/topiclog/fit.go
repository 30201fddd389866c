package topiclog

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// A Fit is the part of an operator's size limit for which checkpoints leave room on the disks. Only the primary
// can tell, so it logs that. The zero Fit leaves the limit as it is.
type Fit struct {
	Of    int64 // it counts only while this is Limits.MaxBytes
	Bytes int64
}

// SetFit replaces the Fit.
func (st *State) SetFit(f Fit) {
	st.release.fit = f
	st.entry.Fold(uint64(f.Of), uint64(f.Bytes))
}

// sizeLimit returns the limit on the log's size that is in force, or 0. With an archive the disks need not hold that much.
func (st *State) sizeLimit() int64 {
	limit := st.limits.Current().MaxBytes
	if f := st.release.fit; f.Of == limit && f.Bytes > 0 && !st.host.Archives() {
		return min(limit, f.Bytes)
	}
	return limit
}

// FitSection is left out if the Fit is zero.
//
//	| of 8 | bytes 8 |
var FitSection = checkpoint.Section[*State]{
	Name: "fit", Since: rule.LargestInterestsGoFirst,
	Capture: func(st *State) checkpoint.Image {
		f := st.release.fit
		if f == (Fit{}) {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Word(uint64(f.Of))
			e.Word(uint64(f.Bytes))
		}}
	},
	Load: func(st *State, d *flat.Decoder) { st.release.fit = Fit{int64(d.Word()), int64(d.Word())} },
}
