package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/proto/wire"
)

func groupPlan(index int) plan {
	p := calmPlan()
	p.Replicas, p.Group = 3, wire.Group{Index: index, Count: 2}
	return p
}

// A visitor speaks to an edge's core directly, and keeps all that it is told.
type visitor struct {
	e       *edgeHost
	conn    *edge.Conn // nil if it was refused
	answers []wire.Frame
	closed  bool
}

func (e *edgeHost) visit(name string, role edge.Role, terms *edge.Terms) *visitor {
	v := &visitor{e: e}
	v.conn, _ = e.core.Open(e.proc.Now(), edge.Identity{Name: name, Role: role, Follow: []string{"a/", "commands/"}, Speaks: wire.LatestFormat}, terms, v)
	return v
}

func (v *visitor) Answer(m wire.Message) { v.answers = append(v.answers, m.Append(nil)) }
func (v *visitor) Close(*wire.Error)     { v.closed = true }

// say sends a message, and gives the cluster time to answer. It reports whether the edge would read records for it.
func (v *visitor) say(m wire.Message) (reads bool) {
	if v.conn == nil || v.closed {
		return false
	}
	out := v.e.core.Frame(v.e.proc.Now(), v.conn, m.Append(nil), v)
	v.e.flush()
	v.e.w.runFor(time.Second)
	return out.Read != nil
}

func (v *visitor) heard(t wire.Type) bool {
	return slices.ContainsFunc(v.answers, func(f wire.Frame) bool { return f.Type() == t })
}

func oneWrite(topic string) []wire.Write {
	return []wire.Write{{Checksum: wire.Checksum([]byte(topic), nil), Topic: []byte(topic)}}
}

// Any answer would do harm: this table would call the gateway's session unknown, or register it a second time.
func TestAGroupTellsAnothersGatewayNothing(t *testing.T) {
	t.Parallel()
	const stranger = "stranger@group-0"
	script(t, groupPlan(1), func(w *World, _ []*machine) {
		w.expect(w.edges[0].visit(stranger, edge.Gateway, edge.StreamTerms).conn == nil, "an edge's core for one group does not greet another's gateway")

		guest := w.edges[0].visit(stranger, edge.Gateway, edge.GuestTerms)
		guest.say(&wire.Submit{Session: 1, First: 1, Writes: oneWrite("a/0")})
		w.expect(guest.closed && w.Paths["replica: refused another group's gateway"] == 0, "an edge passes on no write of a gateway that is there to read")

		for _, m := range []wire.Message{
			&wire.Submit{Nonce: wire.Nonce{1}, Since: w.oracle.lastRecord(), Window: 1},
			&wire.Submit{Session: 1, First: 1, Writes: oneWrite("a/0")},
			&wire.Close{Session: 1},
		} {
			crossed := &edgeHost{w: w, group: wire.Group{Index: 0, Count: 2}}
			crossed.start()
			w.runFor(time.Second)
			before := w.Paths["replica: refused another group's gateway"]
			v := crossed.visit(stranger, edge.Gateway, edge.StreamTerms)
			v.say(m)
			w.expect(w.Paths["replica: refused another group's gateway"] > before && len(v.answers) == 0, "replicas refuse it from an edge that takes them for its group")
			crossed.crash()
		}
	})
}

func TestAReaderIsNeverGivenOneGroupForTheWhole(t *testing.T) {
	t.Parallel()
	script(t, groupPlan(0), func(w *World, _ []*machine) {
		reads := func(role edge.Role, prefix string, first ...wire.Message) bool {
			v := w.edges[0].visit("reader@group-0", role, edge.StreamTerms)
			for _, m := range first {
				v.say(m)
			}
			return v.say(&wire.Fetch{ID: 1, Prefix: []byte(prefix)}) && !v.heard(wire.TypeError)
		}
		w.expect(reads(edge.Consumer, "a/", &wire.Choose{Count: 2}), "a consumer that has chosen a group reads it")
		w.expect(!reads(edge.Consumer, "a/"), "one that has not is refused")
		w.expect(!reads(edge.Consumer, "a/", &wire.Choose{Count: 1}), "one that knows of too few groups is refused")
		w.expect(reads(edge.Gateway, "commands/"), "a gateway follows its commands")
		w.expect(!reads(edge.Gateway, "a/"), "a gateway cannot follow what other groups hold too")
	})
}

func TestNoCommandIsWrittenWhereItsGatewayWillNotLook(t *testing.T) {
	t.Parallel()
	script(t, groupPlan(1), func(w *World, _ []*machine) {
		d := w.devices[1]
		d.rights = append(d.rights, "commands/")
		d.powerOff()
		d.boot()
		wr := d.write("commands/valve")
		w.until("the write had an outcome", func() bool { return wr.told })
		w.expect(wr.commit == 0, "only the first group stores a command")
	})
}

// A retry under the new certificate would meet another table, and run a second time.
func TestACertificatesFlagsDoNotChangeItsGroup(t *testing.T) {
	t.Parallel()
	script(t, groupPlan(0), func(w *World, _ []*machine) {
		e := w.edges[0]
		for _, priority := range []bool{false, true} {
			for name, own := range map[string]bool{"a@group-0": true, "b@group-1": false} {
				conn, _ := e.core.Open(e.proc.Now(), edge.Identity{Name: name, Role: edge.Gateway, Priority: priority, Speaks: wire.LatestFormat}, edge.StreamTerms, &visitor{e: e})
				w.expect(conn != nil == own, "the name alone chose the group")
			}
		}
	})
}

// A gateway takes the commit number in a pong for its next since.
func TestAGroupThatAGatewayOnlyReadsGivesItNoSince(t *testing.T) {
	t.Parallel()
	script(t, groupPlan(0), func(w *World, _ []*machine) {
		own, guest := w.edges[0].visit("a@group-0", edge.Gateway, edge.StreamTerms), w.edges[0].visit("b@group-1", edge.Gateway, edge.GuestTerms)
		own.say(&wire.Ping{Token: 1})
		guest.say(&wire.Ping{Token: 1})
		w.expect(own.heard(wire.TypePong) && !guest.heard(wire.TypePong), "only the group's own gateway had a pong")
	})
}

// addSecondGroup returns both groups.
func (w *World) addSecondGroup() []*World {
	second := w.addGroup(groupPlan(1))
	second.put()
	return []*World{w, second}
}

// A retry that met the other group's table would run a second time.
func TestADoorLeadsARotatedGatewayToItsGroup(t *testing.T) {
	t.Parallel()
	script(t, groupPlan(0), func(w *World, _ []*machine) {
		both, door := w.addSecondGroup(), make(groups.Set, 2)
		for _, g := range both {
			d := g.devices[1]
			first := edge.Identity{Name: d.cred.name, Role: edge.Gateway, Topics: d.rights, Speaks: wire.LatestFormat, Issued: d.issued}
			for _, rotate := range []func(*edge.Identity){
				func(id *edge.Identity) { id.Priority = true },
				func(id *edge.Identity) { id.Follow = []string{"commands/"} },
				func(id *edge.Identity) { id.Topics = []string{"commands/"} },
				func(id *edge.Identity) { id.Issued++ },
			} {
				id := first
				rotate(&id)
				w.expect(door.Home(&id) == g.index, fmt.Sprintf("a door leads %+v to the same group as before", id))
			}
		}
	})
}

// A gateway of the second group reads its commands in the first, whose numbers are higher. With
// one of those as its since, it would vouch for sessions of its own group that it has not heard of.
func TestAGatewayTakesNoSinceFromAPosition(t *testing.T) {
	t.Parallel()
	script(t, groupPlan(0), func(w *World, cast []*machine) {
		own := w.addSecondGroup()[1]
		d := own.devices[0]
		// A cold start skips to the numbers of the present time.
		each(cast, func(m *machine) { m.crash(false) })()
		each(cast, (*machine).start)()
		w.put()
		w.expect(w.oracle.lastRecord() >= own.oracle.reference.Stats().Commit+50, "the first group's numbers are higher")
		position := wire.Positioned{ID: 1, Result: wire.OK, Commit: w.oracle.lastRecord()}
		_ = d.core.Receive(d.now(), 0, position.Append(nil)) // It may refuse what is the reader's.
		w.expect(d.core.State().Commit <= own.oracle.reference.Stats().Commit, "a gateway's since is a number of its own group")
		own.put()
	})
}
