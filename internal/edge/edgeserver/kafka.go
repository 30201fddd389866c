package edgeserver

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"strconv"

	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// serveKafka runs the Kafka door until ctx ends. Another program may have had its default
// port since before edges used it, and that must not keep the edge from starting.
func (s *server) serveKafka(ctx context.Context) error {
	address := s.config.Listen.KafkaAddress()
	if address == "" {
		return nil
	}
	var l *net.TCPListener
	self, err := kafkaDoorOf(s.config)
	if err == nil {
		l, err = accept.Listen(ctx, "Kafka", address)
	}
	if err != nil && s.config.Listen.Kafka == "" {
		s.hub.Log.Error("this edge serves no Kafka clients; give it another address as listen.kafka in node.toml", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = l.Close() }()
	s.hub.Log.Info("edge is listening for Kafka clients", "kafka", l.Addr().String(), "advertised", net.JoinHostPort(self.Host, fmt.Sprint(self.Port)))
	s.kafka.Serve(ctx, s.acceptor, l, s.clientTLS(), self)
	return nil
}

// kafkaDoorOf returns where Kafka clients are told to find an edge. One that listens on every interface takes its host from its certificate.
func kafkaDoorOf(cfg config.Edge) (_ wire.KafkaDoor, err error) {
	host, port, _ := net.SplitHostPort(cfg.Listen.KafkaAddress())
	if cfg.Listen.KafkaAdvertised != "" {
		host, port, _ = net.SplitHostPort(cfg.Listen.KafkaAdvertised)
	} else if !cfg.Credential.Serves(host) {
		host, err = ownHost(cfg.Credential)
	}
	number, _ := strconv.ParseUint(port, 10, 16) // the folder has been checked
	return wire.KafkaDoor{Edge: int32(cfg.Index), Host: host, Port: uint16(number)}, err
}

// ownHost returns the first host that an edge's certificate was issued for.
func ownHost(credential *pki.Credential) (string, error) {
	block, _ := pem.Decode(credential.PEM())
	switch leaf, err := x509.ParseCertificate(block.Bytes); {
	case err != nil:
		return "", err
	case len(leaf.IPAddresses) > 0:
		return leaf.IPAddresses[0].String(), nil
	case len(leaf.DNSNames) > 1: // the first stands for any edge
		return leaf.DNSNames[1], nil
	}
	return "", fmt.Errorf("the certificate of %s names no host: set listen.kafka_advertised", credential.Name)
}
