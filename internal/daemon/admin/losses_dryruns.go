package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
)

// Only an operator who has never made a dry run accepts whatever losses there are. What one has shown is forgotten
// at a restart, and unknown to other machines. So every machine keeps a note that there has been one.

// DryRuns is one machine's note.
type DryRuns interface {
	// None reports whether it is known that Note has never been called, even before a restart.
	None() bool
	Note() error
}

// DryRunsPath is where a machine takes such a note by a POST, and answers a GET with whether it has none.
const DryRunsPath = "/v1/dry-runs"

// ServeDryRuns is the handler of DryRunsPath.
func (s *Server) ServeDryRuns(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodPost {
		if err := s.DryRuns.Note(); err != nil {
			httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
			return
		}
	}
	httpjson.Answer(w, s.DryRuns.None())
}

// noteDryRun tells every machine that answers, since this one's folder may be the next that is lost.
func (s *Server) noteDryRun(ctx context.Context) error {
	if s.DryRuns == nil {
		return nil
	}
	err := s.DryRuns.Note()
	if noted, _ := askAll(ctx, s.roll, s.machines(), call[bool](s.Control, http.MethodPost, DryRunsPath, nil)); err != nil && len(noted) == 0 {
		return fmt.Errorf("no machine can note the dry run in its data folder: %w", err)
	}
	return nil
}

// neverAsked reports whether every machine says that it knows of no dry run.
func (s *Server) neverAsked(ctx context.Context) bool {
	if s.DryRuns == nil || !s.DryRuns.None() {
		return false
	}
	replies, silent := askAll(ctx, newRoll(), s.machines(), call[bool](s.Control, http.MethodGet, DryRunsPath, nil))
	//guard:dry-run-elsewhere-excuses-no-loss true
	return len(silent) == 0 && !slices.ContainsFunc(replies, func(r reply[bool]) bool { return !r.value })
}
