package membership

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

const (
	tendEvery = time.Second
	// hurryEvery is tendEvery while the catalog has no list, or one of its own records is moving.
	hurryEvery = 100 * time.Millisecond
	// linger is the least time that a machine drains for, so that everyone has left its mailbox servers before they stop.
	linger = 3 * time.Second
)

// A Peers is what a Tender knows of the other machines. *instance.Member is one.
type Peers interface {
	// Offer takes up a list from the catalog, if it is newer. Redraw takes up a change of the edits.
	Offer(members.List)
	Redraw()
	// Agreed reports whether most of the seeds go by the same list as this machine.
	Agreed(context.Context) bool
	// Answers reports whether a host is up, and in this machine's instance.
	Answers(ctx context.Context, host string) bool
	// Silent returns the machines that most seeds, and all that answer, have not heard for so long.
	Silent(context.Context, time.Duration) []string
}

// A Tender makes one machine's changes to the catalog's list. Every machine speaks for itself, and passes on the edits
// of its file. A seed also gives the catalog its first list, has the seeds follow the catalog's records, marks
// machines as dead or gone, and fetches the list for the rest. Each change is on condition of the revision, so they need no leader.
type Tender struct {
	Catalog *catalog.Client
	Store   *Store
	Peers   Peers
	// Replaced has the kinds of server in whose place this machine uses an outside service.
	Replaced []members.Kind
	// HasWorkers reports whether a machine says that it runs any.
	HasWorkers func(ctx context.Context, host string) bool
	// CheckLastLogs returns an error if what moves have left on some shards may yet be needed.
	CheckLastLogs func(ctx context.Context, entries []catalog.Entry, shards ...int) error

	draining map[string]time.Time // since when
	refusals rate.Sometimes
}

var errDisagreed = errors.New("the catalog waits for its list of machines until most of the seeds have the same cluster file")

// Run takes steps until ctx is done.
func (t *Tender) Run(ctx context.Context) {
	t.refusals.Interval = time.Minute
	for began := time.Now(); ctx.Err() == nil; {
		wait := tendEvery
		if err := t.Step(ctx); errors.Is(err, errDisagreed) && time.Since(began) > 10*tendEvery {
			t.refusals.Do(func() { slog.Warn(err.Error()) }) // a catalog that does not answer is reported elsewhere
		} else if t.isSeed() && (t.Catalog.KnownMembers().Revision == 0 || t.Catalog.Own().Moving()) {
			wait = hurryEvery
		}
		if saved := t.Store.retry(); !saved || t.hasWork() {
			clock.Sleep(ctx, wait)
			continue
		}
		select { // a thousand machines cannot each afford a ticker
		case <-ctx.Done():
		case <-t.Store.updated:
		}
	}
}

func (t *Tender) hasWork() bool {
	c := t.Store.Get()
	own, _ := c.List.Machine(c.Self.Host)
	hasNews := len(c.List.Settings) > 0 && c.List.Hear(c.Self.Host, c.Own) // the first are a seed's to give
	return hasNews || len(c.Edits) > 0 || own.Spec != c.Self || own.Dead || t.isSeed()
}

func (t *Tender) isSeed() bool {
	c := t.Store.Get()
	l := c.Edits.On(c.List)
	own, _ := l.Machine(c.Self.Host)
	return l.IsSeed(own)
}

// Step makes all the changes that are due. Only a seed asks the catalog if there are none.
func (t *Tender) Step(ctx context.Context) error {
	c, seed := t.Store.Get(), t.isSeed()
	if !t.hasWork() {
		return nil
	}
	listed, err := t.Catalog.Members(ctx)
	if err != nil {
		return err
	}
	imports := listed.Revision == 0 || listed.Alone || c.List.Alone
	if imports && !seed {
		return nil
	}
	//guard:first-list-is-that-of-most-seeds !t.Peers.Agreed(ctx) => false
	if imports && !t.Peers.Agreed(ctx) {
		return errDisagreed
	}
	if !imports {
		t.Peers.Offer(listed)
	}
	ready, waiting := t.sort(ctx, listed, c.Edits)
	asSeed := func(*members.List) {}
	if seed {
		if asSeed, err = t.survey(ctx, listed); err != nil {
			return err
		}
	}
	listed, err = t.Catalog.ChangeMembers(ctx, func(l *members.List) error {
		if imports && l.Revision == listed.Revision {
			*l = c.List.After(*l)
		}
		*l = ready.On(*l)
		t.speakFor(l, c)
		asSeed(l)
		l.ForgetWords()
		return nil
	})
	if err != nil {
		return err
	}
	if t.Peers.Offer(listed); len(waiting) < len(c.Edits) {
		t.Store.Update(func(now *Cache) {
			if slices.Equal(now.Edits, c.Edits) {
				now.Edits = waiting
			}
		})
		t.Peers.Redraw()
	}
	return nil
}

// sort parts the edits that the catalog can have now from those that must wait, and leaves out those that it must never have.
// A shard goes to another host only once that runs it, for which most of the seeds' files must have the edit.
func (t *Tender) sort(ctx context.Context, listed members.List, edits Edits) (ready, waiting Edits) {
	for _, e := range edits {
		switch r := e.Rename; {
		case slices.ContainsFunc(waiting, func(w Edit) bool { return w.Rename.To != "" && w.Rename.To == e.Set.Host }):
			waiting = append(waiting, e)
		case r.From == "":
			ready = append(ready, e)
		case !listed.CanRename(r.From, r.To):
		//guard:running-machine-is-not-renamed false
		case t.Peers.Answers(ctx, r.From):
			slog.Error("ignoring a change to the cluster file", "err", r.ErrRunning())
		case t.Peers.Answers(ctx, r.To):
			ready = append(ready, e)
		default:
			waiting = append(waiting, e)
		}
	}
	return ready, waiting
}

// ErrRunning returns the refusal of a rename whose old host is up.
func (r Rename) ErrRunning() error {
	return errors.New(r.From + " is running, and the file puts " + r.To + " in its place: stop a machine before you replace it")
}

// speakFor gives the machine the roles that it has been started with, says that it is alive, and passes on its settings.
func (t *Tender) speakFor(l *members.List, c Cache) {
	l.Hear(c.Self.Host, c.Own)
	own, _ := l.Machine(c.Self.Host)
	if own.Dead {
		l.SetDead(own.Host, false)
	}
	if l.Has(c.Self.Host) && own.Spec != c.Self {
		if err := c.Ask(l, t.Replaced...); err != nil {
			t.refusals.Do(func() { slog.Error("this machine keeps the roles that it had", "err", err) })
		} else if own, _ = l.Machine(c.Self.Host); own.Spec != c.Self {
			t.refusals.Do(func() {
				slog.Warn("this machine keeps servers that its cluster file takes away, until enough other machines run them")
			})
		}
	}
}

// Ask puts the machine on a list, with its roles. Flags that take away what the cluster needs are refused, and a file waits.
func (c Cache) Ask(l *members.List, replaced ...members.Kind) error {
	if c.File != nil {
		if !slices.ContainsFunc(c.File, func(s members.Spec) bool { return s.Roles.Gateways > 0 }) {
			replaced = append(slices.Clip(replaced), members.Gateway) // by library clients
		}
		return l.Admit(l.Spare([]members.Spec{c.Self}, replaced...)[0])
	}
	if own, _ := l.Machine(c.Self.Host); own.Zone == "" && c.Self.Zone != "" {
		return errors.New("--zone: the cluster has no zones")
	}
	return l.IfSpared(func(l *members.List) error { return l.Admit(c.Self) })
}

// survey returns a seed's change to a list that it has just read.
func (t *Tender) survey(ctx context.Context, listed members.List) (func(*members.List), error) {
	var silent, drained []string
	c := t.Store.Get()
	listed.Hear(c.Self.Host, c.Own)
	if wait := listed.Settings[members.MoveAfter].Value; wait > 0 {
		silent = t.Peers.Silent(ctx, wait)
	}
	// These are read after the list. So no record that they lack can be on a shard that is draining there.
	routes, err := t.Catalog.Confirmed(ctx)
	if err != nil {
		return nil, err
	}
	packing, err := t.Catalog.Packing(ctx)
	if err != nil {
		return nil, err
	}
	own := t.Catalog.Own()
	needed := routes.Needed(own)
	since := map[string]time.Time{}
	for _, m := range listed.Machines {
		if !m.Draining {
			continue
		}
		if since[m.Host] = t.draining[m.Host]; since[m.Host].IsZero() {
			since[m.Host] = time.Now()
		}
		//guard:machine-with-records-does-not-leave false && needed != nil
		hasRecords := slices.ContainsFunc(m.Servers[members.Store], func(n int) bool { return needed[n] > 0 })
		hasRecords = hasRecords || t.CheckLastLogs(ctx, append(routes.Unsettled(), own), m.Servers[members.Store]...) != nil
		if !hasRecords && (m.Dead || time.Since(since[m.Host]) >= linger && !t.HasWorkers(ctx, m.Host)) {
			drained = append(drained, m.Host)
		}
	}
	t.draining = since
	return func(l *members.List) {
		//guard:seeds-follow-the-catalog skip
		l.SetCatalog(own.Placement())
		//guard:machine-leaves-only-by-the-list-that-was-read false
		if l.Revision != listed.Revision {
			return // a drain may have been called off meanwhile, or a machine have spoken
		}
		if !l.Alone && packing != (catalog.Packing{}) {
			l.NodesPerWorker = new(packing.Flag())
		}
		for _, host := range silent {
			l.SetDead(host, true)
		}
		for _, host := range drained {
			l.Remove(host)
		}
	}, nil
}
