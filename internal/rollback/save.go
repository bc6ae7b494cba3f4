package rollback

import (
	"math"
	"slices"
	"time"
)

// This file has marks saved. Its times say only when, and who is asked.

const (
	// toldAtOnce is the fewest prompt witnesses that are asked to save a mark. That is every other seed, for a seed's shard.
	toldAtOnce = 4
	// maxOwed is how many marks a witness may leave unanswered, and still count as prompt.
	maxOwed = 4
)

// A witness is what a shard knows of the marks that a machine has.
type witness struct {
	holds, given Mark // the last that it is known to hold, and that it has been asked about
	saved        Step
	number       int  // among those that have ever been asked to save, from 1
	told, called Step // the last that it has been asked to save, by any means and by a call
	owed         int  // how often, since it last answered
	calling      bool
	rungAt       time.Duration // when it was last called to save
}

// learn is told what a machine has found against a mark.
func (w *witness) learn(asked Mark, f Finding) {
	if f.High.Step != 0 {
		asked = f.High
	}
	w.holds = asked
}

type saving struct {
	panels    []Panel
	number    uint64  // of a question, less that of its witness
	witnesses []*peer // by number

	told, cleared Step
	next          time.Duration // when another mark may be told
	toldAt        time.Duration // when the witnesses began to owe an answer, or were last all told
	spreadAt      time.Duration // when every machine is to hear of the last, or never once it has been
	since         time.Duration // when an answer began to wait for the oldest mark that is not clear
	awaited       Step          // that mark's

	atHome   Step
	homeBusy bool
}

// SavedBy names the panels, each of which must save every mark from now on. A mark that is clear stays so.
func (a *Asker) SavedBy(panels ...Panel) {
	a.panels = panels
	a.settle()
}

// SavedAtHome is told that the machine's own folder has saved a step, or else zero.
func (a *Asker) SavedAtHome(s Step) {
	a.atHome, a.homeBusy = max(a.atHome, s), false
	a.settle()
}

// Lagging returns the witnesses that owe a save, of a panel that lacks some.
func (a *Asker) Lagging() []string {
	for _, p := range a.panels {
		hosts := slices.DeleteFunc(slices.Clone(p.Witnesses), func(host string) bool {
			o := a.witnessAt(host)
			return o != nil && o.saved > a.saving.cleared
		})
		if len(p.Witnesses)-len(hosts) < p.Need {
			return hosts
		}
		if p.Ranked > 0 && a.savedBy(p.Witnesses[:p.Ranked], 1) <= a.saving.cleared {
			return p.Witnesses[:p.Ranked]
		}
	}
	return nil
}

func (a *Asker) tendSaves(now time.Duration, wanted Step) (again time.Duration) {
	v := &a.saving
	if v.awaited <= v.cleared {
		v.awaited, v.since, v.toldAt = wanted, now, now
	}
	if wanted <= v.cleared || a.fate != Serves || v.panels == nil {
		return Longest
	}
	//guard:run-takes-no-step-before-its-first-count a.own.Count == 0 => false
	if a.mark.Step <= v.cleared || a.own.Count == 0 {
		v.toldAt = now // the witnesses are not late for the time that the store takes
		return saves.again
	}
	// The pause grows while the tries lead to nothing.
	late := now-v.toldAt >= max(saves.again+a.Pause(), min((now-v.since)/8, Late))
	if late || wanted > v.told && a.mark.Step > v.told && now >= v.next {
		a.tell(now, late)
	}
	if !v.homeBusy && v.atHome < v.told {
		v.homeBusy = true
		a.shard.SaveAtHome(a.standing(a.past.last(4)...)[0])
	}
	return 0
}

// tell asks the first few witnesses of each panel to save the last mark, or all of them.
func (a *Asker) tell(now time.Duration, all bool) {
	v := &a.saving
	var to []*peer
	for _, p := range v.panels {
		prompt := 0
		for _, host := range p.Witnesses {
			if !all && prompt >= max(p.Need, toldAtOnce) {
				break
			}
			o := a.witnessAt(host)
			if o == nil {
				continue
			}
			if o.owed < maxOwed {
				prompt++
			}
			if !slices.Contains(to, o) {
				to = append(to, o)
			}
		}
	}
	// No answer waits for these. But a gateway that passes one on then has a machine that knows of its mark.
	for _, o := range a.members {
		//guard:gateways-machine-is-told-of-each-mark false
		if o.Gateway && len(a.seats) == 0 && !slices.Contains(to, o) {
			to = append(to, o)
		}
	}
	if a.mark.Step > v.told {
		v.spreadAt = now + spreadAfter
	}
	if v.told = a.mark.Step; all {
		v.toldAt = now
	}
	if len(to) > 0 {
		// Each answer waits for a census too. Saves that are a small part of that apart hardly hold it up.
		v.next = now + max(saves.after(a.circle.Shards), min(a.petitioning.took/3, a.censusGap()), a.Pause()/2)
	}
	q := Question{Duty: ToSave, Standings: a.standingFor(to...)}
	for _, o := range to {
		if o.saved < v.told {
			a.askToSave(now, o, q, all)
		}
	}
}

// tendSpread has the last mark go round, though no call follows it. Any machine may be the only one to keep it through a power cut.
func (a *Asker) tendSpread(now time.Duration) (again time.Duration) {
	v := &a.saving
	switch {
	//guard:last-mark-goes-round true
	case v.spreadAt == never || a.fate != Serves:
		return Longest
	case now < v.spreadAt:
		return v.spreadAt - now
	case len(a.seats) > 0:
		if a.petitioning.spread.Step < v.told {
			a.petition(now, a.petitioning.cleared)
		}
	default:
		if to := slices.DeleteFunc(slices.Clone(a.members), func(o *peer) bool { return o.given.Step >= v.told }); len(to) > 0 {
			a.ask(now, to)
		}
	}
	v.spreadAt = never
	return 0
}

func (a *Asker) askToSave(now time.Duration, o *peer, q Question, late bool) {
	if o.number == 0 {
		a.witnesses = append(a.witnesses, o)
		o.number, o.rungAt = len(a.witnesses), never
	}
	q.Number, o.told, o.owed = a.saving.number+uint64(o.number), q.Standings[0].Mark.Step, o.owed+1
	a.post.Send(o.Machine, &q, o.isUnheard(now))
	if o.isUnheard(now) && (o.served > 0 && !o.calling || late && o.owed > 1 && now-o.rungAt >= looks.patience) {
		o.calling, o.called, o.rungAt = true, o.told, now
		a.post.Call(o.Machine, q)
	}
}

// witnessAt returns nil for a machine that is not called. One of an earlier panel may have left the circle.
func (a *Asker) witnessAt(host string) *peer {
	o, known := a.byHost[host]
	if !known {
		if i := slices.IndexFunc(a.circle.Rest, func(m Machine) bool { return m.Host == host }); i >= 0 {
			o = a.peer(a.circle.Rest[i])
		}
		a.byHost[host] = o
	}
	return o
}

// witnessOf returns the machine that was asked to save under a number, or nil.
func (a *Asker) witnessOf(number uint64) *peer {
	if i := number - a.saving.number - 1; i < uint64(len(a.witnesses)) {
		return a.witnesses[i]
	}
	return nil
}

// hearSaved reports whether an answer is to such a question. It has been weighed.
func (a *Asker) hearSaved(now time.Duration, got *Answer, byCall bool) bool {
	o := a.witnessOf(got.Number)
	if o == nil || got.Run != a.own.Run || len(got.Findings) != 1 || a.fate != Serves {
		return o != nil
	}
	if o.heardBy(now, now-Longest, byCall); byCall {
		o.calling, o.served = false, max(o.served, min(o.calls, 1))
	}
	held := o.holds
	o.learn(got.Saved, got.Findings[0])
	o.owed, o.saved = 0, max(o.saved, got.Saved.Step)
	a.settle()
	// It has kept a mark that the question did not name, or datagrams do not reach it and it has missed one.
	if o.saved < o.told && (got.Saved.Step == 0 && o.holds != held || byCall && o.called < o.told) {
		a.askToSave(now, o, Question{Duty: ToSave, Standings: a.standingFor(o)}, false)
	}
	return true
}

// settle clears the last step that home and every panel have saved.
func (a *Asker) settle() {
	if a.panels == nil {
		return
	}
	//guard:step-is-saved-at-home-too a.atHome => a.mark.Step
	clear := a.atHome
	//guard:old-panel-saves-marks-until-it-has-handed-over a.panels => a.panels[len(a.panels)-1:]
	for _, p := range a.panels {
		clear = min(clear, a.savedBy(p.Witnesses, p.Need))
	}
	//guard:machine-that-disk-waits-for-saves-each-mark false
	if p := a.panels[len(a.panels)-1]; p.Ranked > 0 {
		clear = min(clear, a.savedBy(p.Witnesses[:p.Ranked], 1))
	}
	a.saving.cleared = max(a.saving.cleared, clear)
}

// savedBy returns the last step that so many of some machines have saved.
func (a *Asker) savedBy(hosts []string, need int) Step {
	saved := make([]Step, 0, MostMachines)
	for _, host := range hosts {
		if o := a.witnessAt(host); o != nil {
			saved = append(saved, o.saved)
		}
	}
	slices.Sort(saved)
	//guard:step-is-saved-by-another-machine insert need--
	switch {
	case need > len(saved):
		return 0
	case need > 0:
		return saved[len(saved)-need]
	}
	return math.MaxUint64
}
