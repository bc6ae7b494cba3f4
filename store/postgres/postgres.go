// Package postgres is a store in one schema of a PostgreSQL database, version 14
// or later.
//
// Every call is within one transaction, in which the boot and the fence are checked
// together with the write. The statements, and the argument for them, are in
// schema.sql. What a failover may do to them is in standbys.go.
package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/ferrybook/mayfly/internal/base/resolve"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/internal/limiter"
)

// A Store is a [store.MultiStore].
type Store struct {
	pool      *pgxpool.Pool
	calls     *limiter.Limiter // runs as many at once as the pool has connections
	pace      pace
	repeats   repeats
	tails     tails
	claims    line
	others    line
	failover  Failover
	boots     boots
	approved  atomic.Pointer[approval]
	vetting   *vetting
	inspector *inspector
	sockets   *sockets
	watching  sync.WaitGroup
	stop      context.CancelFunc
	refusal   atomic.Value // the text of the last; nil until the first review
	damage    atomic.Pointer[error]
	marker    atomic.Pointer[Marker]
}

// Describe returns the address of the server that a URL names first, and what the
// URL says of its standbys.
func Describe(url string) (server string, f Failover, err error) {
	cfg, f, err := parse(url)
	if err != nil {
		return "", "", err
	}
	return net.JoinHostPort(cfg.ConnConfig.Host, fmt.Sprint(cfg.ConnConfig.Port)), f, nil
}

// Identify returns a name for the running server that a URL leads to, which is the same under
// all its addresses. Servers that were made from one image share their system identifier, so
// the name has the time of its start too.
func Identify(ctx context.Context, url string) (identity string, _ error) {
	cfg, _, err := parse(url)
	if err != nil {
		return "", err
	}
	conn, err := pgx.ConnectConfig(ctx, cfg.ConnConfig)
	if err != nil {
		return "", fmt.Errorf("postgres: %w", err)
	}
	defer conn.Close(ctx)
	const sql = "SELECT system_identifier || '@' || extract(epoch FROM pg_postmaster_start_time()) FROM pg_control_system()"
	if err := conn.QueryRow(ctx, sql).Scan(&identity); err != nil {
		return "", fmt.Errorf("postgres: %w", err)
	}
	return identity, nil
}

func parse(url string) (*pgxpool.Config, Failover, error) {
	cfg, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, "", errors.New("postgres: malformed URL") // err may quote the password
	}
	// Every other mode gets rows as text, or needs a cache that the URL has turned off.
	c := cfg.ConnConfig
	cached := c.DefaultQueryExecMode == pgx.QueryExecModeCacheStatement && c.StatementCacheCapacity > 0 ||
		c.DefaultQueryExecMode == pgx.QueryExecModeCacheDescribe && c.DescriptionCacheCapacity > 0
	if !cached {
		c.DefaultQueryExecMode = pgx.QueryExecModeDescribeExec // which keeps no statement either, and gets the binary rows that are hashed
	}
	f := cmp.Or(Failover(cfg.ConnConfig.RuntimeParams["failover"]), Synchronous)
	delete(cfg.ConnConfig.RuntimeParams, "failover")
	delete(cfg.ConnConfig.RuntimeParams, "insecure") // see CheckTLS
	if f != Synchronous && f != Minority && f != AcceptLoss {
		return nil, "", fmt.Errorf("postgres: failover must be %s, %s or %s", Synchronous, Minority, AcceptLoss)
	}
	delete(cfg.ConnConfig.RuntimeParams, sharersParameter)
	cfg.ConnConfig.ConnectTimeout = cmp.Or(cfg.ConnConfig.ConnectTimeout, 3*time.Second)
	cfg.ConnConfig.OnNotice = keepWarning
	cfg.ConnConfig.LookupFunc, cfg.ConnConfig.DialFunc = resolve.Host, limiter.Dialer().DialContext
	if namesSeveralServers(cfg.ConnConfig) {
		cfg.ConnConfig.DialFunc = oneOfSeveral.DialContext
	}
	return cfg, f, nil
}

// Open connects to the database at url and uses the named schema, which it
// creates if need be. It refuses a server whose settings or standbys can lose a
// commit. The URL is completed from PGPASSWORD, ~/.pgpass and the like, and may
// have the parameter "failover", which is a [Failover].
//
// The store takes only claims that it has given out itself.
func Open(ctx context.Context, url, schema string) (*Store, error) {
	cfg, failover, err := parse(url)
	if err != nil {
		return nil, err
	}
	cfg.ConnConfig.RuntimeParams["application_name"] = schema
	open := new(sockets)
	pool, size, err := openPool(ctx, url, cfg, schema, open)
	if err != nil {
		return nil, classify(err)
	}
	s := &Store{pool: pool, calls: limiter.New(size), failover: failover, vetting: newVetting()}
	s.pace.connections, s.pace.slow = size, slowCall
	s.repeats.pace.connections, s.repeats.pace.slow, s.repeats.ended = size, slowCall, map[row]chan struct{}{}
	s.tails.of = map[string]*trail{}
	s.approved.Store(&approval{})
	s.sockets, s.inspector = open, newInspector(cfg.ConnConfig)
	life, stop := context.WithCancel(context.Background())
	s.stop = stop
	s.watching.Go(func() { s.sockets.watch(life, cfg.ConnConfig) })
	if err := s.query(ctx, "SELECT boot()", nil, new(int64)); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Store) Close() error {
	s.stop()
	s.calls.Close()
	s.watching.Wait()
	s.pool.Close()
	s.inspector.close()
	return nil
}

func (s *Store) Claim(ctx context.Context, b store.Bid) (store.Claim, error) {
	if err := b.Check(); err != nil {
		return store.Claim{}, err
	}
	boot, err := s.claim(ctx, b)
	if err != nil {
		return store.Claim{}, err
	}
	switch {
	case boot < 0:
		return store.Claim{}, store.ErrRestarted
	case boot == 0:
		return store.Claim{}, store.ErrFenced
	}
	c := store.Claim{Partition: b.Partition, Boot: s.boot(store.Boot(boot)), Incarnation: b.Incarnation}
	s.tails.claimed(c)
	return c, nil
}

// claim returns what the function of that name in schema.sql does.
func (s *Store) claim(ctx context.Context, b store.Bid) (int64, error) {
	if o, shared, err := s.share(ctx, load{bids: []store.Bid{b}}); shared {
		if err != nil {
			return 0, err
		}
		return o.boots[0], nil
	}
	var boot int64
	if err := s.change(ctx, isRecord(b.Partition), "SELECT claim($1, $2, $3, $4)", []any{[]byte(b.Partition), uint64(b.Incarnation), b.Token, s.bootOf(b)}, &boot); err != nil {
		return 0, err
	}
	return boot, nil
}

func (s *Store) Write(ctx context.Context, c store.Claim, b store.Batch) (err error) {
	if err := c.Check(b); err != nil {
		return err
	}
	writes := []store.Write{{Claim: c, Batch: b}}
	end, err := s.repeats.await(ctx, writes)
	if err != nil {
		return err
	}
	defer end()
	settle := s.tails.begin(writes[0])
	defer func() { settle(err) }()
	if o, shared, err := s.share(ctx, load{writes: writes}); shared {
		if err != nil {
			return err
		}
		return errorOf(o.verdicts[0])
	}
	keys, values := make([][]byte, len(b.Puts)), make([][]byte, len(b.Puts))
	for i, it := range b.Puts {
		keys[i], values[i] = it.Key, notNull(it.Value)
	}
	var verdict string
	args := []any{[]byte(c.Partition), int64(s.boots.toServer(c.Boot)), uint64(c.Incarnation), keys, values, b.Deletes}
	if err := s.change(ctx, changesRecord(writes[0]), "SELECT write($1, $2, $3, $4, $5, $6)", args, &verdict); err != nil {
		return err
	}
	return errorOf(verdict)
}

func errorOf(verdict string) error {
	switch verdict {
	case "ok":
		return nil
	case "fenced":
		return store.ErrFenced
	case "restarted":
		return store.ErrRestarted
	}
	return fmt.Errorf("postgres: unknown verdict %q", verdict)
}

// aboveAll sorts after every key.
var aboveAll = bytes.Repeat([]byte{0xff}, store.MaxKey+1)

func upperBound(q store.Query) []byte {
	if len(q.To) == 0 {
		return aboveAll
	}
	return q.To
}

func (s *Store) Read(ctx context.Context, q store.Query) (store.Page, error) {
	check := s.expect(q)
	page, err := s.read(ctx, q)
	if err == nil {
		err = check(page)
	}
	if err != nil {
		return store.Page{}, err
	}
	return page, nil
}

func (s *Store) read(ctx context.Context, q store.Query) (store.Page, error) {
	if err := q.Check(); err != nil {
		return store.Page{}, err
	}
	if o, shared, err := s.share(ctx, load{queries: []store.Query{q}}); shared {
		if err != nil {
			return store.Page{}, err
		}
		return o.pages[0].Page, nil
	}
	var page store.Page
	var keys, values [][]byte
	args := []any{[]byte(q.Partition), notNull(q.From), upperBound(q), q.Last, q.KeysOnly, q.Limit()}
	if err := s.query(ctx, "SELECT boot(), * FROM read_under($1, $2, $3, $4, $5, $6)", args,
		(*uint64)(&page.Boot), (*uint64)(&page.Incarnation), &keys, &values, &page.More); err != nil {
		return store.Page{}, err
	}
	page.Boot = s.boot(page.Boot)
	page.Items = itemsOf(keys, values)
	return page, nil
}

// Partitions makes the store a [store.Lister].
func (s *Store) Partitions(ctx context.Context) (names []string, err error) {
	var found [][]byte
	err = s.query(ctx, "SELECT partitions()", nil, &found)
	for _, name := range found {
		names = append(names, string(name))
	}
	return names, err
}

func itemsOf(keys, values [][]byte) (items []store.Item) {
	for i := range min(len(keys), len(values)) {
		items = append(items, store.Item{Key: keys[i], Value: values[i]})
	}
	return items
}

func notNull(b []byte) []byte {
	if b == nil {
		return []byte{}
	}
	return b
}
