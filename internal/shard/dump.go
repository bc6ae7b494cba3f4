package shard

import (
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/store"
)

// A GET of DumpPath, on the control port, gives the shard's [dump]. The answer's
// headers leave as soon as the dump's moment is fixed, with the boot in BootHeader.
// A boot is never repeated, so that also tells which shard has answered.
const (
	DumpPath   = "/v1/dump"
	BootHeader = "Mayfly-Boot"
)

// dumpPatience is how long a dump waits for its reader. It keeps the store's old
// files from being deleted meanwhile.
const dumpPatience = 5 * time.Minute

func (s *Server) serveDump(w http.ResponseWriter, _ *http.Request) {
	if s.walker == nil {
		httpjson.Refuse(w, http.StatusConflict, "outside_store", "this shard's store is backed up with its own tools")
		return
	}
	control := http.NewResponseController(w)
	begun := func(boot store.Boot) error {
		w.Header().Set(BootHeader, strconv.FormatUint(uint64(boot), 10))
		w.Header().Set("Content-Type", "application/octet-stream")
		return control.Flush()
	}
	if _, err := dump.Write(patientWriter{w, control}, s.walker, begun); err != nil {
		slog.Warn("a dump was cut short", "err", err)
		panic(http.ErrAbortHandler)
	}
}

// A patientWriter gives each write of an answer its own deadline.
type patientWriter struct {
	io.Writer
	control *http.ResponseController
}

func (w patientWriter) Write(p []byte) (int, error) {
	if err := w.control.SetWriteDeadline(time.Now().Add(dumpPatience)); err != nil {
		return 0, err
	}
	return w.Writer.Write(p)
}
