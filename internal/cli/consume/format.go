package consume

import (
	"strconv"
	"strings"
	"unicode/utf8"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/recordline"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A recordFormat appends one record as one line.
type recordFormat func(b []byte, r *client.Record) []byte

// chooseFormat returns the format for the records of one batch.
func chooseFormat(asJSON, terminal bool, batch *client.Batch) recordFormat {
	if asJSON {
		var lines recordline.Writer[string]
		// On one group, the commit number of a record from before format 5 says all that its cursor would.
		if len(batch.Records) > 0 && (batch.Groups > 1 || batch.Records[0].View != 0) {
			place, _ := cursor.Parse(string(batch.CursorAt(&batch.Records[0]))) // the client wrote it
			lines.Place, lines.Group, lines.ServedBy = &place, batch.Group, batch.ServedBy
		}
		return func(b []byte, r *client.Record) []byte { return lines.Append(b, new(asLine(r))) }
	}
	if terminal {
		return appendPayloadForTerminal
	}
	return appendPayload
}

func asLine(r *client.Record) recordline.Record[string] {
	line := recordline.Record[string]{
		Commit: r.Commit, Topic: r.Topic, Offset: r.Offset, Credential: r.Credential, Session: r.Session, Request: r.Request,
		Payload: r.Payload, Time: r.Time, Tag: r.Tag, View: wire.ViewID(r.View), Expires: r.Expires, Expired: r.Expired,
	}
	for _, h := range r.Headers {
		line.Headers = line.Headers.Add([]byte(h.Name), h.Value)
	}
	return line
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
