package vsr

import (
	"bytes"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

var update = flag.Bool("update", false, "rewrite the golden file")

func samples() []Message {
	first := Seal(Header{Parent: 1, View: 2, Op: 3, Commit: 2, Time: 5, Last: 9, Numbers: 4, Kind: KindBatch},
		append(make([]byte, HeaderSize), "body"...))
	second := Seal(Header{Parent: first.Sum, View: 2, Op: 4, Kind: KindBatch}, make([]byte, HeaderSize))
	roster := Roster{1: {Boot: 7, Since: Stamp{2, 1}, Cold: true}, 4: {Boot: 8, Since: Stamp{3, 6}}}
	return []Message{
		&Beat{
			Boot: 1, Seq: 2, View: 3, Leading: true, Member: true, Note: Note{Flags: [3]bool{true, true}}, Head: Stamp{4, 5},
			Acked: 6, Commit: 7, Checkpoint: 8, Keep: 9, DigestOp: 10, Digest: 11, Roster: roster,
		},
		&Invite{View: 1, Cold: true, Boots: [MaxReplicas]uint64{2, 3, 4, 5, 6}},
		&Vote{View: 1, Boot: 2, Candidate: 3, Whole: true, Head: Stamp{4, 5}, Roster: roster},
		&TakeOver{View: 1},
		&Rejoin{Boot: 1, Previous: Stamp{2, 3}},
		&Prepare{View: 1, Commit: 2, Entries: []Entry{first}},
		&Ack{View: 1, Boot: 2, Op: 3},
		&Fetch{From: 1, Through: 2, Repair: true},
		&Fetched{View: 1, Commit: 2, From: 3, Repair: true, Entries: []Entry{first, second}},
		&FetchChunk{Op: 1, Offset: 2},
		&FetchedChunk{View: 1, Roster: roster, Chunk: Chunk{Op: 2, Offset: 3, Size: 9, Data: []byte("chunk")}},
	}
}

// newerSamples have the fields that samples leaves out.
func newerSamples() []Message {
	return []Message{
		&Beat{Boot: 1, Far: true, Stalled: true, Done: 2, Note: Note{Numbers: [4]uint64{3}}, Hears: 5, Transit: 6},
		&Beat{Boot: 1, Note: Note{Flags: [3]bool{2: true}, Numbers: [4]uint64{3, 4, 5, 6}}, Follows: 7, WriteTime: 8, Sent: 9},
		&Outline{View: 1, Commit: 2, Relay: 3, Op: 4, Gaps: []Gap{{5, 6}}, Proof: Proof{[2]uint64{7, 8}, [2]uint64{9, 10}}, Rest: []byte("rest")},
		&Fetch{From: 1, Through: 2, Bytes: 3},
		&FetchChunk{Op: 1, Offset: 2, Bytes: 3},
	}
}

// samplesOf7 have what version 7 adds.
func samplesOf7() []Message {
	excusing := Seal(Header{View: 2, Op: 3, Kind: KindRoster, Format: 7, Fenced: true, Excused: 0b10010}, make([]byte, HeaderSize))
	return []Message{
		&Beat{Boot: 1, Probes: true, Doubts: 5}, &Beat{Boot: 1, Unhindered: true, Note: Note{Vouches: 9}}, &Probe{Padding: []byte{0, 0}},
		&Beat{Boot: 1, Complaining: true, Excused: 6, Recalled: Recalls{2, 3, 4, 5, 6}},
		&Invite{View: 9, Cold: true, Boots: [MaxReplicas]uint64{2, 3, 4}, Fenced: true, ExcusedIn: 8},
		&Prepare{View: 2, Entries: []Entry{excusing}},
		&Beat{Boot: 1, Promised: Stamp{2, 3}}, &Vote{View: 1, Promised: Stamp{2, 3}}, &Reminder{Boot: 1, Seq: 2, View: 3, Promised: Stamp{4, 5}},
	}
}

// samplesOf8 have what version 8 adds.
func samplesOf8() []Message {
	return []Message{
		&Contradiction{Seen: 1, View: 2}, &Heeded{}, &Beat{Boot: 1, Working: true, Workers: 6}, &Beat{Boot: 1, Hears: 6},
		&Beat{Boot: 1, Working: true, Note: Note{DiskQueue: 127 * time.Millisecond}},
	}
}

func flat(m Message) []byte { return bytes.Join(Encode(m, MessageVersion), nil) }

// Version 7 is what release 0.7.0 speaks.
func TestMessagesKeepTheirBytes(t *testing.T) {
	for version, messages := range map[uint8][]Message{7: slices.Concat(samples(), newerSamples(), samplesOf7()), 8: samplesOf8()} {
		var got strings.Builder
		for _, m := range messages {
			b := bytes.Join(Encode(m, version), nil)
			fmt.Fprintf(&got, "%T %s\n", m, hex.EncodeToString(b))
			if beat, is := m.(*Beat); is && version == 7 { // that has no proof of work, and its sender must not be fenced for that
				beat.Working, beat.Workers = !beat.Stalled, Set(beat.Hears)
			}
			if back, err := Decode(b); err != nil || !reflect.DeepEqual(back, m) {
				t.Errorf("%+v came back as %+v, %v", m, back, err)
			}
		}
		golden := fmt.Sprintf("testdata/messages-v%d.txt", version)
		if *update {
			if err := os.WriteFile(golden, []byte(got.String()), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if want, err := os.ReadFile(golden); err != nil || got.String() != string(want) {
			t.Errorf("the encoding differs from %s (%v):\n%s", golden, err, got.String())
		}
	}
}

func TestUnknownVersionIsNamed(t *testing.T) {
	b := flat(&TakeOver{})
	b[0] = 9
	if _, err := Decode(b); err == nil || !strings.Contains(err.Error(), "version 9") {
		t.Errorf("got %v", err)
	}
}

func TestEveryFlippedBitOfAnEntryIsFound(t *testing.T) {
	e := Seal(Header{View: 1, Op: 1, Kind: KindBatch}, append(make([]byte, HeaderSize), "open valve 7"...))
	for bit := range 8 * len(e.Bytes) {
		b := bytes.Clone(e.Bytes)
		b[bit/8] ^= 1 << (bit % 8)
		if _, err := DecodeEntry(b); !errors.Is(err, ErrDamaged) {
			t.Fatalf("bit %d: got %v", bit, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples() {
		f.Add(flat(m))
	}
	f.Add(flat(&Lacks{View: 1, Op: 2, Relay: 3, IDs: []uint64{4, 5}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := Decode(b)
		if err != nil {
			return
		}
		if again, err := Decode(flat(m)); err != nil || !reflect.DeepEqual(again, m) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
	})
}
