package admin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/trust"
	"github.com/ferrybook/mayfly/internal/keeper/disks"
	"github.com/ferrybook/mayfly/internal/records"
)

// This file has the HTTP calls for losses and predecessors. All of them read the shards themselves.

// Losses answers GET /v1/losses with the routes that have stopped for want of their records, and
// POST /v1/losses/accept with those that it has let go on. The list of routes is shown as "$catalog".
type Losses struct {
	Losses []Loss `json:"losses"`
	// Accepted names the routes whose new groups had been ordered before the call, and had yet to go live.
	Accepted []string `json:"accepted,omitempty"`
	// Unreachable names the shards that did not answer. There may be more losses there.
	Unreachable []string `json:"unreachable,omitempty"`
	// Undecided names the routes that may have a loss: too few of their shards have answered to tell, or they are not yet live.
	Undecided []string `json:"undecided,omitempty"`
}

// A Loss is a route of which a majority of the records are empty, damaged or behind.
type Loss struct {
	Route   string       `json:"route"`
	Records []LossRecord `json:"records"`
	// Consequence says in words what accepting the loss gives up.
	Consequence string `json:"consequence"`
}

// A LossRecord is one node's record.
type LossRecord struct {
	Node       int               `json:"node"`
	StoreShard string            `json:"store_shard"`
	Condition  records.Condition `json:"condition"`
}

// An Acceptance is the body of POST /v1/losses/accept. It has one of its members.
type Acceptance struct {
	Routes []string `json:"routes,omitempty"`
	All    bool     `json:"all,omitempty"`
}

// Predecessors answers GET /v1/predecessors. Each route's come oldest first.
type Predecessors struct {
	Predecessors []Predecessor `json:"predecessors"`
}

// A Predecessor is a group that a route had before an accepted loss or a revert.
// It answers GET /v1/routes/{route}/predecessors/{id}.
type Predecessor struct {
	Route   string       `json:"route"`
	ID      string       `json:"id"`
	EndedAt int64        `json:"ended_at"` // in Unix milliseconds
	Records []LossRecord `json:"records"`
	// Log is the best on the disks that are mounted now, if they have any.
	Log *BestLog `json:"log,omitempty"`
	// Returned means that the route went on from this predecessor, and with less than Log.
	Returned bool `json:"returned,omitempty"`
	// Dropped means that its records are being erased.
	Dropped bool `json:"dropped,omitempty"`
}

// A BestLog is the log that a new group would begin with.
type BestLog struct {
	StoreShard string `json:"store_shard"`
	Position   uint64 `json:"position"` // of its last entry
	Term       uint64 `json:"term"`     // likewise
	Bytes      int64  `json:"bytes"`    // at most, with its snapshot
	// Remembered means that its end is from the saved tails of workers.
	Remembered bool `json:"remembered,omitempty"`
	// Partial means that its record is damaged, and that it is only what comes before the damage.
	Partial bool `json:"partial,omitempty"`
}

// Reverted answers POST /v1/routes/{route}/predecessors/{id}/revert.
type Reverted struct {
	// Changed is false if the route had already gone on from that log.
	Changed bool `json:"changed"`
}

// lossTimeout is how long each of these calls may take. Each store call in it has a limit of its own,
// and on a slow store thousands of routes need a thousand of those in a row.
const lossTimeout = time.Hour

// LossPatience is how long a caller should wait.
const LossPatience = lossTimeout + time.Minute

func (s *Server) addLossCalls(api *http.ServeMux) {
	api.HandleFunc("GET /v1/losses", s.getLosses)
	api.HandleFunc("POST /v1/losses/accept", s.acceptLosses)
	api.HandleFunc("GET /v1/predecessors", s.getPredecessors)
	api.HandleFunc("GET /v1/routes/{route}/predecessors/{id}", onPredecessor(s.predecessor))
	api.HandleFunc("POST /v1/routes/{route}/predecessors/{id}/revert", onPredecessor(s.revert))
	api.HandleFunc("DELETE /v1/routes/{route}/predecessors/{id}", onPredecessor(s.drop))
}

func (s *Server) getLosses(w http.ResponseWriter, r *http.Request) {
	answerRecovery(w, r, func(ctx context.Context) (Losses, error) { return s.losses(ctx, r.URL.Query()["route"]) })
}

func (s *Server) acceptLosses(w http.ResponseWriter, r *http.Request) {
	var a Acceptance
	if !httpjson.Decode(w, r, &a) {
		return
	}
	if a.All == (len(a.Routes) > 0) {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", `the body must have either "routes" or "all"`)
		return
	}
	answerRecovery(w, r, func(ctx context.Context) (Losses, error) { return s.accept(ctx, a.Routes) })
}

func (s *Server) getPredecessors(w http.ResponseWriter, r *http.Request) {
	answerRecovery(w, r, func(ctx context.Context) (Predecessors, error) { return s.predecessors(ctx, r.URL.Query()["route"]) })
}

func onPredecessor[T any](do func(ctx context.Context, route, id string) (T, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if httpjson.NoBody(w, r) {
			answerRecovery(w, r, func(ctx context.Context) (T, error) { return do(ctx, r.PathValue("route"), r.PathValue("id")) })
		}
	}
}

var recoveryRefusals = []struct {
	err    error
	status int
	code   string
}{
	{catalog.ErrNotFound, http.StatusNotFound, "no_such_route"},
	{catalog.ErrNoPredecessor, http.StatusNotFound, "no_such_predecessor"},
	{catalog.ErrChanged, http.StatusConflict, "route_changed"},
	{catalog.ErrSucceeding, http.StatusConflict, "succession_unfinished"},
	{catalog.ErrTooManyPredecessors, http.StatusConflict, "too_many_predecessors"},
	{records.ErrUnreachable, http.StatusConflict, "shard_unreachable"},
	{disks.ErrNoRoom, http.StatusConflict, "no_room"},
	{errCatalogLost, http.StatusConflict, "catalog_lost"},
	{trust.ErrNotNeeded, http.StatusConflict, "not_needed"},
	{trust.ErrCannotHelp, http.StatusConflict, "cannot_help"},
	{errNotShown, http.StatusConflict, "loss_changed"},
	{errNoLog, http.StatusConflict, "no_log"},
}

func answerRecovery[T any](w http.ResponseWriter, r *http.Request, do func(context.Context) (T, error)) {
	ctx, cancel := context.WithTimeout(r.Context(), lossTimeout)
	defer cancel()
	answer, err := do(ctx)
	if err == nil {
		httpjson.Answer(w, answer)
		return
	}
	for _, refusal := range recoveryRefusals {
		if errors.Is(err, refusal.err) {
			httpjson.Refuse(w, refusal.status, refusal.code, err.Error())
			return
		}
	}
	httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error()+"; the call can be repeated")
}
