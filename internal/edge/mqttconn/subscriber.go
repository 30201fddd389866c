package mqttconn

import (
	"cmp"
	"slices"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A subscriber is the half of a connection that sends the client records. It has the subscriptions, their reads and positions, and the
// unfinished deliveries. The Conn gives it the client's packets and the cluster's answers, and puts its changes into commands and checks.
type subscriber struct {
	*env
	conn   *connState
	checks *checks
	owner  owner

	subscriptions
	outbox
	leftovers
	abandonment
	review     review
	mayHoldOld bool // see refundEarlierSessions
}

// setReceiveMaximum takes the CONNECT's, or 0.
func (sub *subscriber) setReceiveMaximum(maximum uint16) {
	sub.receiveMaximum, sub.sendWindow = int(maximum), int(min(cmp.Or(maximum, defaultSendWindow), maxSendWindow))
}

// inherit goes on from the session's earlier connections. It reports whether all their subscriptions are still allowed.
func (sub *subscriber) inherit(found *wire.MQTTSession) (allowed bool) {
	sub.inheritOutbox(&found.MQTTOutbox)
	sub.extendFormer(found.Outgoing, found.Subscriptions)
	if found.Doubted && sub.config.Gateway {
		sub.renumber(found.Outgoing)
	}
	sub.mayHoldOld = !found.Present && found.Drawn != 0
	sub.marks, sub.writers = found.Marks, found.Writers
	return sub.resume(inOrder(found.Subscriptions, found.Order))
}

// mayHaveRunCommand reports whether a gateway's delivery is past its PUBREC, so that beginning it again could run it twice.
// Such a one is of the present history, since those that were restored have been renumbered.
func (sub *subscriber) mayHaveRunCommand() bool {
	return sub.config.Gateway && slices.ContainsFunc(sub.outgoing, func(o *outgoing) bool { return o.Received })
}

// startAfresh is for a client that is told that no session is present, and so forgets its unfinished deliveries.
func (sub *subscriber) startAfresh() {
	sub.relist = true
	for _, o := range sub.outgoing {
		if o.Received { // a salvage may repeat a record, and must not lose it
			o.Received, o.Repeated = false, true
		}
	}
}

// takeAcknowledgement takes a PUBACK, a PUBREC or a PUBCOMP.
func (sub *subscriber) takeAcknowledgement(p *mqtt.Packet) {
	switch {
	case p.Type != mqtt.PubAck:
		sub.takeReceipt(p)
	case sub.outgoing.withID(p.ID) == nil:
		delete(sub.inFlight, p.ID)
		sub.acknowledged(p)
	}
}

// work does all that is due.
func (sub *subscriber) work() {
	sub.changeSubscriptions()
	sub.runSubscriptions()
	sub.sweep()
	sub.deleteAbandoned()
}

// putLastList puts the subscriptions into the connection's last command, if its end has overtaken some changes.
func (sub *subscriber) putLastList(last *wire.MQTTCommand) {
	if sub.changedAtEnd && sub.conn.persistent {
		sub.putList(last)
	}
}

// outboxStored follows the commit of a revision.
func (sub *subscriber) outboxStored(revision uint64) {
	sub.storedRevision = max(sub.storedRevision, revision)
}

// listStored follows the commit of a command, which may have stored subscriptions and changes to them.
func (sub *subscriber) listStored(cmd *command, commit wire.Commit) {
	for _, s := range cmd.listed {
		s.unlisted = false
		sub.noteListed()
	}
	for range cmd.changes {
		sub.changeStored(commit)
	}
}

// stopReading ends all its reads.
func (sub *subscriber) stopReading() {
	for len(sub.list) > 0 {
		sub.stop(sub.list[0])
	}
	if sub.review.reader != 0 {
		sub.out.Stopped = append(sub.out.Stopped, sub.review.reader)
	}
}

func (sub *subscriber) hasSubscriptions() bool { return len(sub.list) > 0 }

func (sub *subscriber) hasChanges() bool { return len(sub.changes) > 0 }

func (sub *subscriber) hasNoLocal() bool {
	return slices.ContainsFunc(sub.list, (*subscription).noLocal)
}

// awaitsAcknowledgement reports whether the client has yet to finish some message.
func (sub *subscriber) awaitsAcknowledgement() bool { return len(sub.inFlight) > 0 }

// needsSession reports whether it must stop if the cluster has forgotten the session.
func (sub *subscriber) needsSession() bool { return sub.conn.persistent || sub.resumed }

// isIdle reports whether no change and no delivery is unfinished.
func (sub *subscriber) isIdle() bool {
	return !sub.hasChanges() && !sub.awaitsAcknowledgement() && !slices.ContainsFunc(sub.outgoing, func(o *outgoing) bool { return o.stage != reserved })
}
