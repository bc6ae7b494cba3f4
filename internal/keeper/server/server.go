// Package server connects a keeper to the world: it gives the core and its steward a clock, mail, the store
// and a platform, and serves its views over HTTP.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/keeper/disks"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/remote"
)

// Config describes a keeper's process.
type Config struct {
	Name     string        `json:"name"`           // unique among the keepers
	Host     string        `json:"host,omitempty"` // see keeper.Options
	Listen   string        `json:"listen"`         // host:port, for [Client]
	Security auth.Security `json:"security"`       // of that port

	// Store and Mail serve the keeper, and are passed on to every worker.
	Store  remote.Config  `json:"store"`
	Mail   natsbox.Config `json:"mail"`
	Table  store.Boot     `json:"table,omitempty"`  // see invocation.Payload; it is passed on only once the shards serve it
	Bucket string         `json:"bucket,omitempty"` // see invocation.Payload

	ShardZones       []string          `json:"shard_zones,omitempty"` // see keeper.Options
	Launchers        []keeper.Launcher `json:"launchers"`
	LauncherSecurity auth.Security     `json:"launcher_security"`

	ColdStart  time.Duration `json:"cold_start"`           // the launchers' median
	Retention  time.Duration `json:"retention"`            // of each group's history
	Bandwidth  float64       `json:"bandwidth"`            // of each worker, in bytes a second; 0 if not known
	Piggybacks bool          `json:"riders"`               // see invocation.Orders
	MoveAfter  time.Duration `json:"move_after,omitempty"` // see disks.Options
	Databases  int           `json:"databases,omitempty"`  // likewise
	Up         string        `json:"up,omitempty"`         // host:port that serves RoomPath, under LauncherSecurity

	// See keeper.Options.
	IdleAfter        time.Duration `json:"idle_after,omitempty"`
	CrewSize         int           `json:"crew_size,omitempty"`
	CrewCalls        float64       `json:"crew_calls,omitempty"`
	MostAwake        int           `json:"most_awake,omitempty"`
	MostDynamicCrews int           `json:"most_shifts,omitempty"`

	// Restored is the date of a stored cluster's last restore, if that kept the cluster's ID. Its floor is in no entry.
	Restored int64 `json:"restored,omitempty"`

	// Follow, if set, calls take with each change of the machines, until ctx is done.
	Follow   func(ctx context.Context, take func(Site)) `json:"-"`
	revision uint64                                     // see At
	catalog  *group.Placement                           // likewise

	// For a cluster inside a test: the shards in place of those that Store names, and where to log.
	Shards catalog.Shards `json:"-"`
	Logger *slog.Logger   `json:"-"`
}

// Run runs a keeper over the stand-in platform until ctx is done.
func Run(ctx context.Context, cfg Config) error {
	return RunOn(ctx, cfg, newStandIn(cfg.LauncherSecurity))
}

// RunOn is Run over any platform.
func RunOn(ctx context.Context, cfg Config, invoker Invoker) error {
	if cfg.Name == "" {
		return errors.New("a keeper needs a name")
	}
	first, err := cfg.payload()
	if err != nil {
		return err
	}
	payload := new(atomic.Pointer[invocation.Payload])
	payload.Store(first)
	var dialed *remote.Client
	shards := cfg.Shards
	if shards == nil {
		if dialed, err = remote.Dial(cfg.Store); err != nil {
			return fmt.Errorf("store: %w", err)
		}
		defer dialed.Close()
		shards = dialed
	}
	cfg.Mail.HearsGuest = catalog.HearsGuest(cfg.Store.Cluster)
	post, err := natsbox.Dial(cfg.Mail)
	if err != nil {
		return fmt.Errorf("mail: %w", err)
	}
	defer post.Close()

	tasks, ctx := errgroup.WithContext(ctx)
	_, machines := invoker.(*standIn)
	vouch := func() {}
	if cfg.Table != 0 {
		v, asked := &voucher{Invoker: invoker, table: cfg.Table}, 0
		invoker, vouch = v, func() {
			for ; asked < shards.Count(); asked++ {
				go v.await(ctx, shards, asked)
			}
		}
	}
	vouch()
	p := &process{runner: loop.NewRunner(time.Millisecond), post: post}
	jobs, carrier := task.NewPool(ctx, p.runner.Loop, p.runner.Post), taskGroupClient{groupclient.NewClient(ctx, post)}
	logger := cmp.Or(cfg.Logger, slog.Default()).With("keeper", cfg.Name)
	listing := catalog.Config{Cluster: cfg.Store.Cluster, Placement: cfg.catalog, Shards: shards}
	defer catalog.NewClient(carrier.client, listing).PublishForOthers(ctx, post)()
	p.runner.Post(func() {
		p.keeper = keeper.Start(keeper.Options{
			Name: cfg.Name, Host: cfg.Host, ColdStart: cfg.ColdStart, Retention: cfg.Retention, Bandwidth: cfg.Bandwidth, Piggybacks: cfg.Piggybacks, Cluster: cfg.Store.Cluster, ShardZones: cfg.ShardZones,
			IdleAfter: cfg.IdleAfter, CrewSize: cfg.CrewSize, CrewCalls: cfg.CrewCalls, MostAwake: cfg.MostAwake, MostDynamicCrews: cfg.MostDynamicCrews,
			Loop: p.runner.Loop, Shards: p.runner.Shards(shards), Multi: p.runner.Multi(shards), Mail: post, Listen: p.listen, Registry: p.readRegistry,
			Platform: loopPlatform{ctx, p.runner, invoker, payload, post}, Elastic: !machines,
			Logger: logger,
		})
		p.keeper.Place(group.CatalogOf(cfg.Store.Cluster).In(cfg.catalog))
		p.keeper.AddLaunchers(cfg.Launchers...)
		p.keeper.Survey()
		p.steward = disks.Start(disks.Options{
			Tasks: jobs, Keeper: p.keeper, Reach: p.keeper.Reach(), Shards: shards, GroupClient: carrier, Logger: logger, Restored: cfg.Restored,
			Catalog:   catalog.NewClient(carrier, listing),
			MoveAfter: cfg.MoveAfter, Databases: cfg.Databases, Bandwidth: cfg.Bandwidth, Room: cfg.askRoom, Awake: p.keeper.Awake,
		})
		p.keeper.SetDirectory(p.steward)
	})
	tasks.Go(func() error { p.runner.Run(ctx); jobs.Stop(); return nil })
	if cfg.IdleAfter > 0 {
		go p.watchDamage(ctx, cfg)
	}
	if cfg.Follow != nil {
		go cfg.Follow(ctx, func(s Site) {
			next, _ := cfg.At(s).payload() // which has succeeded before
			payload.Store(next)
			s.Apply(post, dialed)
			vouch()
			p.runner.Post(func() {
				p.keeper.SetShardZones(s.ShardZones)
				p.keeper.Place(group.CatalogOf(cfg.Store.Cluster).In(&s.Catalog))
				p.keeper.SetLaunchers(s.Launchers)
			})
		})
	}
	tasks.Go(func() error { return httpjson.Serve(ctx, cfg.Listen, cfg.Security, p.routes()) })
	return tasks.Wait()
}

// A process is the edge around one Keeper.
type process struct {
	runner *loop.Runner
	post   *natsbox.Post

	// Only on the runner's loop:
	keeper  *keeper.Keeper
	steward *disks.Steward
}

func (p *process) readRegistry(asked []group.ID, done func([]group.Group, error)) {
	p.steward.ReadRegistry(asked, done)
}

// A taskGroupClient is a group client for which a task can wait.
type taskGroupClient struct{ client *groupclient.Client }

func (c taskGroupClient) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	return task.Await(ctx, func(done func(state.Outcome, error)) { c.client.Dispatch(g, r, done) })
}

func (p *process) listen(at mailbox.Address) (stop func()) {
	return p.post.Listen(at, func(letter []byte) {
		messages, _ := mail.Decode(letter) // most of a report's cost, kept off the loop
		p.runner.Post(func() { p.keeper.Receive(messages) })
	})
}

func (p *process) routes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/summary", func(w http.ResponseWriter, r *http.Request) {
		p.answer(w, r, func() any { return p.summary() })
	})
	mux.HandleFunc("GET /v1/view", func(w http.ResponseWriter, r *http.Request) {
		name := r.URL.Query().Get("group")
		p.answer(w, r, func() any { return p.keeper.View(name) })
	})
	mux.HandleFunc("POST /v1/poke", func(w http.ResponseWriter, r *http.Request) {
		p.runner.Post(func() { p.steward.Poke() })
		w.WriteHeader(http.StatusNoContent)
	})
	return mux
}

func (p *process) summary() keeper.Summary {
	summary := p.keeper.Summary()
	summary.Listed += p.steward.Pending()
	summary.Totals.MoveTotals = p.steward.Totals
	if err := p.steward.Waiting(); err != nil {
		summary.MoveWaits = err.Error()
	}
	for _, address := range p.post.Avoided() {
		summary.Avoided = append(summary.Avoided, keeper.Avoided{Kind: keeper.AvoidedMailbox, Part: address})
	}
	return summary
}

// answer runs f on the loop, and encodes its result off it.
func (p *process) answer(w http.ResponseWriter, r *http.Request, f func() any) {
	result := make(chan any, 1)
	p.runner.Post(func() { result <- f() })
	select {
	case v := <-result:
		httpjson.Answer(w, v)
	case <-r.Context().Done():
	}
}
