package broker

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/views"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Views returns the table of the views that have given out commit numbers, from format 5 on.
func (b *Broker) Views() views.Table { return b.views }

// followView gives a view its id at the first of its entries that uses or skips a commit number. It runs
// before the entry is applied. An entry that skips numbers begins a new id in any case, since a salvage
// adds such an entry to the survivor's last view.
//
// The id is the entry's checksum. Through the chain of checksums that covers the view's opening, which
// holds the numbers that the replicas drew at random when they started.
func (b *Broker) followView(e *vsr.Entry) {
	if wire.Format(e.Format) < wire.Format5 || e.Last == b.commit {
		return
	}
	if skips := e.First() > b.commit+1; skips || !b.views.Continues(uint64(e.View)) {
		b.views = b.views.Begin(wire.ViewID(e.Sum), uint64(e.View), b.commit)
	}
}

var viewsSection = section{
	name:  "views",
	since: wire.Format5,
	capture: func(b *Broker) image {
		if b.views.Len() == 0 {
			return image{}
		}
		return image{write: b.views.Encode}
	},
	load: func(b *Broker, d *flat.Decoder) { b.views = views.Decode(d, b.commit) },
}
