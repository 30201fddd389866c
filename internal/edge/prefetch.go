package edge

import (
	"unsafe"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A request's records are seldom in the cache of the processor that has the core, and
// fetching them one after another takes longer than the work on them. So a batch first
// loads them in short loops, in which the misses overlap. That changes nothing.
type prefetcher struct {
	credentials []*credential
	commands    []*command
}

func load[T any](v *T) {
	flat.FetchAll(unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)))
}

// A Prefetcher is an Asker that can ask for its memory shortly before it is answered.
type Prefetcher interface{ Prefetch() }

// Prefetch makes Core.Receive quicker for a submit that another processor has parsed.
func (r *Request) Prefetch() {
	load(&r.summary)
	load(&r.submit)
	load(&r.words)
	load(&r.needs)
}

// PrefetchWrites follows Prefetch, once that has had time to work.
func (r *Request) PrefetchWrites() {
	if len(r.submit.Writes) > 0 {
		flat.Fetch(&r.submit.Writes[0])
	}
}

// Prefetch makes the next requests of these credentials quicker.
func (c *Core) Prefetch(keys []wire.Key) {
	p, v := &c.prefetcher, &c.commands.visits
	for i := range keys {
		pair, _ := v.traces.pair(&keys[i])
		flat.Fetch(pair)
		c.credentials.prefetch(keys[i])
	}
	for _, key := range keys {
		if cred := c.credentials.find(key); cred != nil {
			p.credentials = append(p.credentials, cred)
		}
	}
	for _, cred := range p.credentials {
		load(cred)
	}
	for _, cred := range p.credentials {
		flat.FetchAll(cred.name)
		for _, conn := range cred.conns {
			load(conn)
		}
	}
	for _, cred := range v.credentials.next(len(keys) - len(p.credentials)) {
		load(cred)
	}
	for _, conn := range v.conns.next(len(keys) - len(p.credentials)) {
		load(conn)
	}
	for _, cmd := range c.commands.spare.next(len(keys)) {
		load(cmd)
	}
	for _, cred := range v.credentials.next(len(keys) - len(p.credentials)) {
		flat.Fetch(unsafe.SliceData(cred.name))
		flat.Fetch(unsafe.SliceData(cred.conns))
	}
	clear(p.credentials)
	p.credentials = p.credentials[:0]
}

func (c downlink) Expect(waiters []any) {
	p := &c.prefetcher
	for _, waiter := range waiters {
		if cmd, ok := waiter.(*command); ok {
			load(cmd)
			p.commands = append(p.commands, cmd)
		}
	}
	for _, cmd := range p.commands {
		load(cmd.conn)
		if asker, ok := cmd.asker.(Prefetcher); ok {
			asker.Prefetch()
		}
	}
	for _, cmd := range p.commands {
		load(cmd.conn.credential)
	}
	for _, cmd := range p.commands {
		if cred := cmd.conn.credential; cmd.conn.visits {
			pair, _ := c.commands.visits.traces.pair(&cred.key)
			flat.Fetch(pair)
			flat.Fetch(unsafe.SliceData(cred.conns))
			c.credentials.prefetch(cred.key)
		}
	}
	clear(p.commands)
	p.commands = p.commands[:0]
}
