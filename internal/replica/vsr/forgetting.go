package vsr

// A machine that is put back to a snapshot with its memory resumes a run that is still a member, and has forgotten
// what it promised since. It cannot know that, but a peer that heard its later beats can. Such a peer takes no beat, vote or invitation
// that is behind those, and reminds the run of them. The run then counts its disk as damaged, and rejoins under a new boot id.
//
// A beat may also be behind because it is late. Only its sender can tell, so a reminder by itself changes nothing.

// A Reminder repeats to a run the furthest that its beats have gone.
type Reminder struct {
	control
	Boot, Seq uint64
	View      View
	Promised  Stamp
}

func (m *Beat) reminder() Reminder {
	return Reminder{Boot: m.Boot, Seq: m.Seq, View: m.View, Promised: m.Promised}
}

// isBehind reports whether a beat is of the same run as a reminder, and has gone less far in any way.
func (m *Beat) isBehind(known *Reminder) bool {
	return m.Boot == known.Boot && (m.Seq < known.Seq || m.View < known.View || m.Promised.Before(known.Promised))
}

// promise returns Beat.Promised, given the last entry that the replica has vouched for.
func (p *pulse) promise(vouched Stamp) Stamp {
	if vouched.Before(p.last.Promised) {
		return p.last.Promised
	}
	return vouched
}

// onReminder ends a run of which a peer has heard a beat that it never sent.
func (r *Replica) onReminder(m *Reminder) {
	if m.Boot != r.boot || !r.pulse.last.isBehind(m) {
		return
	}
	r.counts.Forgotten++
	r.meta.Whole = false
	r.renew()
	r.resign()
}
