package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// outdated names the backups that are not to be kept. Of those within keep, all of the last hour
// stay, the first of each hour for a day, and the first of each day. So does the latest. Where
// any of those is partial, the first or latest that is not stays too.
func outdated(all []Listed, keep time.Duration, now time.Time, watched time.Duration, isWhole func(Listed) bool) map[string]bool {
	type period struct {
		start  time.Time
		length time.Duration
	}
	names, hasWhole := map[string]bool{}, map[period]bool{} // the latter has each period with a backup that stays
	longest := max(time.Hour, min(keep, 48*time.Hour))
	latestWhole, ages := "", agesOf(all, longest, now, watched)
	amongAll, amongHourly := agesOf(all, time.Hour, now, 0), agesOf(all, 2*time.Hour, now, 0)
	for i, b := range all {
		age, whole := ages[i], isWhole(b)
		hour, day := period{b.Began.Truncate(time.Hour), time.Hour}, period{b.Began.Truncate(24 * time.Hour), 24 * time.Hour}
		isFirstOf := func(p period) bool {
			wholeBefore, anyBefore := hasWhole[p]
			return !anyBefore || whole && !wholeBefore
		}
		kept := keep > 0 && age <= keep && (amongAll[i] <= time.Hour || isFirstOf(day) || amongHourly[i] <= 24*time.Hour && isFirstOf(hour))
		if kept {
			hasWhole[hour], hasWhole[day] = hasWhole[hour] || whole, hasWhole[day] || whole
		}
		if whole {
			latestWhole = b.Name
		}
		if !kept && i < len(all)-1 {
			names[b.Name] = true
		}
	}
	delete(names, latestWhole)
	return names
}

// agesOf returns how old the backups count as. A lapse does not count: a gap beyond the longest that thinning leaves at its age, and over twice
// as long as most near it. It is a leap of the clock or an outage, and after either the backups from before are wanted most.
// But the gap since the latest counts for as long as it has been watched, or what was erased would stay while backups fail.
func agesOf(all []Listed, longest time.Duration, now time.Time, watched time.Duration) []time.Duration {
	gaps := make([]time.Duration, len(all)) // gaps[i] follows all[i]
	for i, b := range slices.Backward(all) {
		gaps[i], now = now.Sub(b.Began), b.Began
	}
	ages, age := make([]time.Duration, len(all)), time.Duration(0)
	for i := range slices.Backward(all) {
		near := slices.Concat(gaps[max(i-3, 0):i], gaps[i+1:min(i+4, len(gaps))])
		slices.Sort(near)
		//guard:lapse-ages-no-backup true
		if gap := gaps[i]; gap <= min(longest, thinnedGap(age)) || len(near) > 0 && gap <= 2*near[len(near)/2] {
			age += max(gap, 0)
		} else if i == len(all)-1 {
			age += min(gap, watched)
		}
		ages[i] = age
	}
	return ages
}

// thinnedGap returns the longest gap that thinning leaves before a backup of an age.
func thinnedGap(age time.Duration) time.Duration {
	switch {
	case age < time.Hour/2:
		return time.Hour
	case age < 22*time.Hour:
		return 2 * time.Hour
	}
	return 48 * time.Hour
}

// Prune thins out a series, as outdated says, and returns how many backups it has removed. Whatever only
// those had is then in no file. It may run beside any other command, and be cut short anywhere.
func Prune(ctx context.Context, where string, o Options) (removed int, _ error) {
	series, err := locate(ctx, where)
	if err != nil {
		return 0, err
	}
	return prune(ctx, series, o)
}

func prune(ctx context.Context, series place, o Options) (removed int, _ error) {
	return pruneWatched(ctx, series, o, 0)
}

// pruneWatched is for a process that has itself seen so much time pass with no new backup.
func pruneWatched(ctx context.Context, series place, o Options, watched time.Duration) (removed int, _ error) {
	err := series.visit(ctx, func(ctx context.Context, series place) (err error) {
		removed, err = removeOutdated(ctx, series, o, watched)
		return err
	})
	return removed, err
}

func removeOutdated(ctx context.Context, series place, o Options, watched time.Duration) (removed int, _ error) {
	if _, err := list(series); err != nil {
		return 0, err
	}
	unlock, err := series.lock(ctx, pruningFile, syscall.LOCK_EX)
	if err != nil {
		return 0, err
	}
	defer unlock()
	all, err := list(series)
	if err != nil {
		return 0, err
	}
	limit, now, spoilt := o.limiter(), time.Now(), map[string]bool{}
	for {
		doomed := outdated(all, o.Keep, now, watched, func(b Listed) bool {
			m, err := b.Manifest()
			return err == nil && m.Incomplete() == nil && !spoilt[b.Name]
		})
		if !noteSpoilt(ctx, all, doomed, limit, spoilt) {
			return remove(ctx, series, limit, doomed)
		}
	}
}

// noteSpoilt reads each dump that is to stay while a later full copy of its shard goes, since damage may have been the reason for that copy.
// If it has a flaw, so have all before that copy. It reports whether it has found more.
func noteSpoilt(ctx context.Context, all []Listed, doomed map[string]bool, limit *rate.Limiter, spoilt map[string]bool) bool {
	kept := -1
	for i, b := range all {
		if !doomed[b.Name] {
			kept = i
		}
		if kept < 0 || kept == i || spoilt[all[kept].Name] {
			continue
		}
		m, _ := all[kept].Manifest()
		isFull := make([]bool, len(m.Shards))
		eachShard(ctx, m.allShards(), 1, func(_ context.Context, shard int) error {
			later, err := openChain(b.dir, b.Name, shard, func(string) bool { return false })
			later.close()
			isFull[shard] = err == nil && later.Base == ""
			return nil
		})
		for _, shard := range m.allShards() {
			if !isFull[shard] {
				continue
			}
			c, err := openChain(all[kept].dir, all[kept].Name, shard, everyBase)
			if err == nil {
				err = c.check(ctx, limit)
			}
			if c.close(); err != nil && ctx.Err() == nil {
				for _, b := range all[kept:i] {
					spoilt[b.Name] = true
				}
				return true
			}
		}
	}
	return false
}

// A pruning is the removal of some backups.
type pruning struct {
	series, work place
	doomed       map[string]bool
	// flawed is the latest backup that was to stay, and has a flaw. It and all before it are left
	// as they are, since the flaw may have spared one of those.
	flawed string

	visiting sync.Mutex
	merges   int
}

func (p *pruning) removes(name string) bool {
	//guard:prune-spares-all-before-a-flaw && name > p.flawed => && true
	return p.doomed[name] && name > p.flawed
}

// remove frees the other backups of their need for some, and then removes those.
func remove(ctx context.Context, series place, limit *rate.Limiter, doomed map[string]bool) (removed int, flaws error) {
	work, clear, err := series.vault.scratch(series.path)
	p := &pruning{series: series, work: series.at(work), doomed: doomed}
	// A backup that is added meanwhile rests on an old one, if its shard has long been down.
	for done := len(doomed) == 0; !done && err == nil; {
		var at string
		var all []Listed
		if all, err = list(series); err != nil {
			break
		}
		at, err = p.eachSuccessor(ctx, all, func(c chain) error {
			if len(c.files) > 1 {
				return p.absorb(ctx, c, limit)
			}
			//guard:prune-reads-the-full-copy-that-it-relies-on c.check(ctx, limit) => nil
			return c.check(ctx, limit)
		})
		switch {
		case err == nil:
			removed, done, err = p.removeUnneeded(ctx)
		case errors.As(err, new(flaw)) && ctx.Err() == nil:
			p.flawed, flaws, err = at, fmt.Errorf("%s and all before it are left as they are: %w", at, err), nil
		}
	}
	return removed, cmp.Or(ctx.Err(), err, clear(), flaws)
}

// eachSuccessor visits the dumps that take the place of doomed ones. Each rests directly on some, and is in a chain with
// those, or is in the backup that comes next. After an error it returns the name of the backup that it had come to.
func (p *pruning) eachSuccessor(ctx context.Context, all []Listed, visit func(chain) error) (at string, _ error) {
	for i, b := range all {
		if p.doomed[b.Name] || b.Name <= p.flawed {
			continue
		}
		m, err := b.Manifest()
		if err != nil {
			return b.Name, flaw{-1, err}
		}
		err = eachShard(ctx, m.allShards(), maxChain, func(_ context.Context, shard int) error {
			c, err := openChain(b.dir, b.Name, shard, p.removes) // side by side, since a bucket is slow to answer
			defer c.close()
			if err != nil || len(c.files) == 1 && (i == 0 || !p.removes(all[i-1].Name)) {
				return err
			}
			p.visiting.Lock()
			defer p.visiting.Unlock()
			return visit(c)
		})
		if err != nil {
			return b.Name, err
		}
	}
	return "", nil
}

// absorb replaces a chain's first file with all of it, merged and read back.
func (p *pruning) absorb(ctx context.Context, c chain, limit *rate.Limiter) error {
	p.merges++
	path, work := c.files[0].at, p.work.join(strconv.Itoa(p.merges)) // no name is written twice
	merged := work.dump(c.Shard)
	m, err := readManifest(path.join(".."))
	if err != nil {
		return err
	}
	if err := writeDump(merged, c.label, func(w io.Writer) error { return c.merge(w, paced(ctx, limit)) }); err != nil {
		return err
	}
	if err := m.readBack(ctx, work, []int{c.Shard}); err != nil {
		return err
	}
	if err := p.series.vault.replace(p.series.path, merged.path, path.path); err != nil {
		return err
	}
	//guard:prune-reads-back-what-it-has-replaced nil
	return m.readBack(ctx, path.join(".."), []int{c.Shard}) // a bucket has made a copy
}

// removeUnneeded removes the doomed backups, and is done, unless another rests on one of them.
func (p *pruning) removeUnneeded(ctx context.Context) (removed int, done bool, _ error) {
	unlock, err := p.series.lock(ctx, readingFile, syscall.LOCK_EX)
	if err != nil {
		return 0, false, err
	}
	defer unlock()
	all, err := list(p.series)
	if err != nil {
		return 0, false, err
	}
	needed := false
	_, err = p.eachSuccessor(ctx, all, func(c chain) error { needed = needed || len(c.files) > 1; return nil })
	//guard:prune-removes-no-backup-that-another-needs err != nil
	if needed || err != nil {
		return 0, false, err
	}
	var names []string
	for _, b := range slices.Backward(all) { // so that those which are left are whole
		if p.removes(b.Name) {
			names = append(names, b.Name)
		}
	}
	removed, err = p.series.vault.withdraw(p.series.path, names)
	return removed, err == nil, err
}
