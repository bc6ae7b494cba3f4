package streams

import "slices"

// A backup copies each group at a moment of its own. A fork that is made between two of those could be in the backup
// without the bytes that it inherits. So a backup pauses pins in every group until it has fixed all its moments.
// A fork that it has was then pinned before the first of them.

const (
	// pauseLasts is in milliseconds. It frees the forks from a backup that has died.
	pauseLasts = 30_000
	// pauseIndexes is more than a group uses in that time, and fewer than a restore skips: the backup holds its own pause.
	pauseIndexes = 1 << 19
	maxPauses    = 64
)

type pause struct {
	Token, Index uint64
	Until        int64
}

func (p *pause) fields(c *coder) {
	number(c, &p.Token)
	number(c, &p.Index)
	number(c, &p.Until)
}

func pauseList(all *[]pause, c *coder) { list(c, all, maxPauses, (*pause).fields) }

// pauses returns those that hold.
func (c *change) pauses() []pause {
	all, _ := get(c.tx, pauseKey, pauseList)
	return slices.DeleteFunc(all, func(p pause) bool { return c.tx.Reached(p.Until) || c.tx.Index()-p.Index > pauseIndexes })
}

func (c *change) pause() Verdict {
	all := append(c.pauses(), pause{c.Origin.Token, c.tx.Index(), c.tx.Now() + pauseLasts})
	if len(all) > maxPauses {
		return Paused
	}
	put(c.tx, pauseKey, &all, pauseList)
	return Done
}

// resume returns Done only if the pause has held until now.
func (c *change) resume() Verdict {
	all := c.pauses()
	i := slices.IndexFunc(all, func(p pause) bool { return p.Token == c.Origin.Token })
	if i < 0 {
		return Lapsed
	}
	if all = slices.Delete(all, i, i+1); len(all) == 0 {
		c.tx.Delete(pauseKey)
	} else {
		put(c.tx, pauseKey, &all, pauseList)
	}
	return Done
}
