package witness

import (
	"context"
	"errors"
	"net/http"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/quorum"
)

// This file is the HTTP between shards and mirrors.

// A shard makes the first two calls of its own `up`, and that makes the next two of other machines.
// Those four have a report as their body.
const (
	judgePath  = "/v1/progress/judge"  // answers with a Verdict
	countPath  = "/v1/progress/count"  // has the histories remembered here and by the circle, and answers with a receipt
	recallPath = "/v1/progress/recall" // answers with a sighting of the one shard
	mirrorPath = "/v1/progress/mirror" // has the histories remembered, and answers with those of the witness's own shards
	directPath = "/v1/progress/direct" // is a shard's own call of its circle while its `up` hangs
	askPath    = "/v1/progress/ask"    // takes a question of package rollback, where datagrams do not pass
	homePath   = "/v1/progress/home"   // is a shard's call of its own `up`, with a mark that their folder has refused
	trailPath  = "/v1/progress/trail"  // asks a shard's machine whether it disowns a count; see trail.go
	tablePath  = "/v1/progress/table"  // is a bystander's call of a chief; see relay.go
	objectPath = "/v1/progress/object" // likewise

	// digestParameter, after countPath, has the Digest of the shard's last receipt.
	digestParameter = "digest"
)

// TroublePath is where a machine says why its data folder does not save what it witnesses, or "".
const TroublePath = "/v1/progress/trouble"

func inWords(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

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
		given.Warrant, given.Steady = m.warrantOf(body), uptime()-m.pulse.lastPause().back
		given.Home, given.Panel, given.Shards = m.cfg.Folder.Path(), m.panel(), m.cfg.Topology().ShardsInUse()
		given.Dead = deadHosts(m.cfg.Topology())
		return given, err
	})
	handle(mux, recallPath, func(_ *http.Request, body report) (any, error) {
		number, err := body.onlyShard()
		if err == nil && len(body[number]) == 0 { // a disk is being judged
			err = m.hearDeputy()
		}
		return sighting{m.recall(number).beyond(body[number].last()), m.objection(number)}, err
	})
	handle(mux, mirrorPath, func(_ *http.Request, body report) (any, error) { return m.ownReport(), m.remember(body) })
	handle(mux, WarrantPath, func(_ *http.Request, warrants map[int]quorum.Warrant) (any, error) {
		m.takeWarrants(warrants)
		return struct{}{}, nil
	})
	mux.HandleFunc("GET "+TroublePath, func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, inWords(m.folderTrouble())) })
	mux.HandleFunc("POST "+directPath, m.serveDirect)
	handleQuestions(mux, m.answerCall)
	handle(mux, homePath, func(r *http.Request, s standIn) (any, error) { return struct{}{}, m.standIn(r.Context(), s) })
	handle(mux, trailPath, func(_ *http.Request, body report) (any, error) { return m.disowns(body) })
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
