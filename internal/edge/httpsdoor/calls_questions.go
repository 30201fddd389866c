package httpsdoor

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// questionTimeout is how long the replicas have for all of a call's questions.
	questionTimeout = 10 * time.Second
	// maxAsking bounds the calls that are waiting for replicas' answers. Gateways may make half of them.
	maxAsking = 32
	// maxNames bounds the gateways that one call asks about.
	maxNames = 1 << 18
)

// Replicas are one group's, as questions reach them.
type Replicas interface {
	Count() int
	Ask(ctx context.Context, replica int, q *question.Question) (question.Answer, error)
}

// inquire runs ask, which puts questions to the groups of c.layout or a later one.
func inquire[T any](c *call, ask func(context.Context, *question.Cluster) (T, error)) (answer T, err error) {
	limit := int32(maxAsking)
	if c.identity.Role == edge.Gateway {
		limit /= 2
		c.charge() // a question costs a replica a handshake
	}
	defer c.door.asking.Add(-1)
	if c.door.asking.Add(1) > limit {
		return answer, &wire.Error{Code: wire.CodeBusy, Text: "this edge is busy with other questions; repeat the call"}
	}
	ctx, cancel := context.WithTimeout(c.r.Context(), questionTimeout)
	defer cancel()
	layout := c.door.Groups.Now()
	cluster := &question.Cluster{Map: layout.Map}
	for index, g := range layout.Set {
		cluster.Groups = append(cluster.Groups, sync.OnceValues(func() (*question.Group, error) {
			reached, replicas := g.Reached(ctx), c.door.ReplicasOf(index)
			g.Hub.Lock()
			defer g.Hub.Unlock()
			if reached == 0 {
				return nil, errors.New("this edge cannot reach a primary; try again, or try another edge")
			}
			return &question.Group{AtLeast: reached, Replicas: replicas.Count(), Primary: g.Hub.Core.Uplink.Stats().Primary, Ask: replicas.Ask}, nil
		}))
	}
	if answer, err = ask(ctx, cluster); err != nil && !errors.Is(err, question.ErrTooManyTopics) {
		err = &wire.Error{Code: wire.CodeBusy, Text: err.Error()}
	}
	return answer, err
}

// checkSubject complains unless the caller may ask about a gateway.
func (c *call) checkSubject(name string) {
	if err := pki.CheckName(name); err != nil {
		c.complain("%w", err)
	} else if c.err == nil {
		c.err = c.identity.MayAskAbout(name)
	}
}

// storedTag answers GET /v1/gateways/tag.
func (c *call) storedTag() error {
	name, tag := c.query.Get("name"), c.number("tag", c.query.Get("tag"), 1, math.MaxUint64)
	if c.checkSubject(name); c.err != nil {
		return c.err
	}
	answer, err := inquire(c, func(ctx context.Context, cluster *question.Cluster) (*question.TagAnswer, error) {
		return cluster.Tag(ctx, name, tag)
	})
	if err == nil {
		c.respond(http.StatusOK, struct {
			Result string `json:"result"`
			*question.TagAnswer
		}{wire.OK.String(), answer})
	}
	return err
}

// settled answers GET /v1/settled.
func (c *call) settled() error {
	before, err := time.Parse(time.RFC3339, c.query.Get("before"))
	if err != nil {
		c.complain("before is %.40q, not a time such as 2031-05-01T12:00:00Z", c.query.Get("before"))
		return c.err
	}
	answer, err := inquire(c, func(ctx context.Context, cluster *question.Cluster) (question.Settled, error) {
		if c.identity.Role == edge.Gateway {
			return cluster.Settled(ctx, before, c.groupsRead())
		}
		return cluster.Settled(ctx, before, len(cluster.Groups))
	})
	if err == nil {
		c.respond(http.StatusOK, struct {
			Result string `json:"result"`
			question.Settled
		}{wire.OK.String(), answer})
	}
	return err
}

// silentGateways answers POST /v1/gateways/silent.
func (c *call) silentGateways() error {
	var span config.Duration
	if span.Set(c.query.Get("for")) != nil || span.Duration <= 0 {
		c.complain("for is %.40q, not a length of time such as 90m or 2d", c.query.Get("for"))
	}
	text := c.body(maxCommandBody)
	defer c.holdList()()
	names := c.subjects(text)
	if c.err != nil {
		return c.err
	}
	silent, err := inquire(c, func(ctx context.Context, cluster *question.Cluster) ([]question.Silence, error) {
		return cluster.Silent(ctx, names, span.Duration)
	})
	if err == nil {
		c.respond(http.StatusOK, struct {
			Result   string             `json:"result"`
			Gateways []question.Silence `json:"gateways"`
		}{wire.OK.String(), silent})
	}
	return err
}

// subjects returns the names in that call's body.
func (c *call) subjects(text []byte) []string {
	var body struct {
		Names []string `json:"names"`
	}
	if c.err != nil {
		return nil
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil {
		c.complain(`the body is not a JSON object with a list "names": %w`, err)
	} else if decoder.More() || len(body.Names) == 0 || len(body.Names) > maxNames {
		c.complain(`the body is one JSON object, with 1 to %d "names"`, maxNames)
	}
	for _, name := range body.Names {
		c.checkSubject(name)
	}
	return body.Names
}
