package load

import (
	"context"
	"crypto/tls"
	"errors"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
)

// A vanisher sets a new retained will on each connection, and drops the connection without a goodbye.
type vanisher struct {
	*author
	history.Wills
}

// run goes on until load ends. It then leaves once more, and waits until a subscriber gets that will as the retained message.
func (v *vanisher) run(ctx, load context.Context) error {
	config, err := raw.LoadTLS(v.pem("gateway", v.name))
	reader, readerErr := raw.LoadTLS(v.pem("consumer", v.author.run.name))
	if err = errors.Join(err, readerErr); err != nil {
		return err
	}
	v.Credential = v.name
	defer v.log.Add(history.Event{Wills: &v.Wills})
	for load.Err() == nil {
		v.Granted = v.visit(load, config) || v.Granted
		v.rest(load, 500*time.Millisecond)
	}
	if !v.Granted {
		return nil // the cluster is of a version without wills
	}
	ctx, cancel := context.WithTimeout(ctx, 2*v.Settle)
	defer cancel()
	for ctx.Err() == nil && !v.visit(ctx, config) {
		rig.Sleep(ctx, 100*time.Millisecond)
	}
	for last := v.Writes[len(v.Writes)-1]; ctx.Err() == nil && v.Retained != last.ID; rig.Sleep(ctx, 100*time.Millisecond) {
		v.look(ctx, reader, last.Topic)
	}
	return nil
}

// visit reports whether its CONNECT was granted.
func (v *vanisher) visit(ctx context.Context, config *tls.Config) bool {
	will := v.plainWrite(v.header.Prefix + mqttTopics + v.short + "/will")
	v.Writes = append(v.Writes, will)
	conn, err := raw.DialMQTTClean(ctx, pick(v.random, v.cluster.MQTT), config, will.Topic, will.Payload)
	if err == nil {
		v.rest(ctx, 500*time.Millisecond)
		conn.Close()
	}
	return err == nil
}

func (v *vanisher) look(ctx context.Context, reader *tls.Config, topic string) {
	conn, err := raw.DialMQTTClean(ctx, pick(v.random, v.cluster.MQTT), reader, "", nil)
	if err != nil {
		return
	}
	defer conn.Close()
	conn.Subscribe(topic)
	_, _ = conn.Next() // the SUBACK
	if packet, err := conn.Next(); err == nil && packet.Retain {
		v.Retained = strings.TrimSpace(string(packet.Payload))
	}
}
