package gateway

import (
	"encoding/json"
	"os"
	"slices"
	"strconv"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

type hexNumber uint64

func (h *hexNumber) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*h = hexNumber(n)
	return err
}

type vectors struct {
	Digests []struct {
		Checksums []hexNumber
		Digest    hexNumber
	}
	Receipts []struct {
		Name     string
		Session  wire.SessionID
		Done     wire.RequestNum
		Digest   hexNumber
		InFlight []hexNumber `json:"in_flight"`
		Receipt  *struct {
			Session wire.SessionID
			Through wire.RequestNum
			Refused uint16
			Digest  hexNumber
		}
		Outcomes []string
	}
}

func loadVectors(t *testing.T) (v vectors) {
	text, err := os.ReadFile("../../docs/reference/protocol-vectors.json")
	if err == nil {
		err = json.Unmarshal(text, &v)
	}
	if err != nil || len(v.Digests) == 0 || len(v.Receipts) == 0 {
		t.Fatalf("the vectors are missing: %v", err)
	}
	return v
}

func TestDigestVectors(t *testing.T) {
	for _, v := range loadVectors(t).Digests {
		var digest uint64
		for _, checksum := range v.Checksums {
			digest = extendDigest(digest, uint64(checksum))
		}
		if digest != uint64(v.Digest) {
			t.Errorf("%x: got %x, want %x", v.Checksums, digest, v.Digest)
		}
	}
}

func TestReceiptVectors(t *testing.T) {
	names := map[Status]string{ReplyLost: "ran", Refused: "refused", Unknown: "unknown", Unsent: "send_again"}
	for _, v := range loadVectors(t).Receipts {
		var writes []Write
		for _, checksum := range v.InFlight {
			writes = append(writes, Write{Write: wire.Write{Checksum: uint64(checksum)}})
		}
		saved := State{Attempt: Attempt{
			Nonce: wire.Nonce{1}, Window: 16, Session: v.Session, Done: v.Done, Digest: uint64(v.Digest), Numbered: len(writes),
		}}
		answer := wire.Answer{Result: wire.SessionEnded, Session: v.Session}
		if v.Session == 0 {
			answer.Result, answer.Nonce = wire.Stale, saved.Nonce
		}
		if r := v.Receipt; r != nil {
			answer.Known, answer.Receipt = true, wire.Receipt{Session: r.Session, Through: r.Through, Refused: r.Refused, Digest: uint64(r.Digest)}
		}
		c, err := New(Config{Window: 16}, saved, writes)
		if err != nil {
			t.Fatal(err)
		}
		c.answered(0, &answer)
		var got []string
		for _, f := range c.Abandon() {
			got = append(got, names[f.Status])
		}
		if !slices.Equal(got, v.Outcomes) {
			t.Errorf("%s: got %q, want %q", v.Name, got, v.Outcomes)
		}
	}
}
