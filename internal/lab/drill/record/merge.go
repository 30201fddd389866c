package record

// Grow returns element i of a slice, which it lengthens as needed.
func Grow[T any](s *[]T, i int) *T {
	if i >= len(*s) {
		*s = append(*s, make([]T, i+1-len(*s))...)
	}
	return &(*s)[i]
}

// Merge adds o to l.
func (l *Latencies) Merge(o *Latencies) {
	l.Due.Merge(&o.Due)
	l.Ready.Merge(&o.Ready)
	l.Done.Merge(&o.Done)
}

// Merge adds o to g.
func (g *Group) Merge(o *Group) {
	for i := range o.Windows {
		Grow(&g.Windows, i).Merge(&o.Windows[i])
	}
	g.LongestWait = max(g.LongestWait, o.LongestWait)
	g.FirstAck.Merge(&o.FirstAck)
	g.Backlog.Merge(&o.Backlog)
}

// MergeSeconds adds o to sum.
func MergeSeconds(sum *[]Second, o []Second) {
	for i := range o {
		s := Grow(sum, i)
		s.Acked, s.Ready.Coarse = s.Acked+o[i].Acked, true
		s.Ready.Merge(&o[i].Ready)
	}
}
