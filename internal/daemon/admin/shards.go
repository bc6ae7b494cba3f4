package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper/disks"
	keeperserver "github.com/ferrybook/mayfly/internal/keeper/server"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// ShardsPath is where the Shards are listed.
const ShardsPath = "/v1/shards"

// Shards answers GET /v1/shards.
type Shards struct {
	Shards []Shard `json:"shards"`
	Moves
}

// Moves sums up the moves of records between shards.
type Moves struct {
	Moving int `json:"moving,omitempty"`  // records that are on their way
	ToMove int `json:"to_move,omitempty"` // records on shards that are silent or draining
	// Waiting says why one of those cannot move.
	Waiting string `json:"waiting,omitempty"`
	// Crowded counts the routes, and the catalog, whose records are closer together than they need be.
	Crowded int `json:"crowded,omitempty"`
}

// A Shard is one store shard. It also answers PUT and DELETE /v1/shards/{id}/drain.
type Shard struct {
	ID string `json:"id"` // a Process.ID
	// Records counts both ends of a move, and no record that only waits to be erased.
	Records  int  `json:"records"`
	Draining bool `json:"draining"`

	Host   string `json:"host"`
	Zone   string `json:"zone,omitempty"`
	Silent bool   `json:"silent,omitempty"` // it has answered no keeper for --move-after
}

func (m Moves) lines() (lines []string) {
	if m.Moving+m.ToMove > 0 {
		lines = append(lines, fmt.Sprintf("records that are moving between shards: %d; still on shards that are silent or draining: %d", m.Moving, m.ToMove))
	}
	if m.Waiting != "" {
		lines = append(lines, m.Waiting)
	}
	if m.Crowded > 0 {
		lines = append(lines, fmt.Sprintf("routes with more records on one machine, or in one zone or database, than need be: %d. "+
			"They are parted once every shard is up and one has room, unless --move-after is 0", m.Crowded))
	}
	return lines
}

// WriteTable prints a line for each shard, and then what is moving.
func (v Shards) WriteTable(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(t, "SHARD\tMACHINE\tRECORDS\tSTATE")
	for _, s := range v.Shards {
		state := "in use"
		switch {
		case s.Draining && s.Records == 0:
			state = "drained"
		case s.Draining:
			state = "draining"
		}
		if s.Silent {
			state = strings.TrimPrefix(state+", silent", "in use, ")
		}
		fmt.Fprintf(t, "%s\t%s\t%d\t%s\n", s.ID, s.Host, s.Records, state)
	}
	return errors.Join(t.Flush(), writeLines(w, v.lines()))
}

func (s *Server) addShardCalls(api *http.ServeMux) {
	api.HandleFunc("GET "+ShardsPath, s.getShards)
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		api.HandleFunc(method+" "+ShardsPath+"/{id}/drain", s.drainShard)
		api.HandleFunc(method+" /v1/machines/{host}/drain", s.drainMachine)
	}
}

func (s *Server) getShards(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), drainPatience)
	defer cancel()
	list := s.Catalog()
	// A shard that is draining gets no new record. So the entries are read last, and a count of 0 then holds.
	listed, err := list.Members(ctx)
	if err == nil {
		err = cmp.Or(checkListed(listed), list.Refresh(ctx))
	}
	if err != nil {
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
		return
	}
	httpjson.Answer(w, s.describeShards(ctx, listed))
}

// describeShards goes by the entries that were last read.
func (s *Server) describeShards(ctx context.Context, listed members.List) Shards {
	view := s.countRecords(ctx, listed)
	if view.ToMove > 0 && view.Waiting == "" {
		summaries, _ := s.summaries.get(ctx)
		for _, r := range summaries {
			view.Waiting = cmp.Or(view.Waiting, r.value.MoveWaits)
		}
	}
	return view
}

func (s *Server) allEntries() []catalog.Entry {
	list := s.Catalog()
	return append([]catalog.Entry{list.Own()}, list.Entries()...)
}

// notableEntries returns those that may be moving, or unable to.
func (s *Server) notableEntries() []catalog.Entry {
	list := s.Catalog().Listed()
	for c := range list.Cohorts(catalog.Live) {
		if c.Size == 1 {
			return s.allEntries()
		}
	}
	return append(list.Unsettled(), s.Catalog().Own())
}

func (s *Server) countRecords(ctx context.Context, listed members.List) Shards {
	view, records, entries := Shards{Shards: []Shard{}}, s.records(), s.notableEntries()
	var leaving []int
	for n, shard := range listed.Shards() {
		if shard.Draining && !shard.Gone && records[n] == 0 {
			if err := s.CheckLastLogs(ctx, entries, n); err != nil {
				records[n], view.Waiting = 1, members.ID(members.Store, n)+": "+err.Error()
			}
		}
		if !shard.Gone {
			view.Shards = append(view.Shards, Shard{members.ID(members.Store, n), records[n], shard.Draining, shard.Host, shard.Zone, shard.Silent})
		}
		if shard.Draining || shard.Silent {
			leaving, view.ToMove = append(leaving, n), view.ToMove+records[n]
		}
	}
	for _, e := range entries {
		if e.Moving() {
			view.Moving++
		}
	}
	crowded := plannerView(listed, len(s.Stores)).Crowded()
	if crowded(s.Catalog().Group().Shards) {
		view.Crowded++
	}
	for c, groups := range s.Catalog().Listed().Cohorts(catalog.Pending, catalog.Live) {
		if crowded(c.Shards()) {
			view.Crowded += groups
		}
	}
	if err := cmp.Or(checkMovable(listed, entries, leaving), checkDeletions(listed, entries, leaving)); err != nil {
		view.Waiting = err.Error()
	}
	return view
}

// gatherShards is for the views that must do without the catalog if it is silent.
func (s *Server) gatherShards(ctx context.Context) Shards {
	list := s.Catalog()
	listing, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	var reads sync.WaitGroup
	reads.Go(func() { list.Members(listing) })
	list.Refresh(listing)
	reads.Wait()
	return s.describeShards(ctx, list.KnownMembers())
}

func (ch series) shards(v Shards) {
	ch.add("records_moving", "Records that are being moved to another shard.", float64(v.Moving))
	ch.add("records_to_move", "Records on shards that are draining, or have been silent for --move-after.", float64(v.ToMove))
	for _, s := range v.Shards {
		ch.add("shard_records", "Records that a shard holds.", float64(s.Records), "process", s.ID)
	}
}

// RoomPath is where ServeRoom is called, on the port between machines.
const RoomPath = keeperserver.RoomPath

// ServeRoom answers a keeper with the bytes that moves may bring to each shard that has a limit, by number.
func (s *Server) ServeRoom(w http.ResponseWriter, r *http.Request) {
	httpjson.Answer(w, s.askServers(r.Context(), s.roll, topology.Store).roomForMoves())
}

func (states serverStates) roomForMoves() map[int]int64 {
	rooms := map[int]int64{}
	for n := range states[topology.Store] {
		if room := states.roomOf(n); !states.works(n) && states[topology.Store][n].room == nil {
			rooms[n] = disks.NoWord
		} else if room != nil {
			//guard:move-takes-no-disk-below-its-mark room.BeforeLow => room.BeforeFull
			rooms[n] = room.BeforeLow
		}
	}
	return rooms
}
