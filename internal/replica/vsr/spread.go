package vsr

// maxLag is how many committed entries a backup may lack and still be relied
// on to pass entries to another.
const maxLag = 8

// spread sends a new entry on its way to every backup. The primary's network
// would be full long before its disk or its processor if it sent every copy.
func (r *Replica) spread(e Entry) {
	n := r.cfg.Replicas
	order, prompt := r.backupsByPromptness()
	prepare := func(relay uint64) *Prepare {
		return &Prepare{View: r.meta.View, Commit: r.commit, Relay: relay, Entries: []Entry{e}}
	}
	switch {
	case e.Size() < r.cfg.RelayBytes || prompt < n/2 || e.Kind == KindRoster:
		r.broadcast(prepare(0))
	case r.log.bytesAfter(r.commit) > r.cfg.StripeBytes:
		// Two copies are too many. Each backup in turn passes one entry to the
		// rest, which uses every link, but lets any backup's pause hold up all.
		via := order[int(e.Op)%prompt]
		r.host.Send(via, prepare((1<<n-1)&^(1<<via|1<<r.cfg.Index)))
	default:
		// A quorum hears from the primary itself, and passes it to the others.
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
