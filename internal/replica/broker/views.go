package broker

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/views"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Views returns the table of the views that have given out commit numbers, from format 5 on.
func (b *Broker) Views() views.Table { return b.views }

// followView gives a view its id at the first of its entries that uses or skips a commit number. It runs
// before the entry is applied. Only a cold start or a salvage skips numbers, and so begins a run.
//
// The id is drawn from the entry's checksum. Through the chain of checksums that covers the view's opening, which
// holds the numbers that the replicas drew at random when they started.
func (b *Broker) followView(e *vsr.Entry) {
	if wire.Format(e.Format) < wire.Format5 || e.Last == b.entry.Commit {
		return
	}
	if e.First() > b.entry.Commit+1 {
		b.views = b.views.BeginRun(e.Sum, uint64(e.View), b.entry.Commit, b.entry.Commit-min(e.Unsure(), b.entry.Commit))
	} else if !b.views.Continues(uint64(e.View)) {
		b.views = b.views.Begin(e.Sum, uint64(e.View), b.entry.Commit)
	}
}

var viewsSection = section{
	Name:  "views",
	Since: wire.Format5,
	Capture: func(b *Broker) checkpoint.Image {
		if b.views.Len() == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: b.views.Encode}
	},
	Load: func(b *Broker, d *flat.Decoder) { b.views = views.Decode(d, b.entry.Commit) },
}
