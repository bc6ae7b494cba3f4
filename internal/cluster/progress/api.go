package progress

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
)

// This file is the HTTP between shards and mirrors.

// Each call but the last has a report as its body. A shard makes the first two of its own `up`, and
// that makes the next two of every other machine. So does the shard's lookout the third.
const (
	judgePath  = "/v1/progress/judge"  // answers with a Verdict
	countPath  = "/v1/progress/count"  // has the histories remembered here and by the other machines, and answers with a receipt
	recallPath = "/v1/progress/recall" // answers with a sighting of the one shard
	mirrorPath = "/v1/progress/mirror" // has the histories remembered, and answers with those of the witness's own shards
	directPath = "/v1/progress/direct" // is a shard's own call of every other machine while its `up` hangs
)

const codeBehind = "behind"

func isBehind(err error) bool {
	problem, ok := errors.AsType[*httpjson.Problem](err)
	return errors.Is(err, errBehind) || ok && problem.Code == codeBehind
}

// Handle adds the mirror's calls to mux. The caller guards them.
func (m *Mirror) Handle(mux *http.ServeMux) {
	handle := func(path string, serve func(context.Context, report) (any, error)) {
		mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
			var body report
			if httpjson.Decode(w, r, &body) {
				result, err := serve(r.Context(), body)
				answer(w, result, err)
			}
		})
	}
	handle(judgePath, func(ctx context.Context, r report) (any, error) { return m.judge(ctx, r) })
	handle(countPath, func(ctx context.Context, r report) (any, error) { return m.count(ctx, r) })
	handle(recallPath, func(_ context.Context, r report) (any, error) {
		number, err := r.onlyShard()
		return sighting{m.recall(number).beyond(r[number]), time.Now()}, err
	})
	handle(mirrorPath, func(_ context.Context, r report) (any, error) { return m.ownReport(), m.remember(r) })
	mux.HandleFunc("POST "+directPath, m.serveDirect)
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
