package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/base/full"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/instance"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store/bucket"
	"github.com/ferrybook/mayfly/store/postgres"
)

// storePatience is how long a store has to answer a check.
const storePatience = 15 * time.Second

// recallCluster finds out which cluster the folder belongs to, if it says, and
// checks that the shards' stores belong there too.
func (m *machine) recallCluster(ctx context.Context) error {
	card, err := datadir.ReadCard(m.Data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m.cluster, m.founding, m.lastInstance, m.supplanted = card.Cluster, card.Founding, card.LastInstance, card.Supplanted
	m.origin, m.awaitsCatalog, m.restored, m.originRetention = card.Origin, card.AwaitsCatalog, card.Restored, card.OriginRetention
	m.order = instance.Order{Replaces: card.Replaces, Trial: card.Trial}
	switch owner := cmp.Or(card.Cluster, card.Origin.Cluster); {
	case m.ClusterID == "":
	case owner == "":
		m.cluster, m.founding = m.ClusterID, false
	case owner != m.ClusterID:
		return fmt.Errorf("--cluster-id: %s belongs to cluster %s", m.Data, owner)
	}
	if card.Cluster == "" && !m.IsLone() {
		m.founding = false // the seeds decide
	}
	if err := m.checkFormer(card); err != nil {
		return err
	}
	if card.Cluster == "" && card.Origin != (stamp.Origin{}) {
		m.awaitsCatalog = true
		m.dateAfterFormer()
		if err := m.finishRestore(ctx, card); err != nil {
			return err
		}
	}
	if err := m.checkStores(ctx, card); err != nil {
		return err
	}
	if m.IsLone() && m.cluster != "" && card.Cluster == "" && !m.stamped {
		return fmt.Errorf("--cluster-id: %w", errNoStoreOf(m.cluster))
	}
	return nil
}

var errNoStore = errors.New("none of this machine's stores belongs to cluster")

func errNoStoreOf(cluster string) error {
	return fmt.Errorf("%w %s: check --store, $%s and the volumes", errNoStore, cluster, envStore)
}

// checkStores refuses stores that are not those of this machine's shards. Each shard checks its
// own again when it starts, but by then others would be running. One shard of each is enough to try.
func (m *machine) checkStores(ctx context.Context, card datadir.Card) error {
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	var places []shard.Config
	for _, s := range m.ownShards() {
		cfg := m.configureShard(s)
		if !slices.ContainsFunc(places, func(other shard.Config) bool { return other.Dir == cfg.Dir && other.URL == cfg.URL }) {
			places = append(places, cfg)
		}
	}
	stamped, errs := make([]bool, len(places)), make([]error, len(places))
	var checks sync.WaitGroup
	for i, cfg := range places {
		checks.Go(func() { stamped[i], errs[i] = m.checkStore(ctx, cfg, card) })
	}
	checks.Wait()
	for i, err := range errs {
		if err != nil {
			return inStore(places[i], err)
		}
	}
	m.stamped = slices.Contains(stamped, true)
	if m.cluster == "" && m.origin == (stamp.Origin{}) && len(m.topology.Machines) > 1 { // the seeds will say which numbers it has
		m.stamped = m.stamped || m.hasDisks()
		return nil
	}
	return m.checkNoDiskIsLeft()
}

// inStore says which shard's store an error is about.
func inStore(cfg shard.Config, err error) error {
	return fmt.Errorf("%s: %w", cmp.Or(cfg.Dir, "the --store of "+topology.ID(topology.Store, cfg.Number)), err)
}

// checkStore checks one folder, database or table, and reports whether it is in use. One that
// this machine has restored is not.
func (m *machine) checkStore(ctx context.Context, cfg shard.Config, card datadir.Card) (stamped bool, _ error) {
	copied := card.Cluster != "" && m.isCopy(card)
	found, wanted, err := shard.Inspect(ctx, cfg)
	_, unreachable := errors.AsType[net.Error](err)
	switch {
	case err != nil && cfg.Dir != "" && (m.cluster != "" || !errors.Is(err, stamp.ErrOlder)):
		return false, nil // a broken disk stops its own shard, and not the machine
	case (unreachable || isUnavailable(err) || errors.Is(err, postgres.ErrDamaged)) && card.Cluster != "" && !copied:
		return false, nil // and so does a database that is down, starting, full or damaged
	case err != nil || found.Stamp == stamp.Stamp{}:
		return false, err
	case found.Stamp == wanted.From(m.origin):
		return false, m.checkOlderRoutes(ctx, cfg)
	case m.cluster == "" && m.origin != stamp.Origin{} && !m.mayBeFounded(found.Stamp):
		return true, fmt.Errorf("%w. If `mayfly restore` was cut short, run it again", wanted.From(m.origin).Admit(found.Stamp))
	case m.cluster == "" && len(m.topology.Machines) == 1 && found.Cluster == "":
		return true, fmt.Errorf("it is %v, and %s has not been restored", found.Stamp, m.Data)
	case m.cluster == "" && len(m.topology.Machines) == 1:
		return true, fmt.Errorf("it is %v, and %s has no %s to say that it is that cluster's folder. If the cluster is stopped and this is meant, give --cluster-id %s and the flags that it ran with",
			found.Stamp, m.Data, datadir.CardFile, found.Cluster)
	case m.cluster == "": // the other machines will say
		wanted.Cluster, wanted.Origin = found.Cluster, found.Origin
	}
	if err := wanted.Admit(found.Stamp); err != nil || cfg.Dir != "" || m.cluster == "" {
		return true, err
	}
	switch err := m.checkIdle(ctx, cfg, copied && m.ClusterID == ""); {
	case (errors.Is(err, postgres.ErrDamaged) || errors.Is(err, bucket.ErrDamaged)) && !copied:
		return true, nil // no shard can have started on it
	case err != nil:
		return true, err
	}
	return true, m.checkOlderRoutes(ctx, cfg)
}

// checkIdle refuses an outside store on which the cluster is already running. With wantCopy it also
// refuses the one that the cluster last ran on, which this folder would take from the original.
func (m *machine) checkIdle(ctx context.Context, cfg shard.Config, wantCopy bool) error {
	st, err := shard.View(ctx, cfg)
	if err != nil {
		return err
	}
	defer st.Close()
	remembered, err := witness.Recall(m.Data)
	if err != nil {
		return err
	}
	err = witness.CheckIdle(ctx, st, cfg, remembered[cfg.Number], wantCopy)
	if errors.Is(err, witness.ErrOriginal) {
		return m.errNeedsCopy(err, m.cluster)
	}
	return err
}

func (m *machine) errNeedsCopy(original error, cluster string) error {
	return fmt.Errorf("%w, while %s is restored, copied or moved. A trial needs a copy as its --store. To take the store over for good, give --cluster-id %s once", original, m.Data, cluster)
}

// checkNoDiskIsLeft returns an error if a shard's folder would go unused, which means
// that the shape is wrong.
func (m *machine) checkNoDiskIsLeft() error {
	own := map[string]bool{}
	for _, s := range m.ownShards() {
		own[m.configureShard(s).Dir] = true
	}
	for _, dir := range m.shardFolders() {
		if own[dir] {
			continue
		}
		found, err := stamp.ReadFolder(dir)
		if err != nil {
			return fmt.Errorf("%s: %w", dir, err)
		}
		if found != (stamp.Stamp{}) {
			return fmt.Errorf("%s is %v, and this machine would not run it: check --shards, --store or --machine", dir, found)
		}
	}
	return nil
}

// shardFolders returns all that the data folder has.
func (m *machine) shardFolders() []string {
	dirs, _ := filepath.Glob(filepath.Join(m.Data, string(topology.Store)+"-*"))
	return slices.DeleteFunc(dirs, func(dir string) bool { return !topology.IsID(topology.Store, filepath.Base(dir)) })
}

// hasDisks reports whether any of those is in use.
func (m *machine) hasDisks() bool {
	return slices.ContainsFunc(m.shardFolders(), func(dir string) bool {
		found, _ := stamp.ReadFolder(dir)
		return found != stamp.Stamp{}
	})
}

// identifyTable finds the boot of the DynamoDB table that this machine's keepers
// vouch for. A function may go to a table directly, by a URL of its own.
func (m *machine) identifyTable(ctx context.Context) error {
	if len(m.Stores) > 1 || storeKind(m.storeURL(0)) != "dynamodb" {
		return nil
	}
	found, _, err := shard.Inspect(ctx, shard.Config{URL: m.storeURL(0)})
	m.table = found.Boot
	return err
}

// newMember returns this machine's part in agreeing on the cluster and its instance.
func (m *machine) newMember(control, polite, tokenless *httpjson.Client, on Events) *instance.Member {
	self, cache, at := m.self, m.cache, (&ports{basePort: m.ports.basePort}).of
	var member *instance.Member
	m.restorer = m.newRestorer()
	former := datadir.ReadLandmark(m.Data)
	card, _ := datadir.ReadCard(m.Data) // recallCluster has read it
	memos := &memoWriter{dir: m.Data, at: at}
	m.memos = memos
	cfg := instance.Config{
		Self: self, List: cache.Get().List, Control: control, Polite: polite, Tokenless: tokenless, Key: m.links.control.Token, Last: m.lastInstance,
		OriginControls: m.originControls(card, at(self, 0)), OriginUnplaced: card.OriginUnplaced, Trace: m.tracer(card.OriginLandmarks), Restoring: m.restorer.isBusy,
		Draw: func(l members.List) topology.Topology {
			t := topology.Of(cache.Get().Edits.On(l), self)
			t.Locate(at)
			return t
		},
		Locate: func(host string) topology.Machine { return topology.Machine{Host: host, Control: at(host, 0)} },
		Keep: func(l members.List) {
			cache.Update(func(c *membership.Cache) { c.List = l })
			memos.write(l)
		},
		File: func() []members.Spec { return cache.Get().File },
		State: instance.State{
			Cluster: m.cluster, Stamped: m.stamped, Stores: m.storeKinds(), Founding: m.founding, Origin: m.origin, Restored: m.restored, Supplanted: m.supplanted,
		},
		Remember: func(ctx context.Context, s instance.State) error {
			if err := m.restorer.enter(s.Cluster); err != nil {
				return err
			}
			m.cluster, m.founding, m.origin, m.restored, m.supplanted = s.Cluster, s.Founding, s.Origin, s.Restored, s.Supplanted
			if err := m.goBy(member.List()); err != nil {
				return err
			}
			if err := m.checkStores(ctx, datadir.Card{}); err != nil {
				return err
			}
			if err := m.folder.WriteCard(m.card()); err != nil {
				return err
			}
			if s.Founding {
				on.Founded(s.Cluster, s.Origin)
			}
			return nil
		},
	}
	if m.cluster == "" && !m.IsLone() {
		cfg.State.Former, cfg.State.FormerIsAway = former.Cluster, former.IsAway()
		cfg.State.Earlier, cfg.State.Unmounted = strings.Join(former.Earlier(), " "), datadir.Unmounted(m.Data)
	}
	if formerName := m.formerName(); m.isNew() || formerName != "" {
		cfg.Apply = func(ctx context.Context, seed topology.Machine, nonce string) error {
			return askAdmission(ctx, control, seed, application{cache.Get().Self, nonce, m.storeKinds(), formerName, m.cluster}, m.folder)
		}
	}
	member = instance.New(cfg)
	return member
}

// writeCard brings the card up to date. A full disk must not keep the servers from starting, and
// only library clients and backups need the news. The end of a founding is never left unsaid, nor a new format.
func (m *machine) writeCard() error {
	err := m.folder.WriteCard(m.card())
	if err == nil {
		m.cardOwed = false
		m.folder.KeepRoomForCard()
	}
	if !full.Disk(err) {
		return err
	}
	last, unread := datadir.ReadCard(m.Data)
	if unread != nil || last.Founding || last.Format != datadir.Format {
		return err
	}
	if !m.cardOwed {
		slog.Error("library clients and backups will not find the cluster until there is room", "err", err)
	}
	m.cardOwed = true // so followList tries again
	return nil
}

// join waits until the machine is in an instance of its cluster. Meanwhile the log
// and the admin port say what it is waiting for.
func (m *machine) join(ctx context.Context, member *instance.Member) error {
	const (
		complainAfter = 3 * time.Second
		complainEvery = 30 * time.Second
	)
	// The card may be a copy of another machine's, or name an instance that has ended.
	m.instance = ""
	var err error
	switch {
	case m.cluster != "":
		err = m.writeCard()
	case m.IsLone():
		var release func()
		release, err = m.foundAlone(ctx, member)
		defer release()
	}
	if err != nil {
		return err
	}

	var cause atomic.Pointer[error]
	cause.Store(new(errors.New("it is asking the seeds")))
	explain := http.NewServeMux()
	explain.Handle("POST "+admin.InitPath, admin.Guard(m.links.admin, admin.Init(member.ServeFound, instance.ReplaceParameter, instance.TrialParameter)))
	if m.awaitsFoundingInPlace() {
		explain.Handle("GET "+admin.JoinPath, admin.Guard(m.links.admin, admin.UnfoundedDoor(m.doorForOthers())))
	}
	explain.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		detail := errNotJoined.Error()
		if httpjson.Authorized(m.links.admin, r) {
			why := *cause.Load()
			if errors.Is(why, instance.ErrGone) {
				httpjson.Refuse(w, http.StatusServiceUnavailable, admin.MachineGone, m.self+": "+why.Error())
				return
			}
			detail += ": " + why.Error()
		}
		httpjson.Refuse(w, http.StatusServiceUnavailable, "not_joined", detail)
	})
	defer m.adminPort.enter(explain, func(context.Context) error {
		if member.IsEarly() {
			return nil
		}
		return errNotJoined
	})()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	complain := time.Now().Add(complainAfter)
	state, err := member.Join(ctx, func(why error) {
		cause.Store(&why)
		if time.Now().After(complain) {
			slog.Warn("this machine has not joined its cluster, and runs nothing", "cause", why)
			complain = time.Now().Add(complainEvery)
		}
	})
	if err != nil {
		return err
	}
	m.leaveLandmark(member.List())
	m.instance, m.links.control.Instance, m.restored = state.Instance, state.Instance, state.Restored
	if err := m.goBy(member.List()); err != nil {
		return err
	}
	return m.checkNoDiskIsLeft()
}

func (m *machine) ownShards() []topology.Server {
	return slices.DeleteFunc(m.topology.On(m.self), func(s topology.Server) bool { return s.Kind != topology.Store })
}
