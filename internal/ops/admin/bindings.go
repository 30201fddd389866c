package admin

import (
	"context"
	"fmt"
	"net/http"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

const (
	pathBind = "/v1/bind"
	// MaxBind bounds the bindings in one call.
	MaxBind = 512
)

// ErrNoBindings is the answer of a cluster that keeps none yet.
var ErrNoBindings = fmt.Errorf("%w: only group 0 keeps bindings, from cluster format 6 on", ErrInvalid)

// A BindingBackend is a Backend that keeps the bindings of enrolled names.
type BindingBackend interface {
	// Bind commits those that are new, and reports for each whether another device has its name.
	Bind(ctx context.Context, list []broker.Binding) (taken []bool, _ error)
}

func (s *server) routeBindings(mux *http.ServeMux) {
	if backend, ok := s.backend.(BindingBackend); ok {
		mux.Handle("POST "+pathBind, handle(s, func(ctx context.Context, c call[[]broker.Binding]) ([]bool, error) {
			if len(c.body) > MaxBind {
				return nil, fmt.Errorf("%w: %d bindings at once; the most is %d", ErrInvalid, len(c.body), MaxBind)
			}
			return backend.Bind(ctx, c.body)
		}))
	}
}

// Bind is BindingBackend's, at the primary.
func (c *Client) Bind(ctx context.Context, list []broker.Binding) (taken []bool, _ error) {
	primary, err := c.Primary(ctx)
	if err != nil {
		return nil, err
	} else if primary.Format < int(wire.Format6) {
		return nil, ErrNoBindings
	}
	if taken, err = askPrimary[[]bool](ctx, c, pathBind, list); err == nil && len(taken) != len(list) {
		return nil, fmt.Errorf("the primary answered for %d of %d bindings", len(taken), len(list))
	}
	return taken, err
}
