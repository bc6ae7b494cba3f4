package sim

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/ferrybook/mayfly/internal/node"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// The checks in this file feed the committed log to the model, and compare with
// it what every node decides and what every client is told.

// clockSlack is how far from real time the contract lets a stamp be.
const clockSlack = 2 * time.Second

// pathRouteServes is missed by a run whose catalog is ruined before it has made a route.
const pathRouteServes = "a route commits a stamped entry"

type leadership struct {
	worker *instance
	who    node.Who
}

// Led, Committed, Decided and Reached make an instance a node.Trace.
func (k *instance) Led(who node.Who, term uint64) {
	w, r := k.w, k.w.members[who.Claim.Partition].route // which may be a predecessor
	w.say(k.name, "LEADS %s in term %d", r.Name, term)
	if l := r.leaders[term]; l != nil && *l != (leadership{k, who}) {
		w.fail(OneLeader, "%s and %s both lead %s in term %d", l.worker, k, r.Name, term)
	}
	w.count(electionWon, true)
	r.leaders[term] = &leadership{k, who}
	if term > r.term {
		r.leader, r.term = k, term
		if k.Slot.Crew.IsDynamicCrew() {
			r.dynamicCrew = k.Slot.Crew
		}
	}
	w.checkElection(r, term, who.Node)
	w.reach("an election is won")
	if who.Claim != r.member(who.Node).owner {
		w.reach("a zombie wins an election")
	}
	w.tempt(k.process, atLead)
}

func (k *instance) Committed(who node.Who, logIndex, term uint64, data []byte) {
	w, r := k.w, k.w.route(who.Group)
	if w.pastGivenUp {
		return
	}
	w.count(entryAppliedAgain, logIndex < uint64(len(r.log)))
	switch next := uint64(len(r.log)); {
	case logIndex == next:
		w.say(k.name, "COMMITS %s position %d of term %d", r.Name, logIndex, term)
		w.commit(r, wal.Entry{Term: term, Data: bytes.Clone(data)})
		if who.Claim != r.member(who.Node).owner {
			w.reach("a zombie commits")
		}
		if term != r.log[logIndex-1].Term {
			w.tempt(k.process, atFirstCommit)
		}
	case logIndex > next:
		w.fail(EqualLogs, "%s applies position %d of %s, and nobody has applied %d", k, logIndex, r.Name, next)
	case r.log[logIndex].Term != term || !bytes.Equal(r.log[logIndex].Data, data):
		w.fail(EqualLogs, "%s commits an entry of term %d at position %d of %s, in place of one of term %d",
			k, term, logIndex, r.Name, r.log[logIndex].Term)
	}
}

func (k *instance) Decided(who node.Who, logIndex uint64, i int, c state.Command, got state.Outcome) {
	w, r := k.w, k.w.route(who.Group)
	if w.pastGivenUp {
		return
	}
	if logIndex >= uint64(len(r.log)) || i >= len(r.log[logIndex].outcomes) {
		w.fail(EqualLogs, "%s decides command %d at position %d of %s, which was not committed", k, i, logIndex, r.Name)
		return
	}
	w.count(commandDecided, true)
	w.count(repeatDecided, got.Status == state.Decided && got.Index <= r.log[logIndex-1].after.index)
	switch want := r.log[logIndex].outcomes[i]; {
	case same(got, want):
	case got.Status == state.Decided && (want.Status != state.Decided || got.Index > want.Index):
		w.fail(AtMostOnce, "%s carries out %s/%s at index %d; the model says %+v", k, c.Scope, c.ID, got.Index, want)
	default:
		w.fail(EqualState, "%s decides %s/%s as %+v; the model says %+v", k, c.Scope, c.ID, got, want)
	}
}

func (k *instance) Reached(who node.Who, path string) {
	if k.noteFewClocks(k.w.route(who.Group), path) {
		return
	}
	if r := k.w.route(who.Group); path == "a group client knows of an entry that the log lacks" && !r.ruined {
		k.w.fail(Survival, "%s gives up its record on a group client's word, and %s has lost nothing", k, r.Name)
	}
	if path == node.PathAsksTime || path == node.PathCued {
		k.w.noteRound(k.w.route(who.Group))
	}
	k.w.say(k.name, "%s", path)
	k.w.reach(path)
	if path == node.PathProves {
		k.w.tempt(k.process, atConfirm)
		return
	}
	k.w.tempt(k.process, atRarePath)
}

// commit takes the model through the next entry of the log.
func (w *world) commit(r *route, e wal.Entry) {
	b, err := state.DecodeBatch(e.Data)
	if err != nil {
		w.fail(EqualLogs, "a committed entry of %s does not decode: %v", r.Name, err)
	}
	m := r.latest()
	m = m.tick(m.index, m.at)
	m.machine, m.version = r.machineIn(e.Term), max(m.version, b.Version)
	at := max(m.at, b.Stamp)
	w.count(stampedByWrongClocks, at > 0 && w.timely(r) && (w.wrongClocks(r) > 0 || w.gatewayClock().wrong))
	if ahead := time.Duration(at-genesis)*ms - w.now; at > 0 && ahead > clockSlack && w.timely(r) {
		w.fail(LoggedTime, "the time of %s is dragged %v ahead", r.Name, ahead)
	}
	if l := b.ClockLeap; l.From != l.To {
		by := time.Duration(l.To-l.From) * ms
		missed := w.uptimeLost > 0 && by <= w.uptimeLost+clockSlack
		if by > 0 && !missed && !w.mayHideFreeze(r, b) && w.wrongClocks(r) == 0 {
			w.fail(LoggedTime, "%s puts deadlines off by %v, and no clock has leapt by over %v", r.Name, by, w.uptimeLost)
		}
		m.leap(l)
	}
	w.checkLeap(r, e.Term, b)
	if b.Stamp != 0 && r.Number != group.Catalog.Number {
		w.reach(pathRouteServes)
	}
	var outcomes []state.Outcome
	for _, c := range b.Commands {
		next, o := m.tick(m.index+1, at).apply(c)
		w.checkMessages(r, m, next, c, o)
		if next.decided > m.decided {
			r.decisions = append(r.decisions, next.scope(c.Scope).last.Decision)
			if w.plan.journeys {
				w.checkJourneys(next, &next.scope(c.Scope).last.Decision)
			}
			if w.plan.line && r.Number != group.Catalog.Number {
				w.checkLine(r, next, &next.scope(c.Scope).last.Decision)
			}
		} else {
			w.reach("a command is logged again, or too late")
		}
		m, outcomes, r.models = next, append(outcomes, o), append(r.models, next)
	}
	if len(b.Commands) == 0 && b.Stamp != 0 {
		w.reach("a tick is logged")
		m = m.tick(max(m.index+1, b.Leap()), at)
		r.models = append(r.models, m)
	}
	if b.Stamp == 0 {
		r.latest().leaps = m.leaps // which changes no answer before the next stamp
	}
	r.log = append(r.log, entry{e, outcomes, m})
	w.checkSurvival(r)
}

// checkLeap lets an index be skipped only up to a floor that a group has been given, or that of the entry's own term.
func (w *world) checkLeap(r *route, term uint64, b state.Batch) {
	to := b.Leap()
	if to != 0 && (to <= r.latest().index || to != state.Floor(term) && !slices.Contains(w.floors, to)) {
		w.fail(EqualLogs, "the index of %s leaps from %d to %d in term %d for no reason", r.Name, r.latest().index, to, term)
	}
}

// checkIndexIsNew sees that a write after an accepted loss gets no index that was given out before.
func (w *world) checkIndexIsNew(op *operation) {
	r, got := op.route, op.outcome
	if r.acceptedAt == 0 || op.beganAt < r.acceptedAt || op.Verb != mail.Write || got.Status != state.Decided {
		return
	}
	if _, isOld := r.firstOutcome(op.Command); !isOld && got.Index <= r.latest().index {
		w.fail(EqualLogs, "after an accepted loss %v gets index %d, and %d had been given out", op, got.Index, r.latest().index)
	}
}

// checkAnswer is told of each answer that a client gets.
func (w *world) checkAnswer(op *operation) {
	r, got := op.route, op.outcome
	if r.succeeded {
		w.fail(OneHistory, "%v is answered by a group whose successor was live before it began", op)
		return
	}
	if w.pastGivenUp {
		w.checkIndexIsNew(op)
		return
	}
	if op.lists() {
		w.checkHistory(op)
		return
	}
	var want state.Outcome
	switch {
	case got.Status == state.Retired:
		want = r.latest().query(op.Command)
	case got.Status == state.Expired:
		if w.reach("an ID has expired"); op.Expires != 0 && op.Expires <= r.latest().at {
			want = got
		}
	case got.Status == state.Failed:
		if !w.timely(r) && op.expiresTooFarAhead() {
			want = got
		}
	case op.Verb == mail.Write && got.Status == state.Reused:
		if d := r.latest().recall(op.Command); d != nil && !bytes.Equal(d.Body, op.Body) {
			want = got
		}
	case op.Verb == mail.Write:
		want, _ = r.firstOutcome(op.Command)
	case modelAt(r.models, got.Index).index == got.Index:
		want = modelAt(r.models, got.Index).query(op.Command)
	}
	w.count(writeAnswered, got.Status == state.Decided && op.Verb == mail.Write)
	w.count(readAnswered, got.Status == state.Decided && op.Verb == mail.Read)
	w.count(keyReused, got.Status == state.Reused)
	w.count(scopeRetired, got.Status == state.Retired)
	if !same(got, want) {
		w.fail(Answer, "%v is answered %+v; the model says %+v", op, got, want)
		return
	}
	if got.Status == state.Decided && op.Verb == mail.Write {
		w.checkReplies(op)
		w.checkTrip(op)
	}
	if got.Status != state.Decided || op.repeat || !w.timely(r) {
		return
	}
	passed := genesis + (op.beganAt - clockSlack).Milliseconds()
	w.count(writeStamped, op.Verb == mail.Write)
	w.count(readOfOldTime, op.Verb == mail.Read && got.At < passed)
	if op.Verb == mail.Write && got.At < passed {
		w.fail(LoggedTime, "%v is stamped %v before it began", op, time.Duration(passed-got.At)*ms+clockSlack)
	}
	if op.Verb == mail.Read && got.At < passed {
		if later := modelAt(r.models, got.Index).tick(got.Index, passed).query(op.Command); !bytes.Equal(later.Answer, got.Answer) {
			w.fail(LoggedTime, "%v shows a hold that expired over %v before it began", op, clockSlack)
		}
	}
}

func (w *world) checkHistory(op *operation) {
	r, got := op.route, op.outcome
	from := func(index uint64) []state.Decision {
		return r.decisions[sort.Search(len(r.decisions), func(i int) bool { return r.decisions[i].Index >= index }):]
	}
	want := from(op.From)
	if got.Status == state.Behind && op.Verb.Waits() {
		w.reach("a follower is behind")
		return
	}
	if got.Status == state.Trimmed {
		w.reach("a client asks for trimmed history")
		gone := r.decisions[:len(r.decisions)-len(from(got.Index))]
		horizon := genesis + (w.now - w.plan.retention + clockSlack).Milliseconds()
		w.count(historyTrimmed, len(gone) > 0 && w.timely(r))
		if got.Index <= op.From || len(gone) > 0 && gone[len(gone)-1].At > horizon && w.timely(r) {
			w.fail(Answer, "%v is told too soon that the history starts at %d", op, got.Index)
		}
		return
	}
	page, err := state.DecodePage(got.Answer)
	n := len(page.Decisions)
	equal := func(a, b state.Decision) bool {
		return a.Index == b.Index && a.At == b.At && a.Scope == b.Scope && a.ID == b.ID && a.Expires == b.Expires && a.Due == b.Due &&
			bytes.Equal(a.Body, b.Body) && bytes.Equal(a.Answer, b.Answer) && a.Quote == b.Quote
	}
	w.count(historyListed, n > 0)
	if err != nil || n > len(want) || !slices.EqualFunc(page.Decisions, want[:n], equal) || len(from(page.Next)) != len(want)-n {
		w.fail(Answer, "%v lists %d decisions up to %d, which are not the log's", op, n, page.Next)
	}
	w.checkWhole(op, page)
}
