package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper/placement"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// A drain is only a mark in the catalog. The keepers do the rest: see package planner.

const drainPatience = 5 * time.Second

// A drainRefusal says why a drain could never end, or may not be undone.
type drainRefusal struct{ error }

func (r drainRefusal) Unwrap() error { return r.error }

func (s *Server) drainShard(w http.ResponseWriter, r *http.Request) {
	id, on := r.PathValue("id"), r.Method == http.MethodPut
	number, _ := strconv.Atoi(strings.TrimPrefix(id, string(members.Store)+"-"))
	view, ok := s.drain(w, r, func(l *members.List) error {
		if id != members.ID(members.Store, number) {
			return fmt.Errorf("a shard named %.80q %w", id, members.ErrUnknown)
		}
		if err := l.DrainShard(number, on); err != nil || on || !l.Shards()[number].Draining {
			return err
		}
		return fmt.Errorf("%s is drained with its machine: see `mayfly machines`", id)
	})
	if ok {
		answer := Shard{ID: id, Draining: true} // if it has left with its machine
		if i := slices.IndexFunc(view.Shards, func(s Shard) bool { return s.ID == id }); i >= 0 {
			answer = view.Shards[i]
		}
		answerDrain(w, on, answer)
	}
}

func (s *Server) drainMachine(w http.ResponseWriter, r *http.Request) {
	host, on := r.PathValue("host"), r.Method == http.MethodPut
	if view, ok := s.drain(w, r, func(l *members.List) error { return l.Drain(host, on) }); ok {
		view.Shards = slices.DeleteFunc(view.Shards, func(s Shard) bool { return s.Host != host })
		answerDrain(w, on, view)
	}
}

func answerDrain(w http.ResponseWriter, begun bool, answer any) {
	if begun {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusAccepted)
	}
	httpjson.Answer(w, answer)
}

// drain changes the list of machines, or refuses the call.
func (s *Server) drain(w http.ResponseWriter, r *http.Request, change func(*members.List) error) (_ Shards, ok bool) {
	if !httpjson.NoBody(w, r) {
		return Shards{}, false
	}
	ctx, cancel := context.WithTimeout(r.Context(), drainPatience)
	defer cancel()
	list := s.Catalog()
	listed, err := list.ChangeMembers(ctx, func(l *members.List) error {
		if err := cmp.Or(checkListed(*l), list.Refresh(ctx)); err != nil {
			return err
		}
		before := l.Shards()
		if err := change(l); err != nil {
			return drainRefusal{err}
		}
		//guard:drain-that-cannot-end-is-refused err != nil => err != nil && false
		if err := checkDrain(before, *l, s.allEntries(), len(s.Stores)); err != nil {
			return drainRefusal{err}
		}
		return nil
	})
	switch {
	case errors.Is(err, members.ErrUnknown):
		httpjson.Refuse(w, http.StatusNotFound, "not_found", err.Error())
	case errors.As(err, new(drainRefusal)):
		httpjson.Refuse(w, http.StatusConflict, "cannot_drain", "nothing has been changed: "+err.Error())
	case err != nil:
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error()+"; the call can be repeated")
	}
	return s.countRecords(ctx, listed), err == nil
}

func checkListed(l members.List) error {
	if l.Revision == 0 {
		return errors.New("the cluster is starting, and the catalog has yet to list its machines")
	}
	return nil
}

// checkDrain returns an error if a shard that a list has just marked as draining could never be emptied.
func checkDrain(before []members.Shard, l members.List, entries []catalog.Entry, databases int) error {
	c := plannerView(l, databases)
	var marked []int
	for n, shard := range c.Shards {
		if shard.Draining && !before[n].Draining {
			marked = append(marked, n)
		}
	}
	for _, e := range entries {
		if e.Stage <= catalog.Live {
			c.Groups = append(c.Groups, placement.Group{Entry: e})
		}
	}
	return cmp.Or(checkMovable(l, entries, marked), placement.Stranded(c, marked...))
}

// plannerView returns the cluster without its groups.
func plannerView(l members.List, databases int) placement.Cluster {
	c := placement.Cluster{Databases: databases}
	for _, shard := range l.Shards() {
		c.Shards = append(c.Shards, placement.Shard{Shard: shard, Answers: !shard.Dead})
	}
	return c
}

// checkMovable returns an error if one of some shards has a record of a kind that cannot be moved.
func checkMovable(l members.List, entries []catalog.Entry, shards []int) error {
	for _, n := range shards {
		id := members.ID(members.Store, n)
		for _, e := range entries {
			switch has := slices.Contains(e.Shards, n); {
			case e.Stage > catalog.Live:
				continue
			case has && e.Size() == 1:
				return fmt.Errorf("%s has the only record of %s, and a route of one node cannot be moved: delete the route, or keep the shard", id, e.Name)
			case has && e.Stage == catalog.Pending && !e.Unborn() && slices.Contains(l.Silent, n):
				return fmt.Errorf("%s cannot be given its first records while %s is silent: start that shard, with an empty disk if need be, or delete the route", e.Name, id)
			}
			if p := e.PredecessorOn(n); p != 0 {
				return fmt.Errorf("%s has a record from before %s's accepted loss, which cannot be moved: see `mayfly predecessors drop %s %v`", id, e.Name, e.Name, p)
			}
		}
	}
	return nil
}

// checkDeletions returns an error if one of some shards has a record of a route whose deletion cannot end. Silence does
// not close a record: its machine may only be cut off, and serve the route still.
func checkDeletions(l members.List, entries []catalog.Entry, shards []int) error {
	all := l.Shards()
	for _, g := range catalog.Groups(entries, catalog.Deleting) {
		var silent []string
		for _, n := range g.Shards {
			if n < len(all) && !all[n].Gone && (all[n].Silent || all[n].Dead) {
				silent = append(silent, members.ID(members.Store, n))
			}
		}
		if g.Size()-len(silent) < g.Quorum() && slices.ContainsFunc(g.Shards, func(n int) bool { return slices.Contains(shards, n) }) {
			return fmt.Errorf("the deletion of %s waits until most of its shards answer: start %s, with an empty disk or on a new machine of the same name if need be", g.Name, strings.Join(silent, ", "))
		}
	}
	return nil
}
