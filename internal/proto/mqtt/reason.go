package mqtt

import "slices"

// A Reason is a reason code of MQTT 5. For MQTT 3.1.1 the nearest thing that it has is sent.
type Reason uint8

// The reasons that a server gives.
const (
	Success         Reason = 0x00
	NoSubscription  Reason = 0x11
	unspecified     Reason = 0x80
	Malformed       Reason = 0x81
	ProtocolError   Reason = 0x82
	Unsupported     Reason = 0x83
	BadVersion      Reason = 0x84
	BadClient       Reason = 0x85
	BadPassword     Reason = 0x86
	NotAuthorized   Reason = 0x87
	Unavailable     Reason = 0x88
	Busy            Reason = 0x89
	ShuttingDown    Reason = 0x8b
	BadAuthMethod   Reason = 0x8c
	Silent          Reason = 0x8d
	TakenOver       Reason = 0x8e
	BadFilter       Reason = 0x8f
	BadTopic        Reason = 0x90
	UnknownID       Reason = 0x92
	TooManyInFlight Reason = 0x93
	BadAlias        Reason = 0x94
	TooLarge        Reason = 0x95
	OverQuota       Reason = 0x97
	NoRetain        Reason = 0x9a
	NoShared        Reason = 0x9e
	NoIdentifiers   Reason = 0xa1
)

// RefusalNames has a name, for metrics, of each reason for which a server refuses something or ends a connection.
var RefusalNames = map[Reason]string{
	Malformed: "malformed_packet", ProtocolError: "protocol_error", Unsupported: "implementation_specific", BadVersion: "unsupported_version",
	BadClient: "invalid_client_identifier", BadPassword: "bad_user_name_or_password", NotAuthorized: "not_authorized", Unavailable: "server_unavailable",
	Busy: "server_busy", ShuttingDown: "server_shutting_down", BadAuthMethod: "bad_authentication_method", Silent: "keep_alive_timeout",
	TakenOver: "session_taken_over", BadFilter: "invalid_topic_filter", BadTopic: "invalid_topic_name", TooManyInFlight: "receive_maximum_exceeded",
	BadAlias: "invalid_topic_alias", TooLarge: "packet_too_large", OverQuota: "quota_exceeded", NoRetain: "retain_not_supported",
	NoShared: "shared_subscriptions_not_supported", NoIdentifiers: "subscription_identifiers_not_supported",
}

// Failed reports whether the reason refuses something.
func (r Reason) Failed() bool { return r >= 0x80 }

// refusalsIn has those of the failures above that MQTT 5 allows in each packet. The first stands in for any other.
var refusalsIn = map[Type][]Reason{
	ConnAck: {
		Unavailable, Malformed, ProtocolError, Unsupported, BadVersion, BadClient, BadPassword, NotAuthorized, Busy, BadAuthMethod,
		BadTopic, TooLarge, OverQuota, NoRetain,
	},
	PubAck:   {unspecified, Unsupported, NotAuthorized, BadTopic, OverQuota},
	PubRec:   {unspecified, Unsupported, NotAuthorized, BadTopic, OverQuota},
	PubComp:  {UnknownID},
	SubAck:   {unspecified, Unsupported, NotAuthorized, BadFilter, OverQuota, NoShared, NoIdentifiers},
	UnsubAck: {unspecified, Unsupported, NotAuthorized, BadFilter},
	Disconnect: {
		Busy, Malformed, ProtocolError, Unsupported, NotAuthorized, ShuttingDown, Silent, TakenOver, BadFilter, BadTopic,
		TooManyInFlight, BadAlias, TooLarge, OverQuota, NoRetain, NoShared, NoIdentifiers,
	},
}

// in returns the reason that a packet of this type gives for r. A client may fail for good at one that is not allowed there.
func (r Reason) in(t Type) Reason {
	if !r.Failed() || slices.Contains(refusalsIn[t], r) {
		return r
	}
	return refusalsIn[t][0]
}
