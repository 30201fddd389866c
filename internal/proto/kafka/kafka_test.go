package kafka

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
	"pgregory.net/rapid"

	"corvale.example/harrowgate/internal/proto/wire"
)

func frameOf(m kmsg.Request, version int16) []byte {
	m.SetVersion(version)
	return kmsg.NewRequestFormatter(kmsg.FormatterClientID("id")).AppendRequest(nil, m, 7)
}

func FuzzReadRequest(f *testing.F) {
	for _, v := range Versions {
		f.Add(frameOf(kmsg.RequestForKey(v.ApiKey), v.MinVersion)[4:])
		f.Add(frameOf(kmsg.RequestForKey(v.ApiKey), v.MaxVersion)[4:])
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		r, err := readRequest(bytes.NewReader(append(be.AppendUint32(nil, uint32(len(frame))), frame...)))
		if err != nil {
			return
		}
		again, err := readRequest(bytes.NewReader(frameOf(r.Request, r.GetVersion())))
		if err != nil || !bytes.Equal(again.AppendTo(nil), r.AppendTo(nil)) {
			t.Errorf("%+v became %+v: %v", r.Request, again.Request, err)
		}
	})
}

func TestOnlyListedVersionsAreRead(t *testing.T) {
	for _, v := range Versions {
		for version := range v.MaxVersion + 2 {
			r, err := readRequest(bytes.NewReader(frameOf(kmsg.RequestForKey(v.ApiKey), version)))
			forAiokafka := v.ApiKey == kmsg.SyncGroup.Int16() && version == 3
			if listed := v.MinVersion <= version && version <= v.MaxVersion || forAiokafka; listed && (err != nil || r.ClientID != "id") || !listed && !errors.Is(err, ErrVersion) || r.Correlation != 7 {
				t.Errorf("%s in version %d: %+v, %v", kmsg.NameForKey(v.ApiKey), version, r, err)
			}
		}
	}
}

func TestLargeRequestsAreRefused(t *testing.T) {
	for word, frame := range map[string][]byte{
		"bytes":  []byte("GET / HTTP/1.1"),
		"groups": frameOf(&kmsg.DescribeGroupsRequest{Groups: make([]string, MaxItems+1)}, 0),
	} {
		if _, err := readRequest(bytes.NewReader(frame)); err == nil || !strings.Contains(err.Error(), word) {
			t.Errorf("a request with too many %s gives %v", word, err)
		}
	}
}

func TestBatchesReadBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var w Batches
		var want, got []string
		steps, commit := rapid.SampledFrom([]wire.Commit{1, 2, 200, math.MaxInt32, 1 << 40}), wire.Commit(1)
		for range rapid.IntRange(0, 6).Draw(t, "records") {
			commit += steps.Draw(t, "step")
			r := wire.Record{
				Commit: commit, Topic: []byte("meters/1"), Credential: []byte("gw"), Payload: make([]byte, rapid.IntRange(0, 9000).Draw(t, "size")),
				Time: rapid.Int64Min(0).Draw(t, "time"), Tag: rapid.Uint64().Draw(t, "tag"),
			}
			headers := "topic=meters/1 "
			if r.Tag != 0 {
				headers += fmt.Sprintf("tag=%d ", r.Tag)
			}
			names := [][2]string{{"unit", "unit"}, {"", ""}, {"topic", "header.topic"}, {"tag", "header.tag"}, {"header.tag", "header.header.tag"}}
			for _, name := range rapid.SliceOfN(rapid.SampledFrom(names), 0, 70).Draw(t, "headers") {
				r.Headers, headers = r.Headers.Add([]byte(name[0]), []byte("v")), headers+name[1]+"=v "
			}
			trial := w
			trial.Bytes = slices.Clone(w.Bytes)
			if trial.Add(&r, math.MaxInt); w.Add(&r, len(trial.Bytes)-1) || !w.Add(&r, len(trial.Bytes)) {
				t.Fatal("the limit is not exact")
			}
			want = append(want, fmt.Sprint(commit, r.Time/1e6, " gw ", len(r.Payload), headers))
		}
		commit += steps.Draw(t, "end") - 1
		w.Finish(commit)

		var batch kmsg.RecordBatch
		for data := w.Bytes; len(data) > 0; data = data[12+batch.Length:] {
			if err := batch.ReadFrom(data); err != nil || batch.Magic != 2 || uint32(batch.CRC) != crc32.Checksum(data[21:12+batch.Length], crc32.MakeTable(crc32.Castagnoli)) {
				t.Fatalf("a batch is %+v: %v", batch, err)
			}
			for range batch.NumRecords {
				var r kmsg.Record
				length, size := binary.Varint(batch.Records)
				if err := r.ReadFrom(batch.Records[:size+int(length)]); err != nil || batch.FirstTimestamp+r.TimestampDelta64 > batch.MaxTimestamp {
					t.Fatalf("a record is %+v: %v", r, err)
				}
				headers := ""
				for _, h := range r.Headers {
					headers += fmt.Sprintf("%s=%s ", h.Key, h.Value)
				}
				got = append(got, fmt.Sprint(batch.FirstOffset+int64(r.OffsetDelta), batch.FirstTimestamp+r.TimestampDelta64, " "+string(r.Key)+" ", len(r.Value), headers))
				batch.Records = batch.Records[size+int(length):]
			}
		}
		if end := batch.FirstOffset + int64(batch.LastOffsetDelta); !slices.Equal(got, want) || end != int64(commit) {
			t.Fatalf("got %q through %d, want %q through %d", got, end, want, commit)
		}
	})
}

func TestLongGroupsGetPositionsOfTheirOwn(t *testing.T) {
	topic, group := strings.Repeat("t", 64), strings.Repeat("é", 120)
	if a, b := PositionName(group+"a", topic), PositionName(group+"b", topic); a == b || len(a) > wire.MaxName {
		t.Errorf("the names are %q and %q", a, b)
	}
}

func readRequest(from io.Reader) (Request, error) {
	return ReadRequest(from, func(body io.Reader, _ int) ([]byte, error) { return io.ReadAll(body) })
}
