// Package audited gives the audit a reader's records, since the audit may import none of the product's code.
package audited

import (
	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/audit"
)

// Record returns the fields of a record that the audit checks.
func Record(r *client.Record) *audit.Record {
	return &audit.Record{
		Commit: r.Commit, Topic: r.Topic, Offset: r.Offset, Credential: r.Credential,
		Session: r.Session, Request: r.Request, Payload: r.Payload, Time: r.Time, Tag: r.Tag,
	}
}
