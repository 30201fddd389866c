package test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/proto/pki"
)

// A webDevice reads its commands, and raises its position, over HTTPS.
type webDevice struct {
	controlRoom
	name string
}

type webPlace struct {
	Commit uint64
	Cursor string
}

func (c controlRoom) webDevice(name string) webDevice {
	d := webDevice{c, name}
	d.call(http.MethodPost, "positions/commands?", `"ok"`)
	return d
}

// call adds the device's prefix to a query, and returns the answer's lines.
func (d webDevice) call(method, query string, words ...string) (lines []webPlace) {
	d.t.Helper()
	for text := range strings.Lines(d.expectBody(d.credentials[d.name], method, query+"&prefix=commands/"+d.name+"/", "", words...)) {
		var line webPlace
		d.must(json.Unmarshal([]byte(text), &line))
		lines = append(lines, line)
	}
	return lines
}

func (d webDevice) raise(parameter string, value any) {
	d.t.Helper()
	d.call(http.MethodPut, fmt.Sprint("positions/commands?", parameter, "=", value), `"ok"`)
}

// header returns one from the answer to a read.
func (d webDevice) header(name, query string) (value string) {
	d.eventually("a read is answered", func() error {
		request, err := http.NewRequestWithContext(d.ctx(), http.MethodGet, d.HTTP()[len(d.Edges)-1]+"/v1/records?"+query, nil)
		d.must(err)
		response, err := (&http.Transport{TLSClientConfig: d.credentials[d.name].ClientTLS(pki.RoleEdge), DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		value = response.Header.Get(name)
		return mentions(response.Status, listOf("200"))
	})
	return value
}

func TestAnHTTPSPositionProvesNoDeliveryByANumberThatNoReadOfTheCommandGave(t *testing.T) {
	names := []string{"own", "aside", "leaps", "newest"}
	c := startControlRoom(t, oneSmallGroup, names...)
	for _, name := range names {
		d, read := c.webDevice(name), "records?"
		elsewhere := "prefix=commands/" + name + "/other"
		if name == "newest" {
			read = "last?"
		}
		c.order(shed(name, name))
		c.awaitFates(name, 1, 0, 0, 0, 0) // this takes a commit number
		between := d.header("Harrowgate-Through", elsewhere)
		c.order(shed(name+"-2", name))
		d.call(http.MethodGet, read, name+"-2") // this response is lost
		switch name {
		case "own":
			d.raise("commit", between)
			c.awaitFates(name, 0, 0, 0, 0, 1)
			continue
		case "leaps":
			after := d.header("Harrowgate-Through", elsewhere)
			c.order(shed("later", name))
			d.raise("commit", d.call(http.MethodGet, "records?after="+after, "later")[0].Commit)
			c.awaitFates("later", 0, 1, 0, 0, 0)
		default:
			d.raise("cursor", d.header("Harrowgate-Cursor", elsewhere))
		}
		c.awaitFates(name+"-2", 0, 0, 0, 0, 1)
	}
}

func TestEveryDocumentedConfirmationOverHTTPSProvesDelivery(t *testing.T) {
	readOn := func(d webDevice, place string, from any) string {
		return fmt.Sprint("prefix=commands/", d.name, "/&", place, "=", from)
	}
	ways := map[string]func(d webDevice){
		"each": func(d webDevice) {
			for _, line := range d.call(http.MethodGet, "records?") {
				d.raise("commit", line.Commit)
			}
		},
		"commit": func(d webDevice) { d.raise("commit", d.call(http.MethodGet, "records?")[20].Commit) },
		"broken": func(d webDevice) { d.raise("commit", d.call(http.MethodGet, "records?")[3].Commit) },
		"cursor": func(d webDevice) { d.raise("cursor", d.call(http.MethodGet, "records?cursor=0")[18].Cursor) },
		"newest": func(d webDevice) { d.raise("commit", d.call(http.MethodGet, "last?")[1].Commit) },
		"pages": func(d webDevice) {
			line := webPlace{}
			for range 3 {
				line = d.call(http.MethodGet, fmt.Sprint("records?limit=1&after=", line.Commit))[0]
			}
			d.raise("commit", line.Commit)
		},
		"again": func(d webDevice) {
			d.call(http.MethodGet, "records?limit=1")
			d.raise("commit", d.call(http.MethodGet, "records?")[20].Commit)
		},
		"through": func(d webDevice) {
			after := fmt.Sprint(d.call(http.MethodGet, "records?")[20].Commit)
			for range 2 {
				after = d.header("Harrowgate-Through", readOn(d, "after", after))
			}
			d.raise("commit", after)
		},
		"header": func(d webDevice) {
			d.raise("cursor", d.header("Harrowgate-Cursor", readOn(d, "cursor", d.call(http.MethodGet, "records?cursor=0")[20].Cursor)))
		},
	}
	options := oneSmallGroup
	options.Edges = 2
	c := startControlRoom(t, options, slices.Collect(maps.Keys(ways))...)
	writer := c.client("writer", 16)
	for name, confirm := range ways {
		t.Log(name)
		d := c.webDevice(name)
		c.order(shed(name, name))
		for range 20 {
			c.publish(writer, "commands/"+name+"/plain", "plain")
		}
		confirm(d)
		c.awaitFates(name, 0, 1, 0, 0, 0)
	}
}
