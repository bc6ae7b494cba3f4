package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/records"
)

// RefillsPath, followed by a shard or a machine, answers with a Safety: whether the disks that it had before can go.
const RefillsPath = "/v1/refills/"

func (s *Server) getRefill(w http.ResponseWriter, r *http.Request) {
	rm, err := s.newRemoval(Question{Stop, []string{r.PathValue("target")}})
	if err != nil {
		httpjson.Refuse(w, http.StatusBadRequest, "bad_request", err.Error())
		return
	}
	for _, n := range slices.Sorted(maps.Keys(rm.shards)) {
		if err := s.checkRefill(r.Context(), n); err != nil {
			httpjson.Answer(w, Safety{Reason: err.Error()})
			return
		}
	}
	httpjson.Answer(w, Safety{Safe: true, Reason: "every record there has caught up"})
}

// checkRefill goes by the records alone, and by no view: a sleeper, or a route with no workers, reports no trouble.
func (s *Server) checkRefill(ctx context.Context, shard int) error {
	inventories, irreplaceable, err := s.inspectShard(ctx, shard)
	if err != nil {
		return err
	}
	if err := s.askDoubts(ctx, newRoll()).checkRefilled(shard, inventories); err != nil || irreplaceable == "" {
		return err
	}
	return errors.New("its routes have caught up, but keep the old disk, since " + irreplaceable)
}

// checkRefilled returns an error unless a shard's records are whole. The doubts must be newer than the inventories.
func (d doubts) checkRefilled(shard int, inventories []records.Inventory) error {
	for _, inv := range inventories {
		g := inv.Group
		r := inv.Records[slices.Index(g.Shards, shard)]
		id := placeOf(g, r.Node).shard
		switch boot, answered := d.boots[id]; {
		case !answered:
			return fmt.Errorf("%s does not answer", id)
		//guard:refill-is-over-only-when-records-are-trusted !r.Trusted() => false
		case r.Condition != records.Intact || !r.Trusted() || boot != 0 && boot != r.Boot:
			return fmt.Errorf("the record of %s on %s has yet to catch up", g.Name, id)
		case d.isUnproven(g, r.Node):
			return fmt.Errorf("%s has yet to find its record of %s whole", id, g.Name)
		}
	}
	return nil
}
