package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store/memstore"
)

// The deletion waits until the shard answers or is gone, and the shard is gone only after the deletion.
// This shows what the operator is told meanwhile.
func TestADrainThatWaitsForADeletionSaysSo(t *testing.T) {
	d := newDrainer(t, 6, 1)
	dead, drain := d.route().Shard(1), d.firstShard()
	golden.Must(d.list.ChangeMembers(t.Context(), func(l *members.List) error { l.SetSilent(dead, true); return nil }))
	d.expect("PUT", drain, 409, "delete the route")
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	d.list.Delete(ctx, "route", giveUp)
	if d.check(d.list.Refresh(t.Context())); len(d.list.Known(catalog.Deleting)) != 1 {
		t.Fatal("the deletion has not begun")
	}
	d.expect("PUT", drain, 202, `"draining":true`)

	view := d.describeShards(t.Context(), golden.Must(d.list.Members(t.Context())))
	if slices.Contains(d.list.Group().Shards, dead) {
		view.ToMove-- // the catalog's record, which can move
	}
	var err error
	if view.ToMove > 0 && view.Waiting == "" {
		err = errors.New("the drain waits for the deleted route's record, and gives no reason")
	}
	if err != nil {
		t.Error(err)
	}
}

// A record has moved since the loss was accepted, so the predecessor does not have the shard that is dead.
func TestNoRevertEndsAGroupWhoseShardIsDead(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		w.disks = append(w.disks, memstore.NewShards(1)...)
		first := w.routes[0]
		w.goesOn(w.disks)
		w.putBackLog(first)
		entry := func() catalog.Entry {
			w.must(w.list.Refresh(w.Context()))
			e, _ := w.list.Entry(first.Name)
			return e
		}
		w.must(w.list.BeginMove(w.Context(), catalog.Move{Entry: entry(), Node: 5, Shard: 5}))
		w.must(w.list.SwitchMove(w.Context(), entry()))
		w.must(w.list.FinishMove(w.Context(), entry()))
		serving := entry().Group
		if serving.Shard(5) != 5 {
			w.Fatal("the record has not moved")
		}
		w.disks[5].Store(nil)

		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		_, err := New(Config{GroupClient: w.groupClient, Shards: w.disks}, topology.New(nil)).revert(ctx, first.Name, first.ID.String())
		if entry().Succeeding() {
			w.Error("the group has ended, and none serves in its place")
		}
		if !strings.Contains(fmt.Sprint(err), "store-5") {
			w.Errorf("the revert gets %v", err)
		}
	})
}

// Bug TE3. A record has moved to store-5 and on again, and then the route has lost its present ones.
func TestADiskThatMayHaveALastLogIsNotLetGo(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		w.disks = append(w.disks, memstore.NewShards(2)...)
		entry := func() catalog.Entry {
			w.must(w.list.Refresh(w.Context()))
			e, _ := w.list.Entry(w.routes[0].Name)
			return e
		}
		for _, to := range []int{5, 6} {
			w.must(w.list.BeginMove(w.Context(), catalog.Move{Entry: entry(), Node: 5, Shard: to}))
			w.must(w.list.SwitchMove(w.Context(), entry()))
			w.must(w.list.FinishMove(w.Context(), entry()))
		}
		top := topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 7}}})
		top.List.Draining = []int{5}
		s := New(Config{GroupClient: w.groupClient, Shards: w.disks}, top)
		w.must(s.Catalog().Refresh(w.Context()))
		if s.countRecords(w.Context(), top.List).Shards[5].Records == 0 {
			w.Fatal("the disk is let go by a drain")
		}
		rm := golden.Must(s.newRemoval(Question{Destroy, []string{"store-5"}}))
		if _, err := rm.look(w.Context()); !strings.Contains(fmt.Sprint(err), "its last log") {
			w.Errorf("the disk is let go by safe-to: %v", err)
		}
		w.provide(entry().Group)
		if view := s.countRecords(w.Context(), top.List); view.Shards[5].Records != 0 {
			w.Errorf("the drain waits for a sound route: %s", view.Waiting)
		}
	})
}
