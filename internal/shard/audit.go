package shard

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/store"
)

// A store's checksums show only that it has kept what it was given. So on every kind of store, the shard
// also audits its records. It reports their flaws just as a disk does its losses: among its [Doubts],
// and to each record's node under [store.LossPrefix]. The node then mends them.

// An Audit checks one record as its node would read it. A shard does not know how.
type Audit interface {
	ReadThrough(read func(store.Query) (store.Page, error)) error
	// Flaws returns the keys that the node must mend, as things stand. It reads little.
	Flaws(read func(store.Query) (store.Page, error)) ([][]byte, error)
}

// AuditPath is where an [AuditOrder] is POSTed. The answer comes once that has been carried out: [Doubts], with the flawed records as Damaged.
const AuditPath = "/v1/audit"

// An AuditOrder has some records read through afresh.
type AuditOrder struct {
	Partitions     []string `json:"partitions"`
	BytesPerSecond int      `json:"bytes_per_second"`
}

const (
	// All records are audited once the nodes have had time to recover from the shard's start, and then daily.
	firstAudit, auditEvery = time.Minute, 24 * time.Hour
	auditRate              = 5 << 20
	// leastRead is what a read counts as at least, in that daily round.
	leastRead = 16 << 10
	// orderedAtOnce is how many records of an order are read at a time.
	orderedAtOnce = 4
	// mendedEvery is how often a flawed record is looked at again.
	mendedEvery = 2 * time.Second
)

// An auditor is safe for concurrent use.
type auditor struct {
	store store.Store
	begin func(partition string) Audit

	mu     sync.Mutex
	flawed map[string]*finding // by partition
}

type finding struct {
	audit Audit
	keys  [][]byte
}

func (a *auditor) reader(ctx context.Context) func(store.Query) (store.Page, error) {
	return func(q store.Query) (store.Page, error) {
		ctx, cancel := context.WithTimeout(ctx, store.Timeout+store.Grace)
		defer cancel()
		return a.store.Read(ctx, q)
	}
}

// audit reads a partition through, and notes what it finds.
func (a *auditor) audit(ctx context.Context, partition string, pace *rate.Limiter, least int) error {
	if a.begin == nil {
		return errors.New("this shard cannot audit records")
	}
	audit, read := a.begin(partition), a.reader(ctx)
	if audit == nil {
		return nil
	}
	err := audit.ReadThrough(func(q store.Query) (store.Page, error) {
		page, err := read(q)
		if err == nil {
			err = pace.WaitN(ctx, min(max(page.Size(), least), pace.Burst()))
		}
		return page, err
	})
	if err != nil {
		return err
	}
	keys, err := audit.Flaws(read)
	if err != nil {
		return err
	}
	if len(keys) > 0 {
		slog.Error("a record does not read back whole, and its node must mend it", "partition", partition)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.note(partition, audit, keys)
	return nil
}

// note is called under mu.
func (a *auditor) note(partition string, audit Audit, keys [][]byte) {
	if delete(a.flawed, partition); len(keys) > 0 {
		a.flawed[partition] = &finding{audit, keys}
	}
}

// keepAuditing makes the daily round, on a store that can list its partitions. It soon returns to those that it could not read.
func (a *auditor) keepAuditing(ctx context.Context) {
	lister, ok := a.store.(store.Lister)
	pace := rate.NewLimiter(auditRate, auditRate/8)
	var left []string
	var listed time.Time
	for ok && clock.Sleep(ctx, firstAudit) {
		if time.Since(listed) >= auditEvery {
			if all, err := lister.Partitions(ctx); err == nil {
				left, listed = all, time.Now()
			}
		}
		left = slices.DeleteFunc(left, func(partition string) bool {
			return ctx.Err() != nil || a.audit(ctx, partition, pace, leastRead) == nil
		})
	}
}

// awaitMending forgets each flaw once it has gone.
func (a *auditor) awaitMending(ctx context.Context) {
	for clock.Sleep(ctx, mendedEvery) {
		a.mu.Lock()
		flawed := maps.Clone(a.flawed)
		a.mu.Unlock()
		for partition, found := range flawed {
			keys, err := found.audit.Flaws(a.reader(ctx))
			a.mu.Lock()
			if err == nil && a.flawed[partition] == found { // or else a later audit knows better
				a.note(partition, found.audit, keys)
			}
			a.mu.Unlock()
		}
	}
}

func (a *auditor) damaged() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Collect(maps.Keys(a.flawed))
}

// tell adds a record's flaws to a page that asks for its losses, unless the store has named some itself.
func (a *auditor) tell(q store.Query, p store.Page) store.Page {
	if !q.AsksForLoss() || p.Boot == 0 || len(p.Items) > 0 && bytes.HasPrefix(p.Items[0].Key, []byte(store.LossPrefix)) {
		return p
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if found := a.flawed[q.Partition]; found != nil {
		var losses []store.Item
		for _, key := range found.keys {
			losses = append(losses, store.Item{Key: append([]byte(store.LossPrefix), key...)})
		}
		p.Items = append(losses, p.Items...)
	}
	return p
}

func (a *auditor) serveOrder(w http.ResponseWriter, r *http.Request) {
	var order AuditOrder
	if !httpjson.Decode(w, r, &order) {
		return
	}
	perSecond := max(order.BytesPerSecond, leastRead)
	pace := rate.NewLimiter(rate.Limit(perSecond), perSecond)
	audits, ctx := errgroup.WithContext(r.Context())
	audits.SetLimit(orderedAtOnce)
	for _, partition := range order.Partitions {
		audits.Go(func() error { return a.audit(ctx, partition, pace, 0) })
	}
	if err := audits.Wait(); err != nil {
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
		return
	}
	flawed := slices.DeleteFunc(a.damaged(), func(partition string) bool { return !slices.Contains(order.Partitions, partition) })
	httpjson.Answer(w, Doubts{Damaged: flawed})
}
