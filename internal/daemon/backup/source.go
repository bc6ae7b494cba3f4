package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/store"
)

// A source is a dump that a shard has begun.
type source struct {
	shard int
	label label // of its file
	base  base
	boot  store.Boot
	body  io.ReadCloser
	// watchdog breaks the connection when it fires.
	watchdog *time.Timer
	broken   bool // the shard has died or hung amid the dump
}

var errStalled = errors.New("it has stopped answering")

// open has the shard fix the moment that its dump shows. The dump ends with ctx.
func (s *source) open(ctx context.Context, control *httpjson.Client, addr string) error {
	ctx, hangUp := context.WithCancelCause(ctx)
	s.watchdog = time.AfterFunc(openTimeout, func() { hangUp(errStalled) })
	defer s.watchdog.Stop()
	method, path := http.MethodGet, shard.DumpPath
	if s.label.Backup != "" {
		method, path = http.MethodPost, fmt.Sprint(path, "?boot=", uint64(s.base.boot))
	}
	resp, err := control.Open(ctx, method, addr, path, s.base.outline)
	if err != nil {
		return err
	}
	boot, err := strconv.ParseUint(resp.Header.Get(shard.BootHeader), 10, 64)
	if err != nil {
		return fmt.Errorf("it answers %s", resp.Status)
	}
	s.boot, s.body = store.Boot(boot), resp.Body
	return nil
}

// confirm returns an error unless the dump is from the cluster's shard of that
// number, which has not restarted since. If that holds for all, once all have begun,
// then no record lacks more in the backup than it did at one moment in the cluster.
// Without it, three shards could each be caught empty, at three different times.
func (s *source) confirm(ctx context.Context, shards store.Shards) error {
	page, err := s.probe(ctx, shards)
	if err == nil && page.Boot != s.boot {
		err = errors.New("it restarted as the backup began")
	}
	if err != nil {
		return fmt.Errorf("%w: %w", err, errFalseStart)
	}
	return nil
}

// answers reports whether the shard answers a read promptly.
func (s *source) answers(ctx context.Context, shards store.Shards) bool {
	ctx, cancel := context.WithTimeout(ctx, pauseTimeout)
	defer cancel()
	_, err := s.probe(ctx, shards)
	return err == nil
}

func (s *source) probe(ctx context.Context, shards store.Shards) (store.Page, error) {
	return store.Await(ctx, func(done func(store.Page, error)) {
		shards.Read(s.shard, store.Query{Partition: "$", KeysOnly: true}, done)
	})
}

// save checks the dump as it arrives, stores it in a folder, and describes it.
func (s *source) save(ctx context.Context, dir place, limit *rate.Limiter, seen dumpRecords, described *Shard) error {
	defer s.body.Close()
	var outline bytes.Buffer
	err := writeDump(dir.dump(s.shard), s.label, func(w io.Writer) error {
		summary, err := dump.Outline(&outline, io.TeeReader(pacedReader{ctx, s, limit}, w), records.Family, &auditor{all: seen})
		described.Dump = &summary
		return err
	})
	if err != nil || s.label.Backup == "" {
		return err
	}
	outlined, _ := dump.Check(bytes.NewReader(outline.Bytes()))
	described.Boot, described.Outline, described.Dump.SHA256 = s.boot, outlined.SHA256, "" // see label
	return dir.outline(s.shard).put(outline.Bytes())
}

// Read gives up if the shard stalls.
func (s *source) Read(p []byte) (int, error) {
	s.watchdog.Reset(stallTimeout)
	defer s.watchdog.Stop()
	n, err := s.body.Read(p)
	s.broken = s.broken || err != nil && err != io.EOF
	return n, err
}

// A pacedReader reads within a rate limit.
type pacedReader struct {
	ctx   context.Context
	from  io.Reader
	limit *rate.Limiter
}

func paced(ctx context.Context, limit *rate.Limiter) func(io.Reader) io.Reader {
	return func(r io.Reader) io.Reader { return pacedReader{ctx, r, limit} }
}

func (r pacedReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p[:min(len(p), chunk)])
	return n, cmp.Or(r.limit.WaitN(r.ctx, n), err)
}
