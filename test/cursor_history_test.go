package test

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
)

// Nothing on the disks shows either restore, and the second copy is the newer.
func TestTheResumePointSkipsNothingAfterASecondRestoreOfWholeMachines(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	restore := func(putBack func()) {
		c.must(c.Edges[0].Kill())
		putBack()
		c.must(c.EachReplica((*local.Replica).Start), c.Edges[0].Start())
		c.ready()
	}
	c.store("monday", 1)
	toMonday := c.backUpMachines()
	c.store("tuesday", 1)
	toTuesday := c.backUpMachines()
	restore(toMonday)
	_, read := c.readUntil(c.consumer(client.ConsumerConfig{}), c.store("between", 1)[0])
	restore(toTuesday)
	last := c.store("after", 1)[0]

	for _, name := range []string{"", "named"} {
		err := failure(c.ctx(), c.consumer(client.ConsumerConfig{Name: name, Cursor: &read.Cursor}))
		resume, ok := client.ResumeAt(err)
		if !ok {
			t.Fatalf("with name %q, a cursor from the first restore's history gave %v", name, err)
		}
		if got, _ := c.readUntil(c.consumer(client.ConsumerConfig{Name: name, Cursor: &resume}), last); !slices.Contains(got, "tuesday0") {
			t.Errorf("resuming at %s gave %q, without the record that only the newer copy has", resume, got)
		}
	}

	web := c.webReader("web", "")
	_, resume, code := web.page(string(read.Cursor), 0)
	if got, _, _ := web.page(resume, 0); code != http.StatusBadRequest || !slices.Contains(got, "tuesday0") {
		t.Errorf("over HTTPS the cursor was answered %d, and that of the refusal gave %q", code, got)
	}
}

func TestARecordKeepsItsIdentityThroughASalvage(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	type identity struct {
		Commit uint64
		View   string
	}
	// first returns the oldest record's identity by consume, which must be the same over HTTPS.
	first := func() (printed identity, cursor string) {
		var line webLine
		var served identity
		text := []byte(c.command(argv("consume --json --limit 1")))
		_, body := c.webReader("web", "").call(http.MethodGet, "records?limit=1")
		c.must(json.Unmarshal(text, &printed), json.Unmarshal(text, &line), json.Unmarshal(body, &served))
		if len(printed.View) != 16 || served != printed {
			t.Fatalf("consume prints %s, and HTTPS gives %s", text, body)
		}
		return printed, line.Cursor
	}
	c.store("kept", 2)
	before, cursor := first()
	restore := c.backUp()
	c.store("lost", 1)
	restore()
	if after, _ := first(); after != before {
		t.Errorf("the record was %+v, and is now %+v", before, after)
	}

	// A reader that was behind is refused for the cluster's id, and then goes on just where it was.
	web := c.webReader("web", "")
	_, resume, code := web.page(cursor, 0)
	if got, _, _ := web.page(resume, 0); code != http.StatusBadRequest || !slices.Equal(got, []string{"kept1"}) {
		t.Errorf("the old cursor was answered %d, and that of the refusal gave %q", code, got)
	}
}
