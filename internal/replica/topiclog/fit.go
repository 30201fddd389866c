package topiclog

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// A Fit adapts retention to the room on the disks. Only the primary can tell that, so it logs it. The zero Fit changes nothing.
type Fit struct {
	// Bytes is the part of the size limit for which checkpoints leave room. It counts only while Limits.MaxBytes is Of.
	Of, Bytes int64
	// Pass is the most log that may be written during one pass of the sweep.
	Pass int64
}

// SetFit replaces the Fit.
func (st *State) SetFit(f Fit) {
	st.release.fit = f
	st.entry.Fold(uint64(f.Of), uint64(f.Bytes+f.Pass))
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
//	| of 8 | bytes 8 | pass 8 |
var FitSection = checkpoint.Section[*State]{
	Name: "fit", Since: rule.FitToDisk,
	Capture: func(st *State) checkpoint.Image {
		f := st.release.fit
		if f == (Fit{}) {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Word(uint64(f.Of))
			e.Word(uint64(f.Bytes))
			e.Word(uint64(f.Pass))
		}}
	},
	Load: func(st *State, d *flat.Decoder) {
		st.release.fit = Fit{int64(d.Word()), int64(d.Word()), int64(d.Word())}
	},
}
