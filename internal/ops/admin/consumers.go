package admin

import (
	"context"
	"net/url"
	"unicode/utf8"
)

const pathConsumers = "/v1/consumers"

// ConsumerPage is the most positions in one answer.
const ConsumerPage = 50_000

// A ConsumerQuery selects named positions. Its zero value selects all.
type ConsumerQuery struct {
	Name, Owner string
	// After is the last of the page before. Shared names come first, in order, and then gateways'.
	After *Consumer
}

// Matches reports whether the query's name and owner are a position's.
func (q *ConsumerQuery) Matches(name, owner string) bool {
	return (q.Name == "" || q.Name == name) && (q.Owner == "" || q.Owner == owner)
}

// Consumers asks the primary for all the named consumers.
func (c *Client) Consumers(ctx context.Context) ([]Consumer, error) {
	return c.ConsumersOf(ctx, "", "")
}

// ConsumersOf asks the primary for those of a name and an owner, either of which may
// be empty. A long list comes in pages, each as of its own moment.
func (c *Client) ConsumersOf(ctx context.Context, name, owner string) (all []Consumer, err error) {
	values := url.Values{"name": {name}, "owner": {owner}}
	for {
		page, err := askPrimary[[]Consumer](ctx, c, pathConsumers+"?"+values.Encode(), nil)
		if err != nil {
			return nil, err
		}
		for i, c := range page {
			if c.NameBytes != nil {
				page[i].Name = string(c.NameBytes)
			}
			if c.PrefixBytes != nil {
				page[i].Prefix = string(c.PrefixBytes)
			}
		}
		all = append(all, page...)
		if len(page) < ConsumerPage {
			return all, nil
		}
		last := page[len(page)-1]
		values.Set("after_share", last.Share)
		values.Set("after", last.Name)
		if last.Gateway {
			values.Set("after_gateway", last.Owner)
		}
	}
}

func (s *server) consumers(ctx context.Context, c call[struct{}]) ([]Consumer, error) {
	query := ConsumerQuery{Name: c.query.Get("name"), Owner: c.query.Get("owner")}
	if gateway := c.query.Get("after_gateway"); c.query.Has("after") {
		query.After = &Consumer{Name: c.query.Get("after"), Share: c.query.Get("after_share"), Owner: gateway, Gateway: gateway != ""}
	}
	page, err := s.backend.Consumers(ctx, query)
	for i, c := range page {
		if !utf8.ValidString(c.Name) {
			page[i].NameBytes = []byte(c.Name)
		}
		if !utf8.ValidString(c.Prefix) {
			page[i].PrefixBytes = []byte(c.Prefix)
		}
	}
	return page, err
}

// Deletion returns the change that deletes a listed position, and no other owner's of that name.
func (c Consumer) Deletion() Change {
	if c.NameBytes != nil {
		return Change{DeleteConsumerBytes: c.NameBytes, Owner: c.Owner}
	}
	return Change{DeleteConsumer: c.Name, Owner: c.Owner}
}
