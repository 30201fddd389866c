package history

import (
	"bytes"
	"compress/gzip"
	"strings"
	"testing"
)

const golden = `{"Header":{"Version":2,"Replicas":5}}
{"Call":{"ID":1,"At":5,"Credential":"g","Session":2,"First":1,"Writes":[{"ID":"g.1","Topic":"t","Sum":7}]}}
{"Answer":{"Call":1,"At":9,"Result":"ok","Replies":[{"Result":"applied","Commit":3}]}}
{"Record":{"Commit":3,"Session":2,"Request":1,"Credential":"g","Topic":"t","ID":"g.1","Sum":7}}
{"Reading":{"Reader":"replica 0","Through":3,"Records":[0],"Final":true}}
{"End":{"At":10}}
`

func zipped(t *testing.T, text string) *bytes.Buffer {
	var b bytes.Buffer
	zip := gzip.NewWriter(&b)
	if _, err := zip.Write([]byte(text)); err != nil || zip.Close() != nil {
		t.Fatal("cannot compress", err)
	}
	return &b
}

func TestReadsVersion2(t *testing.T) {
	h, err := Read(zipped(t, golden))
	if err != nil {
		t.Fatal(err)
	}
	if h.Calls[0].Writes[0].Sum != 7 || h.Answers[0].Replies[0].Commit != 3 || h.Records[0].ID != "g.1" || !h.Readings[0].Final || h.End.At != 10 {
		t.Errorf("read %+v", h)
	}
}

func TestRefusesABadRecord(t *testing.T) {
	for cause, text := range map[string]string{
		"version 1":              strings.Replace(golden, `"Version":2`, `"Version":1`, 1),
		"header":                 "{}",
		"no call 2":              strings.Replace(golden, `"Call":1`, `"Call":2`, 1),
		"no record 1":            strings.Replace(golden, `[0]`, `[1]`, 1),
		"line 6: unexpected EOF": golden[:len(golden)-4],
	} {
		if _, err := Read(zipped(t, text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want an error with %q, got %v", cause, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(golden)
	f.Fuzz(func(t *testing.T, text string) {
		h, err := Read(zipped(t, text))
		if err != nil {
			return
		}
		for _, a := range h.Answers {
			if a.Call < 0 || a.Call > len(h.Calls) {
				t.Errorf("an answer to call %d of %d", a.Call, len(h.Calls))
			}
		}
	})
}
