package admin

import "fmt"

// ForgetfulMQTT lists the MQTT clients whose sessions hold at least half as many packet ids as they may.
type ForgetfulMQTT struct {
	Count   int          `json:"count"`
	Fullest []MQTTClient `json:"fullest"` // a few of them
}

// An MQTTClient is one of those.
type MQTTClient struct {
	Credential string `json:"credential"`
	Client     string `json:"client"` // the start of its identifier
	Held       int    `json:"held"`
	Limit      int    `json:"limit"`
}

// Warnings says what an operator should do about them. f may be nil.
func (f *ForgetfulMQTT) Warnings() (warnings []string) {
	if f == nil {
		return nil
	}
	for _, c := range f.Fullest {
		warnings = append(warnings, fmt.Sprintf("MQTT client %q of %q has left %d packet ids unreleased, and at %d its messages at QoS 2 are refused; "+
			"have it keep its state when it restarts, or connect with a clean start", c.Client, c.Credential, c.Held, c.Limit))
	}
	if more := f.Count - len(f.Fullest); more > 0 {
		warnings = append(warnings, fmt.Sprintf("%d more MQTT clients have left many packet ids unreleased", more))
	}
	return warnings
}
