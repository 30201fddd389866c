package commanding

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// ErrNoRight is the cause for a recipient whose topic the sender may not write to.
var ErrNoRight = errors.New("the credential has no right to the topic")

// A Plan is a command that has been checked and divided into parts. The same command
// always has the same parts, which is how the cluster knows one that it has stored.
type Plan struct {
	ID    []byte
	Parts []wire.FleetPart // without an expiry
}

// NewPlan refuses all that the cluster would, apart from its limits. Rights are the sender's topics, or nil for all.
func NewPlan(id, topic string, recipients []string, payload []byte, rights []string) (*Plan, error) {
	template, err := wire.ParseTemplate(topic)
	switch err = errors.Join(err, wire.CheckCommandID([]byte(id))); {
	case err != nil:
		return nil, err
	case len(payload) > wire.MaxPayload-headerRoom:
		return nil, fmt.Errorf("the payload has %d bytes, and the limit is %d", len(payload), wire.MaxPayload-headerRoom)
	case len(recipients) == 0 || len(recipients) > wire.MaxRecipients:
		return nil, fmt.Errorf("a command has 1 to %d recipients, not %d", wire.MaxRecipients, len(recipients))
	}
	longest, err := checkRecipients(&template, recipients, rights)
	if err != nil {
		return nil, err
	}
	p, digest, first := &Plan{ID: []byte(id)}, sha256.New(), 0
	digest.Write(binary.AppendUvarint(wire.AppendText(nil, topic), uint64(len(payload))))
	digest.Write(payload)
	for names := range slices.Chunk(recipients, wire.PartSize(len(payload), longest)) {
		part := wire.FleetPart{Total: uint32(len(recipients)), First: uint32(first), Count: uint16(len(names)), Topic: template, Payload: payload}
		for _, name := range names {
			part.Names = wire.AppendText(part.Names, name)
		}
		digest.Write(part.Names)
		p.Parts, first = append(p.Parts, part), first+len(names)
	}
	sum := [16]byte(digest.Sum(nil))
	for i := range p.Parts {
		p.Parts[i].Digest = sum
	}
	return p, nil
}

// headerRoom is what the header with the id may take of a record's limit.
const headerRoom = wire.HeaderOverhead + len(wire.CommandHeader) + wire.MaxCommandID

func checkRecipients(template *wire.Template, recipients, rights []string) (longestTopic int, _ error) {
	seen := make(map[string]struct{}, len(recipients))
	var topic []byte
	for i, name := range recipients {
		topic = template.AppendTopic(topic[:0], []byte(name))
		err := pki.CheckName(name)
		if seen[name] = (struct{}{}); err == nil {
			err = wire.CheckTopic(topic)
		}
		switch {
		case err != nil:
			return 0, fmt.Errorf("recipient %d: %w", i+1, err)
		case len(seen) <= i:
			return 0, fmt.Errorf("recipient %d, %q, is also recipient %d", i+1, name, slices.Index(recipients, name)+1)
		case len(rights) > 0 && !slices.ContainsFunc(rights, func(right string) bool { return strings.HasPrefix(string(topic), right) }):
			return 0, fmt.Errorf("recipient %d: %w %q", i+1, ErrNoRight, topic)
		}
		longestTopic = max(longestTopic, len(topic))
	}
	return longestTopic, nil
}
