package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/instance"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// A machine that waits for a founding with an empty folder can be told to restore itself: see [RestoreAll].
// It keeps its ports meanwhile, so it still looks alive.

const restorePath = "/v1/restore"

// ErrRestored ends an Up whose folder has been restored. It is to be started afresh, since its settings rest on that folder.
var ErrRestored = errors.New("the data folder has been restored")

// A restoreOrder may be given any number of times, and is carried out once.
type restoreOrder struct {
	ID      string         `json:"id"`
	Backup  string         `json:"backup"`
	Origin  stamp.Origin   `json:"origin"` // of what must be found there
	Options RestoreOptions `json:"options"`
}

// A restoreState is a machine's answer to an order, or to a question.
type restoreState struct {
	Host    string       `json:"host"`
	Cluster string       `json:"cluster,omitempty"`
	Origin  stamp.Origin `json:"origin,omitzero"` // once it is restored, and has started again
	Busy    bool         `json:"busy,omitempty"`
	Order   string       `json:"order,omitempty"` // the last that it has taken
	Failure string       `json:"failure,omitempty"`
}

// A restorer lets a machine either join a cluster or be restored, and never both.
type restorer struct {
	mu     sync.Mutex
	state  restoreState
	orders chan restoreOrder
}

func (m *machine) newRestorer() *restorer {
	return &restorer{state: restoreState{Host: m.self, Cluster: m.cluster, Origin: m.origin}, orders: make(chan restoreOrder, 1)}
}

// enter returns an error if the machine cannot join a cluster, and otherwise sees that it takes no order.
func (r *restorer) enter(cluster string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.state.Busy {
		return instance.ErrRestoring
	}
	r.state.Cluster = cluster
	return nil
}

func (r *restorer) isBusy() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state.Busy
}

func (r *restorer) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	var order restoreOrder
	if req.Method == http.MethodPost && !httpjson.Decode(w, req, &order) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if s := &r.state; order.ID != "" && order.ID != s.Order && !s.Busy && s.Cluster == "" && s.Origin == (stamp.Origin{}) {
		s.Order, s.Busy, s.Failure = order.ID, true, ""
		r.orders <- order
	}
	httpjson.Answer(w, r.state)
}

// obey returns the task that carries out orders, until one succeeds. After a failure the folder is as it was.
func (m *machine) obey(ctx context.Context) func() error {
	r, s, folder := m.restorer, m.Settings, m.folder
	return func() error {
		for {
			var order restoreOrder
			select {
			case <-ctx.Done():
				return nil
			case order = <-r.orders:
			}
			slog.Info("restoring this machine, as `mayfly restore --all` has said", "cluster", order.Origin.Cluster)
			order.Options.into, order.Options.origin = folder, order.Origin
			_, err := Restore(ctx, s, order.Backup, order.Options)
			if err == nil {
				return ErrRestored
			}
			if left := backup.Abandon(s.Data); left != nil {
				return fmt.Errorf("%w, after a restore that failed: %w", left, err)
			}
			slog.Error("the restore has failed", "err", err)
			r.mu.Lock()
			r.state.Busy, r.state.Failure = false, err.Error()
			r.mu.Unlock()
		}
	}
}
