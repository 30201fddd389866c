package listen

// A detour takes a listener that is to be woken ByUDP to lines, where UDP is blocked. Its reader would otherwise wait
// on TLS at only two edges. It tries UDP again with its next ticket, or when it has no line left.
type detour struct {
	taken     bool
	suspected bool // nothing has come by UDP since an edge was last reached by TLS
	failures  int  // of posts, since then
}

func (d *detour) greeted() { d.suspected, d.failures = true, 0 }

// chooseWay follows the failure of a post.
func (l *Listener) chooseWay() {
	d := &l.detour
	if l.sound() > 0 {
		d.failures = 0
	} else if d.failures++; d.failures >= len(l.posts) && (d.taken || d.suspected && l.config.Way == ByUDP && l.config.HasLines) {
		l.changeWay()
	}
}

func (l *Listener) changeWay() {
	for i := range l.posts {
		p := &l.posts[i]
		l.leave(p)
		p.due, p.quietUntil = max(l.now, p.due-leastPause), 0
	}
	l.endTrial(l.now)
	l.detour.taken, l.detour.failures, l.config.Way = !l.detour.taken, 0, ByUDP
	if l.detour.taken {
		l.config.Way = ByTCP
	}
}
