package httpsdoor

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/commanding"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxCommandBody is within what one credential may be uploading.
	maxCommandBody = 8 << 20
	// maxListCalls bounds the calls that hold a command's list of recipients in this edge's memory.
	maxListCalls = 16
)

// A commandBody is the body of PUT /v1/commands/{id}.
type commandBody struct {
	Topic      string   `json:"topic"`
	Recipients []string `json:"recipients"`
	Payload    []byte   `json:"payload"`
}

type commandResponse struct {
	Result string `json:"result"`
	commanding.Status
	Gateways map[string][]string `json:"gateways,omitempty"`
}

// askFleet implements commanding.Asker, for one request at a time. It repeats only a part that has been put off.
func (c *call) askFleet(ctx context.Context, m *wire.FleetRequest) (*wire.FleetAnswer, error) {
	a, _, err := ask[wire.FleetAnswer](c, (*edge.Request).SetFleet, m)
	for err == nil && a.Result == wire.RetryLater && string(a.Data) == wire.WhyPutOff && ctx.Err() == nil {
		time.Sleep(edge.TickInterval)
		a, _, err = ask[wire.FleetAnswer](c, (*edge.Request).SetFleet, m)
	}
	if err == nil && a.Result == wire.RetryLater {
		reason := cmp.Or(string(a.Data), "the cluster has no room for this now")
		return nil, &wire.Error{Code: wire.CodeBusy, Text: reason + "; repeat the call, which sends nothing twice"}
	}
	return a, err
}

// askAboutCommand is askFleet for a call that may name the command's sender.
func (c *call) askAboutCommand() commanding.Asker {
	if c.query.Has("sender") {
		return commanding.Asker(c.askFleet).SentBy(c.query.Get("sender"))
	}
	return c.askFleet
}

// holdList counts a call against maxListCalls, until it calls the result.
func (c *call) holdList() (release func()) {
	if c.door.listCalls.Add(1) > maxListCalls && c.err == nil {
		c.err = &wire.Error{Code: wire.CodeBusy, Text: "this edge is busy with other lists of recipients; repeat the call"}
	}
	return func() { c.door.listCalls.Add(-1) }
}

func (c *call) sendCommand() error {
	expiry, text := c.expiry(), c.body(maxCommandBody)
	defer c.holdList()()
	if c.err != nil {
		return c.err
	}
	var body commandBody
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil {
		c.complain(`the body is not a JSON object with "topic", a list "recipients" and "payload" in base64: %w`, err)
	} else if decoder.More() {
		c.complain("more follows the body's JSON object")
	}
	if c.err != nil {
		return c.err
	}
	plan, err := commanding.NewPlan(c.r.PathValue("id"), body.Topic, body.Recipients, body.Payload, c.identity.Topics)
	if errors.Is(err, commanding.ErrNoRight) {
		return &wire.Error{Code: wire.CodeForbidden, Text: err.Error()}
	} else if err != nil {
		return err
	}
	status, err := commanding.Asker(c.askFleet).Send(c.r.Context(), plan, 1, func(uint64) uint64 { return expiry })
	return c.describeCommand(status, 0, err)
}

func (c *call) commandStatus() (err error) {
	var fates wire.Fates
	if c.query.Has("list") {
		if fates, err = commanding.ParseFates(strings.Split(c.query.Get("list"), ",")); err != nil {
			return err
		}
	}
	status, err := c.askAboutCommand().Status(c.r.Context(), c.r.PathValue("id"))
	return c.describeCommand(status, fates, err)
}

func (c *call) cancelCommand() error {
	status, err := c.askAboutCommand().Cancel(c.r.Context(), c.r.PathValue("id"))
	return c.describeCommand(status, commanding.Reached, err)
}

// describeCommand answers with the outcome of an operation, and the recipients that have some fates.
func (c *call) describeCommand(status commanding.Status, fates wire.Fates, err error) error {
	r := commandResponse{Result: wire.OK.String(), Status: status}
	if err == nil && fates != 0 {
		defer c.holdList()()
		r.Gateways, err = c.askAboutCommand().List(c.r.Context(), status.ID, fates)
	}
	refusal, refused := errors.AsType[*commanding.RefusalError](err)
	switch {
	case refused && refusal.Result == wire.Closed:
		c.respond(http.StatusGone, failure(wire.Closed, refusal.Reason))
	case refused:
		c.answer(refusal.Result, &response{Error: refusal.Reason})
	case err != nil:
		return err
	default:
		c.respond(http.StatusOK, r)
	}
	return nil
}
