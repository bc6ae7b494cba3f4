package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/cluster/admin"
	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/node/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/shard"
)

// After a loss has been accepted, the disks that were missing may turn up. A group's new
// log beats their old ones, but only if some record still has it. If they take the place
// of every record, nothing on any shard knows that the group went on.
//
// So each machine with shards notes the acceptance in its data folder beforehand, with the
// disks that were in place. An earlier disk serves only if each of those groups has the
// new log on another shard.

// acceptances is one machine's memory of the losses that have been accepted.
type acceptances struct {
	folder *datadir.Folder
	file   string // in folder
	shards catalog.Shards

	mu  sync.Mutex
	own []shard.Config
}

func (m *machine) acceptedFile() string { return filepath.Join(m.Data, datadir.AcceptedFile) }

func (a *acceptances) setShards(own []shard.Config) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.own = own
}

// note answers [admin.AcceptedPath].
func (a *acceptances) note(w http.ResponseWriter, r *http.Request) {
	var loss datadir.AcceptedLoss
	if !httpjson.Decode(w, r, &loss) {
		return
	}
	if err := a.add(r.Context(), loss); err != nil {
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
		return
	}
	httpjson.Answer(w, struct{}{})
}

func (a *acceptances) add(ctx context.Context, loss datadir.AcceptedLoss) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	loss.Began = map[int]int64{}
	for _, cfg := range a.own {
		last, err := shard.LastUse(ctx, cfg)
		if err != nil {
			return err
		}
		loss.Began[cfg.Number] = last.Began
	}
	return a.folder.AddAcceptedLoss(loss)
}

// judge answers [shard.ReturningPath].
func (a *acceptances) judge(w http.ResponseWriter, r *http.Request) {
	number, badNumber := strconv.Atoi(r.PathValue("shard"))
	began, badTime := strconv.ParseInt(r.FormValue("began"), 10, 64)
	if badNumber != nil || badTime != nil {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", "the call needs a shard's number and a time")
		return
	}
	objection, err := a.objection(r.Context(), number, began)
	if err != nil {
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
		return
	}
	httpjson.Answer(w, objection)
}

// objection says why a disk that was last started at began may not serve as a shard, or
// nothing if it may.
func (a *acceptances) objection(ctx context.Context, number int, began int64) (string, error) {
	losses, err := a.folder.AcceptedLosses()
	if err != nil {
		return "", err
	}
	name := topology.ID(topology.Store, number)
	for _, loss := range losses {
		if began >= loss.Began[number] {
			continue
		}
		inventories, err := a.inspect(ctx, loss, number)
		if err != nil {
			return "", err
		}
		for _, inv := range inventories {
			if !inv.WentOnFrom(loss.Term) {
				return fmt.Sprintf("the disk of %s is from before the loss of %s was accepted, and no shard that answers has what was saved since. "+
					"Put back the disk that ran since then. To give that up and go back to the old disks, remove %s", name, inv.Group.Name, a.file), nil
			}
		}
		slog.Warn("a disk from before an accepted loss is back, and what it has of those routes will be overwritten", "shard", name)
	}
	return "", nil
}

// inspect reads the records of those groups on a shard that have gone on from a loss.
func (a *acceptances) inspect(ctx context.Context, loss datadir.AcceptedLoss, number int) ([]provision.Inventory, error) {
	groups := slices.DeleteFunc(loss.Groups, func(g group.Group) bool { return !slices.Contains(g.Shards, number) })
	return provision.Inspect(ctx, a.shards, groups...)
}

func (a *acceptances) handle(mux *http.ServeMux) {
	mux.HandleFunc("POST "+admin.AcceptedPath, a.note)
	mux.HandleFunc("GET "+shard.ReturningPath+"{shard}", a.judge)
}
