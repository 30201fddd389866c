package mqttconn

import (
	"cmp"
	"encoding/hex"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// receiveMaximum lets a client stream at QoS 2: one command releases the held ids and stores
// as many messages that waited for them.
const receiveMaximum = 2 * wire.MaxMQTTHeld

// greeting is what the CONNECT has settled.
type greeting struct {
	began        time.Duration
	greeted      bool // the CONNECT has come
	clean        bool
	expiry       uint32 // see wire.MQTTCommand.Expiry
	keepAlive    time.Duration
	responseInfo string        // for the CONNACK
	pings        int           // how many PINGRESPs are owed
	reopensAt    time.Duration // see reopen; 0 if there is no need
}

func (c *Conn) connect(p *mqtt.Packet) *mqtt.Error {
	c.greeted, c.bridge, c.keepAlive = true, p.Bridge, time.Duration(p.KeepAlive)*time.Second
	c.writer.MaxSize, c.writer.Terse = p.MaxPacketSize, p.Terse
	c.subscriber.setReceiveMaximum(p.ReceiveMaximum)
	if p.AsksResponseInfo {
		c.responseInfo = c.config.ResponsePrefix
	}
	if err := cmp.Or(c.config.Refusal, c.checkConnect(p)); err != nil {
		return err
	}
	c.client, c.label = xxh3.Hash(p.Client), string(p.Client[:min(len(p.Client), wire.MaxMQTTLabel)])
	if len(p.Client) == 0 {
		c.assigned = hex.EncodeToString(c.config.Nonce[:])
		c.client = xxh3.HashString(c.assigned)
	}
	c.persistent = p.Version == mqtt.V311 && !p.Clean || p.SessionExpiry > 0
	c.setExpiry(p)
	c.clean = p.Clean
	if err := c.takeWill(p.Will); err != nil {
		return err
	}
	c.register(true)
	return nil
}

// setExpiry takes the Session Expiry Interval of a CONNECT or a DISCONNECT.
func (c *Conn) setExpiry(p *mqtt.Packet) {
	if p.HasSessionExpiry {
		c.expiry = p.SessionExpiry
	}
}

// register asks for the client's session.
func (c *Conn) register(defers bool) {
	part := wire.MQTTCommand{Client: c.client, Clean: c.clean, Persistent: c.persistent, Expiry: c.expiry, Defers: defers}
	if c.persistent {
		part.Label, part.Keeps = c.label, c.config.Gateway && !c.config.EvictSubscribers
	}
	if c.watched {
		part.Lease, part.Will = c.config.Lease, c.will
	}
	c.command = registration(c.config.Nonce, c.config.Since, &part)
}

// rejoin asks for a session in which to store what is left of the messages, after the cluster has forgotten the
// last for lack of room. With a since of 0 it is refused if the client has any, so nothing is stored out of order.
func (c *Conn) rejoin() {
	nonce := xxh3.Hash128Seed(c.config.Nonce[:], uint64(c.submits))
	c.command = registration(nonce.Bytes(), 0, &wire.MQTTCommand{Client: c.client, Clean: true, Rejoins: c.watched})
}

func registration(nonce wire.Nonce, since wire.Commit, part *wire.MQTTCommand) *command {
	part.Spares, part.Lapses = true, true
	return &command{Submit: wire.Submit{Nonce: nonce, Since: since, Window: wire.MaxWindow, Tenure: wire.Yield, MQTT: part.Append(nil)}}
}

func (c *Conn) checkConnect(p *mqtt.Packet) *mqtt.Error {
	switch {
	case p.HasPassword || len(p.User) > 0 && string(p.User) != c.config.Name:
		return mqtt.Errorf(mqtt.BadPassword, "the certificate is the identity: give no password, and no user name other than %q", c.config.Name)
	case p.HasAuthMethod:
		return mqtt.Errorf(mqtt.BadAuthMethod, "the certificate is the identity, and no authentication method is supported")
	case len(p.Client) == 0 && !p.Clean && p.Version == mqtt.V311:
		return mqtt.Errorf(mqtt.BadClient, "a persistent session needs a client identifier")
	}
	return nil
}

// connected takes the last answer to the CONNECT, or to rejoin.
func (c *Conn) connected(a *wire.Answer) {
	var found wire.MQTTSession
	switch {
	case a.Result == wire.Conflict && found.Decode(a.MQTT) == nil:
		c.awaitHandOver(a.Next, found.Unconfirmed || found.Crowded)
		return
	case a.Result == wire.Stale && c.ousted:
		c.abort(errOvertaken)
		return
	case a.Result == wire.Refused:
		c.abort(mqtt.Errorf(mqtt.OverQuota, "%q has %d clients connected, %d persistent sessions or too many wills that wait, or the cluster has as many sessions or wills as it may; "+
			"have this client keep its identifier, or give it a credential of its own. "+
			"Or its will is beyond the limit on topics or on retained messages",
			c.config.Name, wire.MaxMQTTClients, 2*wire.MaxMQTTClients))
		return
	case a.Result != wire.Registered || found.Decode(a.MQTT) != nil:
		c.abort(mqtt.Errorf(mqtt.Unavailable, "another connection of this client may be newer; connect again"))
		return
	}
	c.writesAs = a.Session
	c.subscriber.setLeftovers(found.Leftovers)
	if c.ousted {
		return
	}
	c.session, c.passedAt, c.out.Connected = a.Session, c.now, true
	c.will = nil
	c.heard = c.now // it may have waited for longer than its keep-alive
	c.publisher.inherit(&found)
	present := c.decidePresence(&found, c.subscriber.inherit(&found))
	c.out.Write = c.writer.Welcome(c.out.Write, &mqtt.Welcome{
		Present: present, Persistent: c.persistent && (c.expiry == 0 || c.expiry == math.MaxUint32), Assigned: c.assigned,
		ReceiveMaximum: receiveMaximum, MaxPacketSize: MaxPacket, AliasMaximum: maxAliases, ResponseInfo: c.responseInfo,
		Shares: c.subscriber.mayShare(),
	})
	c.subscriber.refundInherited()
	c.publisher.answerEarlyRepeats()
}
