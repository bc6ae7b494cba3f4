package keeper

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// No record rejoins until the catalog has said that its group is live: see package rejoin. A keeper passes
// that word on, for any crew, and whether or not it is fit to judge workers. One read of the catalog is under
// way at a time, and answers all the queries that had come before it began.

// maxQueried bounds the groups in the queries that wait for a read. The rest are lost letters.
const maxQueried = 1 << 20

type registry struct {
	waiting []registryQuery // for the next read
	queried int             // groups in those
	reading bool
}

type registryQuery struct {
	*mail.RegistryQuery
	came time.Duration
}

func (r *registry) add(q registryQuery) {
	if len(q.Groups) > 0 && r.queried < maxQueried {
		r.waiting, r.queried = append(r.waiting, q), r.queried+len(q.Groups)
	}
}

func (k *Keeper) heardQuery(q *mail.RegistryQuery) {
	// The catalog cannot be read while it rejoins. It is told the newest placement that the keeper has heard of.
	if i := slices.IndexFunc(q.Groups, func(id group.ID) bool { return k.byID[id].IsCatalog() }); i >= 0 {
		own, rest := *q, *q
		own.Groups, rest.Groups = q.Groups[i:i+1], slices.Concat(q.Groups[:i], q.Groups[i+1:])
		k.answerQueries([]registryQuery{{RegistryQuery: &own}}, []group.Group{k.byID[q.Groups[i]]})
		q = &rest
	}
	if k.registry.add(registryQuery{q, k.loop.Now()}); !k.registry.reading {
		k.registry.reading = true
		k.loop.Defer(k.readRegistry)
	}
}

func (k *Keeper) readRegistry() {
	r := &k.registry
	queries := r.waiting
	if *r = (registry{reading: len(queries) > 0}); !r.reading {
		return
	}
	var asked []group.ID
	for _, q := range queries {
		asked = append(asked, q.Groups...)
	}
	k.opt.Registry(asked, func(live []group.Group, err error) {
		if err != nil {
			// Workers repeat their queries, so only the latest are kept for the moment that the catalog is back.
			for _, q := range queries {
				if k.loop.Now()-q.came < health.Tick {
					r.add(q)
				}
			}
			k.loop.After(health.Retry, k.readRegistry)
			return
		}
		//guard:registry-is-read-after-query-has-come insert queries = append(queries, r.waiting...)
		k.answerQueries(queries, live)
		k.readRegistry()
	})
}

func (k *Keeper) answerQueries(queries []registryQuery, live []group.Group) {
	listed := make(map[group.ID]*group.Group, len(live))
	for i := range live {
		listed[live[i].ID] = &live[i]
	}
	for _, q := range queries {
		a := &mail.RegistryAnswer{Number: q.Number, Moved: map[group.ID]*group.Placement{}}
		for _, id := range q.Groups {
			if len(a.Moved) == mail.MaxMoved {
				k.out.Send(q.Slot.Address(), a)
				a.Live, a.NotLive = nil, nil
				clear(a.Moved)
			}
			g := listed[id]
			if g == nil {
				a.NotLive = append(a.NotLive, id)
				continue
			}
			if a.Live = append(a.Live, id); g.Generation() != 0 {
				a.Moved[id] = g.Placement()
			}
		}
		k.out.Send(q.Slot.Address(), a)
	}
}
