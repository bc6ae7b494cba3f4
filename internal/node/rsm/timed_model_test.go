package rsm_test

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// These extend the model and its trial with deleted ranges, timers and IDs that expire.

// timed is the script's verbs for those: "cut from to", "timer name ms put_k_v" and "stop name".
func timed(tx state.Tx, verb, key, value string) {
	switch verb {
	case "cut":
		tx.DeleteRange(key, value)
	case "timer":
		after, command, _ := strings.Cut(value, " ")
		ms, _ := strconv.ParseInt(after, 10, 64)
		tx.SetTimer(key, tx.Now()+ms, []byte(strings.NewReplacer("_", " ", "+", ";").Replace(command)))
	case "stop":
		tx.StopTimer(key)
	}
}

type modelTimer struct {
	due     int64
	command []byte
}

func (m *model) DeleteRange(from, to string) {
	maps.DeleteFunc(m.data[m.scope], func(key string, _ []byte) bool { return key >= from && (key < to || to == "") })
}

func (m *model) SetTimer(name string, at int64, command []byte) {
	m.timers[[2]string{m.scope, name}] = modelTimer{max(at, m.at), command}
}

func (m *model) StopTimer(name string) { delete(m.timers, [2]string{m.scope, name}) }

func (m *model) fire(c state.Command) state.Outcome {
	name := [2]string{c.Scope, c.ID}
	timer := m.timers[name]
	if timer.due != c.Due || timer.due > m.at || m.retired[c.Scope] {
		return state.Outcome{Status: state.Expired, Index: m.index, At: m.at}
	}
	delete(m.timers, name)
	c.Body = timer.command
	o := m.run(c.Scope, c.Body)
	m.history = append(m.history, state.Decision{Index: o.Index, At: o.At, Command: c, Status: state.Decided, Answer: o.Answer})
	return o
}

func (t *trial) timedOp() string {
	switch n := t.rand.IntN(20); {
	case n < 2:
		return "cut " + t.key()[:1+t.rand.IntN(2)]
	case n < 8:
		return "cut " + t.key() + " " + t.key()
	case n < 12:
		var puts []string
		for range 12 {
			puts = append(puts, "put "+t.key()+" "+t.key())
		}
		return strings.Join(puts, ";")
	case n < 14:
		return fmt.Sprint("stop t", t.rand.IntN(4))
	}
	command := strings.ReplaceAll(fmt.Sprintf("scan k+put %s fired+cut %s %s", t.key(), t.key(), t.key()), " ", "_")
	return fmt.Sprint("timer t", t.rand.IntN(4), " ", t.rand.IntN(6000)-100, " ", command)
}

// fire logs an entry with no client's command, if the state needs one. It may wait for the fetches that tell.
func (t *trial) fire() {
	t.Helper()
	s, now := t.leader.state, t.loop.Wall()
	t.leader.history(1<<62, 1) // for the manifest
	if !s.NeedsEntry(now) {
		return
	}
	if t.rand.IntN(3) == 0 {
		t.write() // which may stop a timer that the leader has found
	}
	var got []state.Outcome
	draft := s.Draft(now, 1)
	draft.Fire(func() bool { return t.rand.IntN(4) > 0 }, func(o state.Outcome) { got = append(got, o) })
	b := draft.Close(1)
	want := t.model.apply(b)
	t.same("timers", got, want)
	t.log, t.outcomes = append(t.log, b), append(t.outcomes, want)
}

// drain demands that every timer fires.
func (t *trial) drain() {
	t.Helper()
	t.sleep(6 * time.Second)
	for tries := 0; t.leader.state != nil && t.leader.state.Due() != 0 && tries < 1000; tries++ {
		t.fire()
		t.sleep(50 * time.Millisecond)
	}
	for name := range t.model.timers {
		if !t.model.retired[name[0]] && t.leader.state != nil {
			t.Fatalf("the timer %v never fires", name)
		}
	}
}

func TestRangesTimersAndExpiryAgreeWithModelThroughFaults(t *testing.T) {
	t.Parallel()
	seeds := uint64(48)
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runTrialOf(t, seed, true)
		})
	}
}
