package main

import (
	"encoding/base64"
	"encoding/json"
	"io"
	"os"
	"strconv"
	"strings"
	"unicode/utf8"

	"corvale.example/harrowgate/client"
)

// A recordFormat appends one record as one line.
type recordFormat func(b []byte, r *client.Record) []byte

func chooseFormat(asJSON bool, out io.Writer) recordFormat {
	if asJSON {
		return appendRecordJSON
	}
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			return appendPayloadForTerminal
		}
	}
	return appendPayload
}

func appendPayload(b []byte, r *client.Record) []byte { return append(append(b, r.Payload...), '\n') }

// appendPayloadForTerminal quotes a payload that a terminal would act on.
func appendPayloadForTerminal(b []byte, r *client.Record) []byte {
	text := string(r.Payload)
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(c rune) bool { return c != '\t' && !strconv.IsPrint(c) }) {
		return appendPayload(b, r)
	}
	return append(strconv.AppendQuote(b, text), '\n')
}

// appendRecordJSON writes the fields of GET /v1/records, without reflection.
func appendRecordJSON(b []byte, r *client.Record) []byte {
	b = strconv.AppendUint(append(b, `{"commit":`...), r.Commit, 10)
	b = appendJSONString(append(b, `,"topic":`...), r.Topic)
	b = strconv.AppendUint(append(b, `,"offset":`...), r.Offset, 10)
	b = appendJSONString(append(b, `,"credential":`...), r.Credential)
	b = strconv.AppendUint(append(b, `,"session":`...), r.Session, 10)
	b = strconv.AppendUint(append(b, `,"request":`...), r.Request, 10)
	b = base64.StdEncoding.AppendEncode(append(b, `,"payload":"`...), r.Payload)
	return append(b, "\"}\n"...)
}

func appendJSONString(b []byte, s string) []byte {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			quoted, _ := json.Marshal(s) // a string always encodes
			return append(b, quoted...)
		}
	}
	return append(append(append(b, '"'), s...), '"')
}
