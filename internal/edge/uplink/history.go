package uplink

import "time"

// wentBackAfter is how long a working quorum must stay behind what the edge has heard
// before the edge believes it. Frames that waited in a socket are read far sooner.
const wentBackAfter = time.Second

// noticeGoingBack forgets a view, a commit number and a format that the replicas no longer have. That
// happens only when they all start from old copies of their disks. Otherwise the edge would
// take their primary for a deposed one, and hold every write for ever.
func (u *Uplink) noticeGoingBack(now time.Duration) {
	cl := &u.cluster
	var highest, primary *replica
	serving := 0
	for i := range cl.replicas {
		r := &cl.replicas[i]
		if !r.serves(now) {
			continue
		}
		serving++
		if highest == nil || r.Commit > highest.Commit {
			highest = r
		}
		if r.Primary && (primary == nil || r.View > primary.View) {
			primary = r
		}
	}
	behind := primary != nil && serving > len(cl.replicas)/2 && (primary.View < cl.view || highest.Commit < cl.commit || highest.Format < cl.format)
	switch {
	case !behind:
		cl.behind = false
	case !cl.behind:
		cl.behind, cl.behindSince = true, now
	case now-cl.behindSince >= wentBackAfter:
		cl.view, cl.commit, cl.informed, cl.behind = primary.View, highest.Commit, highest.Commit, false
		cl.format = highest.Format
		u.stats.WentBack++
	}
}
