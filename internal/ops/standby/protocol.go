package standby

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A waiting node takes these from operators, on the port that they use later. Each answer is its Standing.
// Both are in gob, since a seam has names that need not be UTF-8.
const (
	pathStanding = "/v1/standby"        // of inquiry
	pathGraft    = "/v1/standby/graft"  // of graftOrder
	pathStart    = "/v1/standby/start"  // of startOrder
	pathRead     = "/v1/standby/read"   // of vsr.Op; the answer is an excerpt that begins there
	pathExtend   = "/v1/standby/extend" // of excerpt
	pathGive     = "/v1/standby/give"   // of parcel, as is the answer
	pathTake     = "/v1/standby/take"   // likewise

	maxMessage = 1 << 30
)

// An inquiry asks a node how it stands.
type inquiry struct {
	Hold bool // it is to catch up once more, and then hold still
	// Withdraw, with Hold, has it first take off any seam. The operator knows that no node has started on that.
	Withdraw bool
	Groups   int   // that the standby has, by the operator's folder
	Stock    bool  // it is first to look for its archived records again
	Followed []int // the groups whose extracts it is to delete
}

// A graftOrder has a replica add a seam after one entry.
type graftOrder struct {
	After   vsr.Header
	Seam    salvage.Seam
	Seed    uint64   // for Seam.Random
	Attempt string   // as in the operator's mark
	Members []string // see Graft.Revoked
}

// A startOrder ends a node's wait.
type startOrder struct {
	Credential []byte
	// Head ends the seam that was chosen. A replica that lacks it gives up its data, and copies that of the others.
	Head vsr.Header
	// Holds says that the replica is counted on to have that seam. If it has not, it refuses, and keeps its data.
	Holds bool
	// Needed says that the group cannot start without this replica, so its empty folder must count as whole.
	Needed bool
	// ShutOut is as in the operator's mark. Rehearsal is for config.Made.
	ShutOut   config.ShutOut
	Rehearsal bool
	// Roster is for an edge, which lacks any group that Grow has added.
	Roster config.Roster
	// ParentEdges is for an edge's config.ParentEdgesFile.
	ParentEdges []string
	// OlderVisitor, if set, is for an edge's config.OlderVisitorFile.
	OlderVisitor []byte
}

// errStarted is the answer of a node that no longer waits.
var errStarted = errors.New("it has been promoted")

// errWithdrawn is the answer of a replica that still waits, to a startOrder whose Holds is no longer true.
var errWithdrawn = errors.New("another promotion has taken its seam off")

var errReading = errors.New("it is still reading the rest of the backup")

func handle[T any](n *node, do func(context.Context, T) error) http.HandlerFunc {
	return respond(func(ctx context.Context, order T) (Standing, error) {
		err := do(ctx, order)
		reading := n.mirror != nil && n.mirror.last.underWay() // first, so that a round which has ended has left its outcome
		standing := n.stand()
		if standing.Newest, standing.Date = wire.LatestFormat, time.Now(); n.mirror != nil {
			standing.Extracts = *n.mirror.extracts.through.Load()
		}
		if standing.Reading = reading; reading && standing.Trouble == "" {
			standing.Trouble = errReading.Error()
		}
		return standing, err
	})
}

func respond[T, R any](do func(context.Context, T) (R, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var order T
		var result R
		err := gob.NewDecoder(http.MaxBytesReader(w, r.Body, maxMessage)).Decode(&order)
		if err == nil {
			result, err = do(r.Context(), order)
		}
		if errors.Is(err, errStarted) {
			refuse(w, http.StatusNotFound, err.Error())
			return
		} else if err != nil {
			refuse(w, http.StatusConflict, err.Error())
			return
		}
		_ = gob.NewEncoder(w).Encode(result)
	}
}

func refuse(w http.ResponseWriter, code int, why string) {
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(map[string]string{"error": why})
}

// A remote is one node, as an operator reaches it.
type remote struct {
	address string
	client  *http.Client
}

func (r remote) ask(ctx context.Context, path string, order, result any) error {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(order); err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+r.address+path, &body)
	if err != nil {
		return err
	}
	response, err := r.client.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer response.Body.Close()
	answer := io.LimitReader(response.Body, maxMessage)
	switch response.StatusCode {
	case http.StatusOK:
		return gob.NewDecoder(answer).Decode(result)
	case http.StatusConflict:
		var refusal struct{ Error string }
		err = json.NewDecoder(answer).Decode(&refusal)
		return errors.Join(errors.New(refusal.Error), err)
	case http.StatusNotFound, http.StatusForbidden: // an ordinary node has no such path, and may know this credential to be revoked
		return errStarted
	case http.StatusServiceUnavailable: // it has no such path
		return errWaiting
	}
	return fmt.Errorf("it answered %s", response.Status)
}
