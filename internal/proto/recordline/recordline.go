// Package recordline writes a record as the line of JSON that GET /v1/records
// and consume --json give. Reflection would take most of their time.
package recordline

import (
	"encoding/base64"
	"encoding/json"
	"strconv"
)

// A Record is the fields of a line, in their order.
type Record[Text string | []byte] struct {
	Commit     uint64
	Topic      Text
	Offset     uint64
	Credential Text
	Session    uint64
	Request    uint64
	Payload    []byte
}

// Append appends the line and its end.
func (r *Record[Text]) Append(b []byte) []byte {
	b = strconv.AppendUint(append(b, `{"commit":`...), r.Commit, 10)
	b = appendText(append(b, `,"topic":`...), r.Topic)
	b = strconv.AppendUint(append(b, `,"offset":`...), r.Offset, 10)
	b = appendText(append(b, `,"credential":`...), r.Credential)
	b = strconv.AppendUint(append(b, `,"session":`...), r.Session, 10)
	b = strconv.AppendUint(append(b, `,"request":`...), r.Request, 10)
	b = base64.StdEncoding.AppendEncode(append(b, `,"payload":"`...), r.Payload)
	return append(b, "\"}\n"...)
}

func appendText[Text string | []byte](b []byte, text Text) []byte {
	for i := range len(text) {
		if c := text[i]; c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			quoted, _ := json.Marshal(string(text)) // a string always encodes
			return append(b, quoted...)
		}
	}
	return append(append(append(b, '"'), text...), '"')
}
