package wire

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"time"
)

const devicePrefix = "harrowgate-device/"

// Fallback is the protocol name by which a gateway says that it dials only because its datagrams go
// unanswered. No edge chooses it. An edge that is dropping datagrams itself turns such a hello away.
const Fallback = "harrowgate-fallback"

// Device returns the protocol name by which a client labels its hello, so that a busy edge can
// tell it from other devices at its address before any work. No edge chooses it. It is the
// same after a reset, and names nobody: the certificate never crosses the network in the
// clear, and the label changes every day.
func Device(certificate []byte, now time.Time) string {
	sum := sha256.Sum256(le.AppendUint64(certificate[:len(certificate):len(certificate)], uint64(now.Unix()/(24*60*60))))
	return devicePrefix + hex.EncodeToString(sum[:8])
}

// DeviceIn returns the label among the protocols that a client offers, if there is one.
func DeviceIn(protocols []string) string {
	for _, protocol := range protocols {
		if strings.HasPrefix(protocol, devicePrefix) {
			return protocol
		}
	}
	return ""
}
