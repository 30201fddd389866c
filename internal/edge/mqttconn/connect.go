package mqttconn

import (
	"cmp"
	"encoding/hex"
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
	began      time.Duration
	greeted    bool // the CONNECT has come
	client     uint64
	assigned   string // the client's identifier, if it gave none
	persistent bool
	keepAlive  time.Duration
	pinged     bool           // a PINGRESP is owed
	session    wire.SessionID // 0 until the cluster has granted it
}

func (c *Conn) connect(p *mqtt.Packet) *mqtt.Error {
	c.greeted, c.keepAlive = true, time.Duration(p.KeepAlive)*time.Second
	c.writer.MaxSize, c.writer.Terse = p.MaxPacketSize, p.Terse
	c.sendWindow = int(min(cmp.Or(p.ReceiveMaximum, maxUnacknowledged), maxUnacknowledged))
	if err := cmp.Or(c.config.Refusal, c.checkConnect(p)); err != nil {
		return err
	}
	c.client = xxh3.Hash(p.Client)
	if len(p.Client) == 0 {
		c.assigned = hex.EncodeToString(c.config.Nonce[:])
		c.client = xxh3.HashString(c.assigned)
	}
	c.persistent = p.Version == mqtt.V311 && !p.Clean || p.SessionExpiry > 0
	part := wire.MQTTCommand{Client: c.client, Clean: p.Clean, Persistent: c.persistent}
	c.command = &command{Submit: wire.Submit{
		Nonce: c.config.Nonce, Since: c.config.Since, Window: wire.MaxWindow, Tenure: wire.Yield, MQTT: part.Append(nil),
	}}
	return nil
}

func (c *Conn) checkConnect(p *mqtt.Packet) *mqtt.Error {
	switch {
	case p.Will:
		return mqtt.Errorf(mqtt.Unsupported, "wills are not supported")
	case p.HasPassword || len(p.User) > 0 && string(p.User) != c.config.Name:
		return mqtt.Errorf(mqtt.BadPassword, "the certificate is the identity: give no password, and no user name other than %q", c.config.Name)
	case p.Other == mqtt.AuthMethod:
		return mqtt.Errorf(mqtt.BadAuthMethod, "the certificate is the identity, and no authentication method is supported")
	case p.Other != 0:
		return mqtt.Errorf(mqtt.Unsupported, "the property %q is not supported", p.Other)
	case len(p.Client) == 0 && !p.Clean && p.Version == mqtt.V311:
		return mqtt.Errorf(mqtt.BadClient, "a persistent session needs a client identifier")
	}
	return nil
}

// connected takes the last answer to the CONNECT.
func (c *Conn) connected(a *wire.Answer) {
	var found wire.MQTTSession
	switch {
	case a.Result == wire.Refused:
		c.abort(mqtt.Errorf(mqtt.OverQuota, "%q has %d persistent sessions that are in use, or the cluster has as many as it may; use one of their client identifiers",
			c.config.Name, wire.MaxMQTTClients))
		return
	case a.Result != wire.Registered || found.Decode(a.MQTT) != nil:
		c.abort(mqtt.Errorf(mqtt.Unavailable, "another connection of this client may be newer; connect again"))
		return
	}
	c.session, c.out.Connected = a.Session, true
	c.inherit(found.Held)
	c.out.Write = c.writer.Welcome(c.out.Write, &mqtt.Welcome{
		Present: found.Present, Persistent: c.persistent, Assigned: c.assigned, ReceiveMaximum: receiveMaximum, MaxPacketSize: MaxPacket,
	})
	c.answerEarlyRepeats()
	c.resume(found.Subscriptions)
}
