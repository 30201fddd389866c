package mqttconn

import (
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file has what a Conn shares with its publisher and its subscriber.

// An env is the configuration, the time and the effects that are due.
type env struct {
	config Config
	now    time.Duration
	out    Effects
	writer mqtt.Writer
}

func (e *env) note(what string, why *mqtt.Error) {
	e.out.Notes = append(e.out.Notes, Note{What: what, Why: why})
}

func (e *env) noteLoss(what string, why *mqtt.Error) {
	e.out.Notes = append(e.out.Notes, Note{What: what, Why: why, Loss: true})
}

// wakeAt reports whether a time has come, and otherwise has the host call Poll then.
func (e *env) wakeAt(at time.Duration) bool {
	if at > e.now {
		e.out.Wake = min(e.out.Wake, at)
	}
	return at <= e.now
}

// A connState says who the client is, and how far its connection has come. Only the Conn changes it.
type connState struct {
	client     uint64 // a hash of the client's identifier
	assigned   string // that identifier, if the client gave none
	label      string // its start, for an operator
	bridge     bool
	persistent bool
	watched    bool // the cluster must learn of the connection's end: see wire.KindMQTTLease

	session wire.SessionID // 0 until the cluster has granted it
	spoke   bool           // a packet has come since the CONNACK
	ousted  bool           // the connection has lost the session

	ending   bool          // it delivers no more, and takes only messages at QoS 0
	endedAt  time.Duration // when it began to end
	goodbye  bool          // the client has said that its will is not to be stored
	hungUp   bool
	saidLast bool // see Conn.lastWord
}

// An owner is the Conn, as its publisher and its subscriber see it.
type owner interface {
	end(why *mqtt.Error)
	dismiss(why *mqtt.Error)
	abort(why *mqtt.Error)
	// commandUnderWay returns nil if there is none.
	commandUnderWay() *command
}
