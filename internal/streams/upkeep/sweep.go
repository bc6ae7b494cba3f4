package upkeep

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/streams"
)

const (
	// Every is the time between two looks at a group.
	Every = 2 * time.Second
	// patience is for one round of a group's chores.
	patience = 30 * time.Second
	// failing is for how long a group's sweeps must fail to be a trouble. A change of leader takes less.
	failing = 15 * time.Second
)

// A Sweeper does the chores that forks leave behind, with no caller to prompt it.
type Sweeper struct {
	Groups
	// Lineage reads the catalog itself, and no copy.
	Lineage func(context.Context) (Lineage, error)
	// Idle reports whether a group is asleep, or does not exist. One that has chores wakes by itself.
	Idle func(ctx context.Context, group string) bool

	mu       sync.Mutex
	troubles [streams.Groups]error
}

// Run sweeps until ctx is done.
func (s *Sweeper) Run(ctx context.Context) {
	var all sync.WaitGroup
	for n := range streams.Groups {
		all.Go(func() {
			for well := time.Now(); clock.Sleep(ctx, Every); {
				err := s.sweep(ctx, n)
				if err == nil {
					well = time.Now()
				} else if time.Since(well) < failing {
					continue
				}
				s.mu.Lock()
				s.troubles[n] = err
				s.mu.Unlock()
			}
		})
	}
	all.Wait()
}

// Trouble returns why some group's sweeps keep failing, or nil.
func (s *Sweeper) Trouble() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.troubles[:]...)
}

func (s *Sweeper) sweep(ctx context.Context, n int) (err error) {
	for more := !s.Idle(ctx, names[n]); more && err == nil; {
		more, err = s.round(ctx, n)
	}
	return err
}

// round does some chores of each kind, and reports whether there were any.
func (s *Sweeper) round(ctx context.Context, n int) (found bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if a, err := s.ask(ctx, n, streams.Query{Kind: streams.Chores}); err != nil || a.Verdict != streams.Done {
		return false, err
	}
	return true, cmp.Or(s.ReleaseLapsed(ctx, n), s.checkDoubt(ctx, n), s.judgeRemains(ctx, n), ctx.Err())
}

// ReleaseLapsed releases some of a group's lapsed claims, and as a rule all.
func (g *Groups) ReleaseLapsed(ctx context.Context, n int) error {
	lapsed, err := g.ask(ctx, n, streams.Query{Kind: streams.Lapses})
	return cmp.Or(err, g.Release(ctx, n, lapsed.Entries...))
}

// Release unpins the sources of a group's claims that can no longer become forks, and then drops the claims.
func (g *Groups) Release(ctx context.Context, n int, claims ...streams.Entry) error {
	var releases errgroup.Group
	results := make([]streams.Result, len(claims))
	for i, claim := range claims {
		releases.Go(func() (err error) {
			if results[i], err = g.unpin(ctx, claim); err == nil {
				_, err = g.do(ctx, n, streams.Op{Verb: streams.Settle, Origin: streams.Origin{Token: claim.Token}})
			}
			return err
		})
	}
	err := releases.Wait()
	var followed [streams.Groups]bool
	for i, r := range results {
		if source := streams.GroupOf(claims[i].Path); err == nil && r.Lapses && !followed[source] { // it was a deleted fork, and has now gone
			followed[source], err = true, g.ReleaseLapsed(ctx, source)
		}
	}
	return err
}

func (g *Groups) unpin(ctx context.Context, pin streams.Entry) (streams.Result, error) {
	return g.do(ctx, streams.GroupOf(pin.Path), streams.Op{Verb: streams.Unpin, Path: pin.Path, Origin: streams.Origin{Token: pin.Token}})
}

// census asks every group for heirs. Their answers are final unless a group may yet go back to a time when it had others.
func (s *Sweeper) census(ctx context.Context, q streams.Query) (answers [streams.Groups]streams.Answer, final bool, err error) {
	before, err := s.Lineage(ctx)
	//guard:fork-that-may-come-back-keeps-its-source err != nil
	if err != nil || !before.Final {
		return answers, false, err
	}
	var asking errgroup.Group
	for n := range answers {
		asking.Go(func() (err error) {
			answers[n], err = s.ask(ctx, n, q)
			return err
		})
	}
	//guard:silent-group-may-have-forks err != nil => err != nil && false
	if err := asking.Wait(); err != nil {
		return answers, false, err
	}
	after, err := s.Lineage(ctx)
	return answers, after == before, err
}

// checkDoubt unpins one source whose forks have been lost, or vouches for them.
func (s *Sweeper) checkDoubt(ctx context.Context, n int) error {
	pins, err := s.ask(ctx, n, streams.Query{Kind: streams.Doubts})
	if len(pins.Entries) == 0 {
		return err
	}
	source := pins.Entries[0]
	answers, final, err := s.census(ctx, streams.Query{Kind: streams.Heirs, Path: source.Path, Segment: streams.Segment{Group: uint64(n), ID: source.Head.ID}})
	if err != nil {
		return err
	}
	if !final || slices.ContainsFunc(answers[:], func(a streams.Answer) bool { return a.Verdict == streams.Done }) {
		_, err = s.do(ctx, n, streams.Op{Verb: streams.Vouch, Path: source.Path})
		return err
	}
	for _, pin := range pins.Entries {
		if _, err := s.unpin(ctx, pin); err != nil {
			return err
		}
	}
	return nil
}

// judgeRemains is the only thing that lets go of bytes which a fork may have inherited.
func (s *Sweeper) judgeRemains(ctx context.Context, n int) error {
	due, err := s.ask(ctx, n, streams.Query{Kind: streams.DueRemains})
	if len(due.Remains) == 0 {
		return err
	}
	answers, final, err := s.census(ctx, streams.Query{Kind: streams.Inherited, Segment: streams.Segment{Group: uint64(n)}, Remains: due.Remains})
	if err != nil {
		return err
	}
	var ops []streams.Op
	for _, r := range due.Remains {
		op := streams.Op{Verb: streams.Free, Remains: r}
		//guard:remains-stay-for-a-fork-with-no-pin slices.Contains(a.Remains, r) => false
		if !final || slices.ContainsFunc(answers[:], func(a streams.Answer) bool { return slices.Contains(a.Remains, r) }) {
			op.Verb = streams.Keep
		}
		ops = append(ops, op)
	}
	_, err = s.do(ctx, n, ops...)
	return err
}
