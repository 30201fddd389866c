package admin

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"time"

	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	pathStatus   = "/v1/status"
	pathInspect  = "/v1/inspect"
	pathTopics   = "/v1/topics"
	pathCommit   = "/v1/commit"
	pathHandover = "/v1/handover"

	maxRequestBytes = 1 << 20
	handlerTimeout  = 30 * time.Second
)

type inspectRequest struct {
	Name string `json:"name"`
}

type handoverRequest struct {
	To int `json:"to"`
}

type errorBody struct {
	Error string `json:"error"`
}

var errorCodes = []struct {
	err  error
	code int
}{
	{ErrNotPrimary, http.StatusMisdirectedRequest},
	{ErrNotServing, http.StatusServiceUnavailable},
	{ErrNotFound, http.StatusNotFound},
	{ErrInvalid, http.StatusBadRequest},
	{ErrForbidden, http.StatusForbidden},
}

// Serve answers operators on a plain TCP listener until ctx ends, and closes it.
func Serve(ctx context.Context, listener net.Listener, own *pki.Credential, backend Backend, log *slog.Logger) error {
	s := &server{own: own, backend: backend, log: log, listing: make(chan struct{}, 1)}
	mux := http.NewServeMux()
	mux.Handle("GET "+pathStatus, handle(s, s.status))
	mux.Handle("GET "+pathConsumers, handle(s, inTurn(s, s.consumers)))
	mux.Handle("GET "+pathLostNames, handle(s, s.lostNames))
	mux.Handle("GET "+pathSkips, handle(s, s.skips))
	mux.Handle("GET "+pathViews, handle(s, s.views))
	mux.Handle("GET "+pathDirectory, handle(s, s.directory))
	mux.Handle("POST "+pathInspect, handle(s, s.inspect))
	mux.Handle("POST "+pathTopics, handle(s, inTurn(s, s.topics)))
	mux.Handle("POST "+pathHolders, handle(s, inTurn(s, s.holders)))
	mux.Handle("POST "+pathRevoked, handle(s, s.revoked))
	mux.Handle("POST "+pathCommit, handle(s, s.commit))
	mux.Handle("POST "+pathHandover, handle(s, s.handover))
	mux.Handle("POST "+pathStart, handle(s, s.start))
	mux.Handle("POST "+pathConfirmDisks, handle(s, s.confirmDisks))
	mux.Handle("POST "+pathTakePlace, handle(s, s.takePlace))
	mux.Handle("POST "+pathRestoreReview, handle(s, inTurn(s, s.reviewRestore)))
	mux.Handle("POST "+PathCertificate, handle(s, s.takeCertificate))
	s.routeBackups(mux)
	s.routeQuestions(mux)
	settings := own.ServerTLS(pki.RoleAdmin)
	settings.Time = backend.Date
	return telemetry.ServeHTTP(ctx, tls.NewListener(listener, settings), mux, s.welcome, log)
}

type server struct {
	own     *pki.Credential
	backend Backend
	log     *slog.Logger
	listing chan struct{} // holds a token while a list is being made
}

// inTurn makes one list at a time, since each goes over a whole table. So however
// many are asked for, they take one core from the writers, and one page's memory.
func inTurn[In, Out any](s *server, list func(context.Context, call[In]) (Out, error)) func(context.Context, call[In]) (Out, error) {
	return func(ctx context.Context, c call[In]) (none Out, _ error) {
		select {
		case s.listing <- struct{}{}:
			defer func() { <-s.listing }()
			return list(ctx, c)
		case <-ctx.Done():
			return none, fmt.Errorf("%w: it is busy with other lists", ErrNotServing)
		}
	}
}

func (s *server) welcome(r *http.Request) bool {
	operator, err := pki.PeerIdentity(*r.TLS)
	return err == nil && !s.backend.Revoked(operator)
}

// A call is a decoded request and the name of the operator who made it.
type call[T any] struct {
	by    string
	query url.Values
	body  T
}

func handle[In, Out any](s *server, do func(context.Context, call[In]) (Out, error)) http.HandlerFunc {
	answer := func(w http.ResponseWriter, r *http.Request) (any, error) {
		operator, err := pki.PeerIdentity(*r.TLS)
		if err != nil || s.backend.Revoked(operator) {
			return nil, fmt.Errorf("%w: this admin certificate is revoked", ErrForbidden)
		}
		if s.backend.Date().After(r.TLS.PeerCertificates[0].NotAfter) {
			return nil, fmt.Errorf("%w: this admin certificate has expired", ErrForbidden)
		}
		if r.URL.Path != pathStatus && r.URL.Path != PathCertificate && r.URL.Path != pathTakePlace && s.backend.Opening() {
			return nil, fmt.Errorf("%w: the replica is checking its log", ErrNotServing)
		}
		c := call[In]{by: operator.Name, query: r.URL.Query()}
		if r.Method == http.MethodPost {
			if err := decodeRequest(http.MaxBytesReader(w, r.Body, maxRequestBytes), &c.body); err != nil {
				return nil, err
			}
		}
		ctx, cancel := context.WithTimeout(context.WithValue(r.Context(), operatorKey{}, operator.Name), handlerTimeout)
		defer cancel()
		return do(ctx, c)
	}
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		body, err := answer(w, r)
		if err != nil {
			w.WriteHeader(codeOf(err))
			body = errorBody{err.Error()}
		}
		if err := json.NewEncoder(w).Encode(body); err != nil {
			s.log.Debug("admin answer not delivered", "error", err)
		}
	}
}

// decodeRequest refuses unknown fields: a change must not be half understood.
func decodeRequest(r io.Reader, into any) error {
	decoder := json.NewDecoder(r)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

func codeOf(err error) int {
	for _, known := range errorCodes {
		if errors.Is(err, known.err) {
			return known.code
		}
	}
	return http.StatusInternalServerError
}

func (s *server) status(ctx context.Context, _ call[struct{}]) (Status, error) {
	status, err := s.backend.Status(ctx)
	status.Version, status.CertificateExpires = telemetry.Version(), s.own.Current().Expires
	status.PeakMemory = telemetry.PeakMemory()
	return status, err
}

func (s *server) inspect(ctx context.Context, c call[inspectRequest]) (Credential, error) {
	if err := pki.CheckName(c.body.Name); err != nil {
		return Credential{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := wire.CheckOwn(s.own.Group, c.body.Name); err != nil {
		return Credential{}, fmt.Errorf("%w: %w", ErrInvalid, err) // its table would say that nothing ran
	}
	return s.backend.Inspect(ctx, c.body.Name)
}

func (s *server) topics(ctx context.Context, c call[TopicQuery]) ([]Topic, error) {
	if c.body.Limit < 1 || c.body.Limit > MaxTopicPage {
		return nil, fmt.Errorf("%w: limit must be from 1 to %d", ErrInvalid, MaxTopicPage)
	}
	return s.backend.Topics(ctx, c.body)
}

func (s *server) commit(ctx context.Context, c call[Change]) (Changed, error) {
	if err := c.body.Validate(); err != nil {
		return Changed{}, err
	}
	logged := c.body
	if logged.Followers != nil {
		logged.Followers = new(*logged.Followers)
		logged.Followers.Gateways = nil // there may be thousands, and the register has them
	}
	text, _ := json.Marshal(logged)
	log := s.log.With("operator", c.by, "change", json.RawMessage(text))
	// This comes first, since a change can be committed after its command or this replica has gone.
	log.Info("operator asks for a change")
	changed, err := s.backend.Commit(ctx, c.body)
	if err == nil {
		log.Info("operator's change committed", "commit", changed.Commit)
	} else {
		log.Info("operator's change is not confirmed", "error", err)
	}
	return changed, err
}

func (s *server) handover(ctx context.Context, c call[handoverRequest]) (struct{}, error) {
	err := s.backend.Handover(ctx, c.body.To)
	if err == nil {
		s.log.Info("operator asked for a handover", "operator", c.by, "to", c.body.To)
	}
	return struct{}{}, err
}
