package question

// Protocol is the ALPN name under which an edge's binary port serves LastPath by HTTP/1.1, for callers that know only that port.
const Protocol = "harrowgate-last/1"

// LastPath is the call for each topic's newest record.
const LastPath = "/v1/last"

// A Gone is a line of that call's answer. It says that a topic's newest record in some group can no longer be read.
type Gone struct {
	Topic  string `json:"topic"`
	Gone   bool   `json:"gone"`
	Commit uint64 `json:"commit"`
	Group  int    `json:"group"`
	// Unsure says that the answer has another group's newest record of the topic, which may be the later.
	Unsure bool `json:"may_be_older,omitempty"`
}
