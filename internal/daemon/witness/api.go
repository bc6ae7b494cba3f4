package witness

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/quorum"
)

// This file is the HTTP between shards and mirrors.

// A shard makes the first two calls of its own `up`, and that makes the next two of other machines.
// So does the shard's lookout the third. Those four have a report as their body.
const (
	judgePath  = "/v1/progress/judge"  // answers with a Verdict
	countPath  = "/v1/progress/count"  // has the histories remembered here and by the circle, and answers with a receipt
	recallPath = "/v1/progress/recall" // answers with a sighting of the one shard
	mirrorPath = "/v1/progress/mirror" // has the histories remembered, and answers with those of the witness's own shards
	directPath = "/v1/progress/direct" // is a shard's own call of its circle while its `up` hangs
	stepPath   = "/v1/progress/step"   // is a shard's own call of a witness, and answers with a mark once it has saved one
	homePath   = "/v1/progress/home"   // is a shard's call of its own `up`, with a mark that their folder has refused
	trailPath  = "/v1/progress/trail"  // asks a shard's machine whether it disowns a count; see trail.go
	tablePath  = "/v1/progress/table"  // is a bystander's call of a chief; see relay.go
	objectPath = "/v1/progress/object" // likewise
	censusPath = "/v1/progress/census" // takes a summons, and answers with findings; see census.go

	// digestParameter, after countPath, has the Digest of the shard's last receipt.
	digestParameter = "digest"
)

const codeBehind = "behind"

func isBehind(err error) bool {
	problem, ok := errors.AsType[*httpjson.Problem](err)
	return errors.Is(err, errBehind) || ok && problem.Code == codeBehind
}

// Probe asks the machine at an address what a shard would, and fails if it gets no answer. One that
// has not joined its cluster refuses the call, which is an answer too.
func Probe(ctx context.Context, c *httpjson.Client, addr string) error {
	err := c.Do(ctx, http.MethodPost, addr, recallPath, report{0: nil}, nil)
	if (reply[any]{err: err}).isUp() {
		return nil
	}
	return err
}

// Handle adds the mirror's calls to mux. The caller guards them.
func (m *Mirror) Handle(mux *http.ServeMux) {
	handle(mux, judgePath, func(r *http.Request, body report) (any, error) { return m.judge(r.Context(), body) })
	handle(mux, countPath, func(r *http.Request, body report) (any, error) {
		given, err := m.count(r.Context(), body)
		if given.Digest == r.URL.Query().Get(digestParameter) {
			given.Rest = nil
		}
		_, back := m.pulse.lastGap()
		given.Warrant, given.Panel, given.Steady = m.warrantOf(body), m.panel(), time.Since(back)
		return given, err
	})
	handle(mux, recallPath, func(_ *http.Request, body report) (any, error) {
		number, err := body.onlyShard()
		if err == nil && len(body[number]) == 0 { // a disk is being judged
			err = m.hearDeputy()
		}
		seen := m.recall(number).sightingFor(body[number])
		seen.Objection = m.objection(number)
		return seen, err
	})
	handle(mux, mirrorPath, func(_ *http.Request, body report) (any, error) { return m.ownReport(), m.remember(body) })
	handle(mux, WarrantPath, func(_ *http.Request, warrants map[int]quorum.Warrant) (any, error) {
		m.takeWarrants(warrants)
		return struct{}{}, nil
	})
	mux.HandleFunc("POST "+directPath, m.serveDirect)
	handle(mux, stepPath, func(r *http.Request, k mark) (any, error) { return m.awaitAttest(r.Context(), k) })
	handle(mux, homePath, func(r *http.Request, k mark) (any, error) { return struct{}{}, m.standIn(r.Context(), k) })
	handle(mux, trailPath, func(_ *http.Request, body report) (any, error) { return m.disowns(body) })
	handle(mux, censusPath, func(_ *http.Request, s summons) (any, error) { return m.obey(s) })
	handle(mux, tablePath, func(_ *http.Request, shapes []uint32) (any, error) { return m.table(shapes), nil })
	handle(mux, objectPath, func(_ *http.Request, objections map[int]recollection) (any, error) {
		m.noteObjections(objections)
		return struct{}{}, nil
	})
}

func handle[Body any](mux *http.ServeMux, path string, serve func(*http.Request, Body) (any, error)) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var body Body
		if httpjson.Decode(w, r, &body) {
			result, err := serve(r, body)
			answer(w, result, err)
		}
	})
}

func answer(w http.ResponseWriter, result any, err error) {
	switch {
	case isBehind(err):
		httpjson.Refuse(w, http.StatusConflict, codeBehind, err.Error())
	case err != nil:
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
	default:
		httpjson.Answer(w, result)
	}
}
