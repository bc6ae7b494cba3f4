package shard

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// CodeStaysDown is the code of the problem with which a shard's control port answers
// every call while the shard will not serve. The problem's detail says why.
const CodeStaysDown = "stays_down"

// isRefusal reports whether an error means that the shard has been given the wrong disk.
func isRefusal(err error) bool {
	return errors.Is(err, stamp.ErrWrong) || errors.Is(err, stamp.ErrOlder) || errors.Is(err, ErrDiverged)
}

// explainWhile has the control port say why the shard is down, until wait returns.
func explainWhile(ctx context.Context, cfg Config, why string, wait func()) {
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	explain := http.NewServeMux()
	explain.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		httpjson.Refuse(w, http.StatusServiceUnavailable, CodeStaysDown, why)
	})
	serving.Go(func() { httpjson.Serve(ctx, cfg.Control, cfg.ControlSecurity, explain) }) // the log says it too
	wait()
}
