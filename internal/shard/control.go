package shard

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
	"github.com/ferrybook/mayfly/store/wire"
)

// What the control port serves, besides /metrics.
const (
	CountersPath = "/v1/counters" // GET a [Counters]
	DoubtsPath   = "/v1/doubts"   // GET a [Doubts]
	ScrubPath    = "/v1/scrub"    // POST to have the disk read afresh, and get a [Doubts]
	SlowdownPath = "/v1/slowdown" // GET or PUT a [Slowdown]
	// GET the names of all that have been claimed. A store that cannot list them gives none.
	PartitionsPath = "/v1/partitions"
)

// Counters count what a shard has done since it started. Calls are counted
// whatever their outcome.
type Counters struct {
	Claims uint64 `json:"claims"`
	Writes uint64 `json:"writes"` // with puts or deletes
	Polls  uint64 `json:"polls"`  // empty writes, which only test a claim
	Reads  uint64 `json:"reads"`
	Items  uint64 `json:"items"` // that writes put or deleted
	// A multi-call counts as one of the above. These count each of its parts, and every
	// other call that is a write or a read. They leave out a copy of a frame that the store is spared.
	WriteParts uint64 `json:"write_parts"`
	ReadParts  uint64 `json:"read_parts"`

	Fenced    uint64 `json:"fenced"`    // writes and polls rejected with store.ErrFenced
	Restarted uint64 `json:"restarted"` // and with store.ErrRestarted
	Failed    uint64 `json:"failed"`    // calls whose outcome is unknown
	Shed      uint64 `json:"shed"`      // calls refused unread for want of memory

	BytesIn  uint64 `json:"bytes_in"`
	BytesOut uint64 `json:"bytes_out"`
	// Service is the time that calls spent in the store itself, without the delay.
	Service time.Duration `json:"service_ns"`

	Connections int64 `json:"connections"` // open now
	// Trouble says what is wrong with the shard's lease or its own disk, if anything.
	Trouble string `json:"trouble,omitempty"`
	// Unwritable says that the trouble keeps it from taking writes.
	Unwritable bool `json:"unwritable,omitempty"`
	// FreeBytes is the room on its own disk. It is nil for an outside store.
	FreeBytes *int64 `json:"free_bytes,omitempty"`
	// Room is the part of that which it can use.
	Room Room `json:"room,omitzero"`
}

// Room has what [diskstore.Usage] says under the same names.
type Room struct {
	Low        bool   `json:"low,omitempty"`
	BeforeLow  int64  `json:"before_low,omitempty"`
	BeforeFull int64  `json:"before_full,omitempty"`
	Disk       uint64 `json:"disk,omitempty"`
}

// Doubts are the partitions that a shard cannot be relied on to hold. One whose
// store looks after its disks has only those that have failed an [Audit].
type Doubts = diskstore.Doubts

// A Slowdown multiplies the delay of every later call. 1 is normal.
type Slowdown struct {
	Factor float64 `json:"factor"`
}

type meter struct {
	claims, writes, polls, reads    atomic.Uint64
	fenced, restarted, failed, shed atomic.Uint64
	bytesIn, bytesOut, service      atomic.Uint64
	items, writeParts, readParts    atomic.Uint64
	backupBegan, backupEvery        atomic.Int64
	connections                     atomic.Int64
}

func (m *meter) count(c *wire.Call, a *wire.Answer, took time.Duration) {
	m.service.Add(uint64(took))
	switch c.Op {
	case wire.Claim:
		m.claims.Add(1)
	case wire.Read, wire.MultiRead:
		m.reads.Add(1)
		m.readParts.Add(uint64(max(len(c.Queries), 1)))
	case wire.Write:
		m.countWrite(m.countParts(store.Write{Batch: c.Batch}))
	case wire.WriteFrames:
		m.countWrite(slices.ContainsFunc(c.Frames, func(f wire.WriteFrame) bool { return f.Changes }))
	}
	m.countOutcome(c.Op, a.Err)
	for _, part := range a.Parts {
		m.countOutcome(c.Op, part.Err)
	}
	for _, verdicts := range a.Verdicts {
		for _, err := range verdicts {
			m.countOutcome(c.Op, err)
		}
	}
}

// countWrite counts one call. It is a poll if none of its parts changes anything.
func (m *meter) countWrite(changes bool) {
	if changes {
		m.writes.Add(1)
	} else {
		m.polls.Add(1)
	}
}

// countParts counts writes that are handed to the store, and reports whether any changes anything.
func (m *meter) countParts(parts ...store.Write) (changes bool) {
	var changing, items uint64
	for _, w := range parts {
		n := uint64(len(w.Batch.Puts) + len(w.Batch.Deletes))
		changing, items = changing+min(n, 1), items+n
	}
	m.writeParts.Add(changing)
	m.items.Add(items)
	return changing > 0
}

func (m *meter) countOutcome(op wire.Op, err error) {
	switch {
	case err == nil, errors.Is(err, store.ErrInvalid), errors.Is(err, store.ErrLeftOut):
	case errors.Is(err, store.ErrRestarted):
		m.restarted.Add(1)
	case !errors.Is(err, store.ErrFenced):
		m.failed.Add(1)
	case op != wire.Claim:
		m.fenced.Add(1)
	}
}

// Counters returns the counters as they stand.
func (s *Server) Counters() Counters {
	m := &s.meter
	c := Counters{
		Claims: m.claims.Load(), Writes: m.writes.Load(), Polls: m.polls.Load(), Reads: m.reads.Load(),
		Fenced: m.fenced.Load(), Restarted: m.restarted.Load(), Failed: m.failed.Load(), Shed: m.shed.Load(),
		BytesIn: m.bytesIn.Load(), BytesOut: m.bytesOut.Load(), Service: time.Duration(m.service.Load()),
		Items: m.items.Load(), WriteParts: m.writeParts.Load(), ReadParts: m.readParts.Load(), Connections: m.connections.Load(),
	}
	if err := s.lease.Trouble(); err != nil {
		c.Trouble, c.Unwritable = err.Error(), true
	} else if s.disk != nil {
		usage := s.disk.Usage()
		c.Trouble, c.Unwritable, c.FreeBytes = diskTrouble(usage), usage.Full, &usage.FreeBytes
		c.Room = Room{Low: usage.Low, BeforeLow: usage.BeforeLow, BeforeFull: usage.BeforeFull, Disk: usage.Disk}
	} else if s.database != nil && s.database.Damage() != nil {
		c.Trouble = "it is not yet safe to refill it: " + s.database.Damage().Error()
	}
	if flawed := len(s.auditor.damaged()); flawed > 0 && c.Trouble == "" {
		c.Trouble = fmt.Sprintf("it has records that do not read back whole, and are not yet repaired from peers (%d)", flawed)
	}
	return c
}

func diskTrouble(u diskstore.Usage) string {
	switch {
	case u.Full:
		return fmt.Sprintf("disk full (%d MB free): it takes no new data until it has cleared its garbage or someone makes room", u.FreeBytes>>20)
	case u.Low:
		return fmt.Sprintf("disk nearly full (%d MB free): a route that needs it for a majority takes only reads and deletions, until someone makes room", u.FreeBytes>>20)
	case u.LostValues > 0:
		return fmt.Sprintf("its disk has lost values that are not yet repaired from peers (%d)", u.LostValues)
	}
	return ""
}

func (s *Server) doubts() (d Doubts) {
	if s.disk != nil {
		d = s.disk.Doubts()
	}
	d.Damaged = slices.Compact(slices.Sorted(slices.Values(append(d.Damaged, s.auditor.damaged()...))))
	return d
}

func (s *Server) servePartitions(w http.ResponseWriter, r *http.Request) {
	var names []string
	if s.lister != nil {
		var err error
		if names, err = s.lister.Partitions(r.Context()); err != nil {
			httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
			return
		}
	}
	httpjson.Answer(w, names)
}

// Control returns the control port's handlers. The caller guards them.
func (s *Server) Control() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.metrics(), promhttp.HandlerOpts{}))
	mux.HandleFunc("GET "+DumpPath, s.serveDump)
	mux.HandleFunc("POST "+DumpPath, s.serveDump)
	mux.HandleFunc("GET "+PartitionsPath, s.servePartitions)
	mux.HandleFunc("POST "+DeputyPath, s.lease.serveDeputy)
	mux.HandleFunc("PUT "+BackupPath, s.noteBackup)
	mux.HandleFunc("GET "+CountersPath, func(w http.ResponseWriter, _ *http.Request) {
		httpjson.Answer(w, s.Counters())
	})
	mux.HandleFunc("GET "+DoubtsPath, func(w http.ResponseWriter, _ *http.Request) {
		httpjson.Answer(w, s.doubts())
	})
	mux.HandleFunc("POST "+ScrubPath, func(w http.ResponseWriter, _ *http.Request) {
		if s.disk != nil {
			s.disk.BeginScrub()
		}
		httpjson.Answer(w, s.doubts())
	})
	mux.HandleFunc("POST "+AuditPath, s.auditor.serveOrder)
	mux.HandleFunc("GET "+SlowdownPath, func(w http.ResponseWriter, _ *http.Request) {
		httpjson.Answer(w, Slowdown{s.delays.getSlowdown()})
	})
	mux.HandleFunc("PUT "+SlowdownPath, func(w http.ResponseWriter, r *http.Request) {
		var slow Slowdown
		if !httpjson.Decode(w, r, &slow) {
			return
		}
		if slow.Factor < 1 || slow.Factor > 1000 {
			httpjson.Refuse(w, http.StatusBadRequest, "bad_request", "factor must be from 1 to 1000")
			return
		}
		s.delays.setSlowdown(slow.Factor)
		httpjson.Answer(w, slow)
	})
	return mux
}

func (s *Server) metrics() *prometheus.Registry {
	reg, m := prometheus.NewRegistry(), &s.meter
	counters := func(name, help, label string, values map[string]*atomic.Uint64) {
		for value, n := range values {
			reg.MustRegister(prometheus.NewCounterFunc(
				prometheus.CounterOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{label: value}},
				func() float64 { return float64(n.Load()) }))
		}
	}
	gauge := func(name, help string, value func() float64) {
		reg.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value))
	}
	counters("mayfly_store_calls_total", "Store calls. A poll is an empty write.", "op",
		map[string]*atomic.Uint64{"claim": &m.claims, "write": &m.writes, "poll": &m.polls, "read": &m.reads})
	counters("mayfly_store_rejected_writes_total", "Writes and polls under a claim that no longer holds.", "reason",
		map[string]*atomic.Uint64{"fenced": &m.fenced, "restarted": &m.restarted})
	counters("mayfly_store_errors_total", "Calls that got no verdict.", "reason",
		map[string]*atomic.Uint64{"failed": &m.failed, "shed": &m.shed})
	counters("mayfly_store_bytes_total", "Bytes of calls and answers.", "direction",
		map[string]*atomic.Uint64{"in": &m.bytesIn, "out": &m.bytesOut})
	reg.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "mayfly_store_service_seconds_total", Help: "Time that calls spent in the store, without the injected delay."},
		func() float64 { return time.Duration(m.service.Load()).Seconds() }))
	gauge("mayfly_store_connections", "Open connections.", func() float64 { return float64(m.connections.Load()) })
	gauge("mayfly_store_held_bytes", "Memory reserved for calls in progress.", func() float64 { return float64(s.budget.used.Load()) })
	gauge("mayfly_backup_timestamp_seconds", "When the latest whole backup began, or 0 if none has since the shard started.", func() float64 { return float64(m.backupBegan.Load()) })
	gauge("mayfly_backup_interval_seconds", "The --every of that backup, or 0.", func() float64 { return time.Duration(m.backupEvery.Load()).Seconds() })
	gauge("mayfly_store_slowdown_ratio", "The factor on the injected delay.", s.delays.getSlowdown)
	if s.bucket != nil {
		for kind := range s.bucket.Requests() {
			reg.MustRegister(prometheus.NewCounterFunc(
				prometheus.CounterOpts{Name: "mayfly_store_bucket_requests_total", Help: "Requests that the shard has sent to its bucket, repeats included.", ConstLabels: prometheus.Labels{"request": kind}},
				func() float64 { return float64(s.bucket.Requests()[kind]) }))
		}
	}
	if s.disk != nil {
		gauge("mayfly_store_file_bytes", "The size of the shard's log files and blob files.", func() float64 { return float64(s.disk.Usage().FileBytes) })
		gauge("mayfly_store_live_bytes", "The values in those files that are still needed.", func() float64 { return float64(s.disk.Usage().LiveBytes) })
		gauge("mayfly_store_free_bytes", "The room on the shard's disk.", func() float64 { return float64(s.disk.Usage().FreeBytes) })
		gauge("mayfly_store_disk_full", "Whether the shard has so little room that new data is refused.", func() float64 {
			if s.disk.Usage().Low {
				return 1
			}
			return 0
		})
		gauge("mayfly_store_freed_age_seconds", "How long ago the oldest value was freed that may still be in the shard's files.", func() float64 {
			if at := s.disk.Usage().OldestFreed; !at.IsZero() {
				return time.Since(at).Seconds()
			}
			return 0
		})
		gauge("mayfly_store_lost_values", "Values that the disk has lost, and that are not yet repaired.", func() float64 { return float64(s.disk.Usage().LostValues) })
		reg.MustRegister(prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "mayfly_store_copied_bytes_total", Help: "Values written again, to free the files that they were in."},
			func() float64 { return float64(s.disk.Usage().CopiedBytes) }))
		reg.MustRegister(prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "mayfly_store_losses_total", Help: "Values that the disk has been found to have lost."},
			func() float64 { return float64(s.disk.Usage().LossesFound) }))
	}
	return reg
}
