package replicaserver

import "slices"

// A dormitory holds the links that bring a backup copies. A copy is of no use before its outline, so while outlines
// keep coming their readers doze, and each outline wakes them together. A thread's waking costs more than reading a copy does.
// The node's lock guards it.
type dormitory struct {
	links  []dozer
	dozing bool
}

type dozer interface{ Doze(on bool) }

func (d *dormitory) admit(link dozer) {
	d.links = append(d.links, link)
	link.Doze(d.dozing)
}

func (d *dormitory) release(link dozer) {
	d.links = slices.DeleteFunc(d.links, func(l dozer) bool { return l == link })
}

func (d *dormitory) set(dozing bool) {
	if dozing == d.dozing {
		return
	}
	d.dozing = dozing
	for _, link := range d.links {
		link.Doze(dozing)
	}
}
