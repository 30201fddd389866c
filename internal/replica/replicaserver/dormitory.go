package replicaserver

import "slices"

// A dormitory holds the links that bring a backup copies. A copy is of no use before its outline, so while outlines
// keep coming their readers doze, and each outline wakes them together. A thread's waking costs more than reading a copy does.
// The node's lock guards it.
type dormitory struct {
	links  []dozer
	dozing bool
	woken  bool // since the last tick
	barred bool // until the next
}

type dozer interface{ Doze(on bool) }

func (d *dormitory) admit(link dozer) {
	d.links = append(d.links, link)
	link.Doze(d.dozing)
}

func (d *dormitory) release(link dozer) {
	d.links = slices.DeleteFunc(d.links, func(l dozer) bool { return l == link })
}

// tick has the links that dozed through a whole tick stay awake for the next, since pings share them.
func (d *dormitory) tick() { d.barred, d.woken = d.dozing && !d.woken, false }

// Dozing costs each outline a wake-up, and two system calls for each link. So it needs leastCopies, and one for every linksPerCopy.
const leastCopies, linksPerCopy = 4, 8

// set follows each event, and is told how many copies can wait.
func (d *dormitory) set(copies int) {
	dozing := copies >= max(leastCopies, len(d.links)/linksPerCopy) && !d.barred
	if dozing == d.dozing {
		return
	}
	d.dozing, d.woken = dozing, d.woken || !dozing
	for _, link := range d.links {
		link.Doze(dozing)
	}
}
