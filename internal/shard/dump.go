package shard

import (
	"bytes"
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
//
// A POST gives only the changes since the dump whose outline is its body, and whose boot is
// its parameter "boot". It is for backups that run all day, and takes little of the shard's time.
const (
	DumpPath   = "/v1/dump"
	BootHeader = "Mayfly-Boot"
)

// BackupPath is where a [Backup] is PUT once it is whole, for the sake of the metrics.
const BackupPath = "/v1/backup"

// A Backup says when the latest began, and how often they are taken, or 0.
type Backup struct {
	Began time.Time     `json:"began"`
	Every time.Duration `json:"every_ns"`
}

// MaxOutline is the most bytes that an outline may have.
const MaxOutline = 60 << 20

// dumpPatience is how long a dump waits for its reader. It keeps the store's old
// files from being deleted meanwhile.
const dumpPatience = 5 * time.Minute

func (s *Server) serveDump(w http.ResponseWriter, r *http.Request) {
	walker := s.walker
	if s.database != nil {
		walker = snapshotter{r.Context(), s.database.Store, s.database.boot}
	}
	if walker == nil {
		httpjson.Refuse(w, http.StatusConflict, "outside_store", "this shard's store is backed up with its own tools")
		return
	}
	control := http.NewResponseController(w)
	begun := func(boot store.Boot) error {
		w.Header().Set(BootHeader, strconv.FormatUint(uint64(boot), 10))
		w.Header().Set("Content-Type", "application/octet-stream")
		return control.Flush()
	}
	outline, err := io.ReadAll(http.MaxBytesReader(w, r.Body, MaxOutline))
	if err == nil && r.Method == http.MethodPost {
		boot, _ := strconv.ParseUint(r.URL.Query().Get("boot"), 10, 64) // none is like another
		_, err = dump.WriteChanges(patientWriter{w, control}, walker, bytes.NewReader(outline), store.Boot(boot), begun, newBreather())
	} else if err == nil {
		_, err = dump.Write(patientWriter{w, control}, walker, begun)
	}
	if err != nil {
		slog.Warn("a dump was cut short", "err", err)
		panic(http.ErrAbortHandler)
	}
}

// newBreather returns a function that has a job rest after each short spell of work, so that store calls do not wait behind it.
func newBreather() func() {
	const spell, rest = 300 * time.Microsecond, time.Millisecond
	began := time.Now()
	return func() {
		if time.Since(began) > spell {
			time.Sleep(rest)
			began = time.Now()
		}
	}
}

func (s *Server) noteBackup(w http.ResponseWriter, r *http.Request) {
	var b Backup
	if httpjson.Decode(w, r, &b) {
		s.meter.backupBegan.Store(b.Began.Unix())
		s.meter.backupEvery.Store(int64(b.Every))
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
