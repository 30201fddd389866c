package vsr

// maxLag is how many committed entries a backup may lack and still be relied
// on to pass entries to another.
const maxLag = 8

// A Spread is a way of getting each entry to the backups.
type Spread string

// The ways to spread an entry.
const (
	Star   Spread = "star"   // the primary sends every copy
	Relay  Spread = "relay"  // it sends to a quorum's worth, and each passes one copy on
	Stripe Spread = "stripe" // it sends to one backup in turn, which passes it to the rest
)

// spread sends a new entry on its way to every backup.
func (r *Replica) spread(e Entry) {
	n := r.cfg.Replicas
	order, prompt := r.backupsByPromptness()
	prepare := func(relay uint64) *Prepare {
		return &Prepare{View: r.meta.View, Commit: r.commit, Relay: relay, Entries: []Entry{e}}
	}
	switch {
	case r.cfg.Spread == Star || prompt < n/2 || e.Kind == KindRoster:
		r.broadcast(prepare(0))
	case r.cfg.Spread == Stripe:
		via := order[int(e.Op)%prompt]
		r.host.Send(via, prepare((1<<n-1)&^(1<<via|1<<r.cfg.Index)))
	default:
		for k, via := range order[:n/2] {
			r.host.Send(via, prepare(1<<order[n/2+k]))
		}
	}
}

// backupsByPromptness lists the backups in turn after the primary, with the
// prompt ones, so many, before those that are down or lag.
func (r *Replica) backupsByPromptness() (order [MaxReplicas - 1]int, prompt int) {
	n := r.cfg.Replicas
	last := n - 2
	for step := 1; step < n; step++ {
		i := (r.cfg.Index + step) % n
		if r.live(i) && r.peers[i].Member && r.primary.acked[i]+maxLag >= r.commit {
			order[prompt] = i
			prompt++
		} else {
			order[last] = i
			last--
		}
	}
	return order, prompt
}

// relay passes on what the primary has asked this backup to.
func (r *Replica) relay(m *Prepare) {
	for i := range r.cfg.Replicas {
		if m.Relay&(1<<i) != 0 && i != r.cfg.Index {
			r.host.Send(i, &Prepare{View: m.View, Commit: m.Commit, Entries: m.Entries})
		}
	}
}
