package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
)

// This file finds out whether a shard would go on confirming writes without some machines. That a machine answers says nothing
// of its folder, or of its link to the shard. So the shard itself has those that would stay save the marks that they hold.

const (
	// RehearsalPath is where, on a shard's control port, some hosts are posted. It answers why it would confirm no write without them, or "".
	RehearsalPath = "/v1/progress/rehearsal"
	// rehearsalPatience is how long the machines have for that.
	rehearsalPatience = 3 * rollback.Longest / 2
)

// rehearse returns an error unless each of the shard's panels has just done its part without some hosts.
func (l *lookout) rehearse(ctx context.Context, without []string) error {
	ctx, cancel := context.WithTimeout(ctx, rehearsalPatience)
	defer cancel()
	l.mu.Lock()
	panels, given := l.owed, l.given.Load()
	l.mu.Unlock()
	if !slices.ContainsFunc(panels, func(p rollback.Panel) bool { return p.Silent(isIn(without)) < len(p.Witnesses) }) {
		return nil
	}
	//guard:rehearsal-finds-stand-ins-for-own-folder false
	if !canSave(ctx, given.Home) {
		panels = slices.Concat(panels, standInsFor(panels, given.Seeds))
	}
	for _, p := range panels {
		if saved := l.savers(ctx, p, without); !p.IsMet(isIn(saved)) {
			lacking := slices.DeleteFunc(slices.Clone(p.Witnesses), isIn(slices.Concat(saved, without)))
			why := fmt.Sprintf("it confirms a write only once %d of %v have saved it too, and %d would", p.Need, p.Witnesses, len(saved))
			if len(lacking) > 0 {
				why += fmt.Sprintf(": it cannot reach %v, or their data folders cannot be written", lacking)
			}
			return errors.New(why)
		}
	}
	return nil
}

// savers returns some of a panel that have just saved, as soon as they are enough. It asks more than it needs only if one fails or is late.
func (l *lookout) savers(ctx context.Context, p rollback.Panel, without []string) (saved []string) {
	given, run := l.given.Load(), l.told.Load().last()
	// It names no mark, so it changes nothing that a machine holds.
	q := rollback.Question{Duty: rollback.ToSave, Standings: []rollback.Standing{{Shard: l.d.cfg.Number, Run: run.Boot, Count: run.Count}}}
	l.mu.Lock()
	machines := slices.Concat(toAsk(given.Others), l.rest)
	l.mu.Unlock()
	var unasked []rollback.Machine
	for _, host := range p.Witnesses {
		if i := slices.IndexFunc(machines, func(m rollback.Machine) bool { return m.Host == host }); i >= 0 && !slices.Contains(without, host) {
			unasked = append(unasked, machines[i])
		}
	}
	replies, late := make(chan reply[rollback.Answer], len(unasked)), time.After(rollback.Late)
	for underWay, wanted := 0, max(p.Need, 1); !p.IsMet(isIn(saved)); {
		for ; len(unasked) > 0 && underWay < max(wanted-len(saved), 1); unasked, underWay = unasked[1:], underWay+1 {
			to := unasked[0]
			go func() {
				a, err := callAny(ctx, l.d.others, l.addressesOf(to, q.Duty), q)
				replies <- reply[rollback.Answer]{to.Host, a, err}
			}()
		}
		if underWay == 0 {
			break
		}
		select {
		case <-late:
			wanted = len(p.Witnesses)
		case r := <-replies:
			//guard:rehearsal-counts-only-machines-that-save r.succeeded() => true
			if underWay--; r.succeeded() {
				saved = append(saved, r.host)
			}
		}
	}
	return saved
}

// canSave reports whether the file of marks in a data folder can be synced. It waits a third of the rehearsal's time at most.
func canSave(ctx context.Context, folder string) bool {
	outcome := make(chan error, 1)
	go func() {
		var f markFile
		defer f.close()
		outcome <- f.save(folder)
	}()
	select {
	case err := <-outcome:
		return err == nil
	case <-time.After(rehearsalPatience / 3):
	case <-ctx.Done():
	}
	return false
}

func isIn(hosts []string) func(string) bool {
	return func(host string) bool { return slices.Contains(hosts, host) }
}
