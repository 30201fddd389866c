package scenario

import (
	"encoding/binary"
	"iter"
	"math"
	"math/big"
	"slices"
)

// A warm run plays only a sample of the fleet as whole clients.
const (
	// wholeSample is the most gateways of a group that are sampled, and leastStride how far apart they are at least.
	wholeSample = 256
	leastStride = 17
	// listenerSample is the most listeners of one table that listen, unless they are gateways. Each needs a connection.
	listenerSample = 2000
)

// strideFor returns the step that picks at most sample out of count. Unless that picks all, it is
// prime, so that those picked spread over the shards.
func strideFor(count, sample int) int {
	stride := (count + sample - 1) / sample
	for stride > 1 && !big.NewInt(int64(stride)).ProbablyPrime(0) {
		stride++
	}
	return stride
}

// sample decides which gateways and listeners are whole clients. The counts must be final.
func (s *Scenario) sample() {
	for i := range s.Groups {
		g := &s.Groups[i]
		g.wholeStride, g.listenerStride = 1, 1
		if s.Warm && !g.Holder && !g.TLSOnly { // these two never let go of a connection
			g.wholeStride = max(leastStride, strideFor(g.Count, wholeSample))
		}
		if s.Warm && g.Listeners > 0 {
			g.listenerStride = strideFor(g.Listeners, listenerSample)
		}
		if s.Warm && g.gatewaysListen {
			g.listenerStride = max(leastStride, strideFor(g.Listeners, wholeSample))
		}
		g.rivalled = slices.ContainsFunc(s.Events, func(e Event) bool { return e.On == OnGroup && e.Index == i && e.Action.makesRival() })
	}
}

func (a Action) makesRival() bool { return a == Clone || a == Reregister }

// Whole reports whether gateway i of a group is played by a whole client, with a certificate and sockets of its
// own. All are, unless the run is warm. Then those of the sample are, and those whose credential gets a second client.
func (s *Scenario) Whole(group, i int) bool {
	g := &s.Groups[group]
	return i%g.wholeStride == 0 ||
		g.rivalled && slices.ContainsFunc(s.Gateway(group, i).Occurrences, func(o Occurrence) bool { return o.Action.makesRival() })
}

// WholeDevices yields those of Devices that whole clients play.
func (s *Scenario) WholeDevices(shard, shards int) iter.Seq[*Device] {
	return s.devices(shard, shards, s.Whole)
}

// Listens reports whether the group's listener i is played.
func (g *Group) Listens(i int) bool { return g.gatewaysListen || g.WholeListener(i) }

// WholeListener reports whether a whole client plays it.
func (g *Group) WholeListener(i int) bool { return i%g.listenerStride == 0 }

// WholeListeners is how many of the group's listeners whole clients play.
func (g *Group) WholeListeners() int { return (g.Listeners + g.listenerStride - 1) / g.listenerStride }

// Listening is how many of the group's listeners are played.
func (g *Group) Listening() int {
	if g.gatewaysListen {
		return g.Listeners
	}
	return g.WholeListeners()
}

// ValveStride returns how far apart those gateways of some orders are that whole clients play.
func (s *Scenario) ValveStride(o *Orders) int {
	if !s.Warm {
		return 1
	}
	return max(leastStride, strideFor(o.Count, wholeSample))
}

// Earlier stands in place of a write's number for the one that a gateway makes before a warm run.
const Earlier uint64 = math.MaxUint64

// AppendEarlierPayload appends the payload of that write, which is only its identity.
func AppendEarlierPayload(b []byte, id ID) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, uint64(id)), Earlier)
}

// IsEarlier reports whether a payload is of a write that was made before a warm run, and is no part of it.
func IsEarlier(payload []byte) bool {
	return len(payload) == IdentityBytes && binary.LittleEndian.Uint64(payload[8:]) == Earlier
}
