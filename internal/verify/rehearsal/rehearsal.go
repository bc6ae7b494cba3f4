// Package rehearsal catches a state machine that is not deterministic, at the call that shows it.
//
// A failover runs a command once more, and only if no snapshot covers it yet. That seldom shows
// the order of a small map, or a clock that is read in seconds. So here each call is first rehearsed
// many times, on the real Tx, by a machine that has just been made, and under two other clocks.
package rehearsal

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// A map of two keys comes out in its other order one time in eight. So many runs miss that in one call of 5,000.
	rehearsals = 64
	// budget ends a slow call's rehearsals early, so that its leader is not taken for dead.
	budget = 5 * time.Millisecond
)

// A Judge fails a test when it finds a machine that is not deterministic.
type Judge struct {
	TB   testing.TB
	once sync.Once
}

// Program returns a worker program of new machines, whose calls are rehearsed. A call
// whose runs differ fails as if it had panicked, so it changes nothing.
func (j *Judge) Program(makers ...func() state.Machine) (state.Program, error) {
	machines := make([]state.Machine, len(makers))
	for i, newMachine := range makers {
		machines[i] = newMachine()
	}
	program, err := state.NewProgram(machines...)
	for i, r := range program {
		m := machine{j, r.Name, r.Machine, makers[i]}
		if program[i].Machine = m; r.Correspondent != nil {
			program[i].Correspondent = m
		}
	}
	return program, err
}

type machine struct {
	judge      *Judge
	name       string
	veteran    state.Machine // has run all of its worker's calls
	newMachine func() state.Machine
}

func (m machine) Apply(tx state.Tx, command []byte) []byte {
	return m.call("command", state.Machine.Apply, tx, command)
}

func (m machine) Query(tx state.Tx, query []byte) []byte {
	return m.call("query", state.Machine.Query, tx, query)
}

func (m machine) Replied(tx state.Tx, name string, command []byte, r state.Reply) {
	m.note("reply to", tx, command, func(by state.Correspondent, command []byte) {
		by.Replied(tx, name, command, state.Reply{From: r.From, Answer: bytes.Clone(r.Answer), Err: r.Err})
	})
}

func (m machine) Recheck(tx state.Tx, group string) {
	m.note("recheck of", tx, []byte(group), func(by state.Correspondent, _ []byte) { by.Recheck(tx, group) })
}

// note is call for a method whose answer is what it notes.
func (m machine) note(kind string, tx state.Tx, input []byte, method func(state.Correspondent, []byte)) {
	m.call(kind, func(by state.Machine, tx state.Tx, input []byte) []byte {
		method(by.(state.Correspondent), input)
		return rsm.Noted(tx)
	}, tx, input)
}

// A run is what one run of a call came to.
type run struct {
	answer []byte
	rsm.Effects
	missed bool
}

func (m machine) call(kind string, method func(state.Machine, state.Tx, []byte) []byte, tx state.Tx, input []byte) []byte {
	undo := rsm.Mark(tx)
	perform := func(by state.Machine) run {
		undo()
		answer := method(by, tx, bytes.Clone(input))
		effects, whole := rsm.EffectsOf(tx)
		return run{answer, effects, !whole}
	}
	novice, began := m.newMachine(), time.Now()
	first := perform(novice)
	if first.missed {
		return nil
	}
	first.answer = bytes.Clone(first.answer) // the only one that must outlast another run
	check := func(again run, cause string) {
		if how := difference(first, again); how != "" && !again.missed {
			m.judge.once.Do(func() {
				m.judge.TB.Errorf("the state machine %s is not deterministic.\nOn the %s %.200q in scope %q %s.\n%s", m.name, kind, input, tx.Scope(), how, cause)
			})
			panic("it is not deterministic: " + how)
		}
	}
	for n := 0; n == 0 || n < rehearsals && time.Since(began) < budget; n++ {
		check(perform(novice), "Look for a map's order, chance, the clock, or a variable that outlives the call.")
	}
	for _, later := range otherTimes {
		var elsewhen run
		underAnotherClock(later, func() { elsewhen = perform(novice) })
		check(elsewhen, "The second run was under another clock. Take the time from tx.Now.")
	}
	check(perform(m.veteran), "The first run was by a new machine, as after a failover. Keep all state in the Tx, and none in fields.")
	return first.answer
}

// difference says how two runs differ, if they do.
func difference(a, b run) string {
	if !bytes.Equal(a.answer, b.answer) {
		return fmt.Sprintf("it answered %s", contrast(a.answer, b.answer))
	}
	if a.Digest == b.Digest {
		return ""
	}
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(a.Writes)), slices.Sorted(maps.Keys(b.Writes))) {
		first, inFirst := a.Writes[key]
		second, inSecond := b.Writes[key]
		switch {
		case inFirst != inSecond || (first == nil) != (second == nil):
			return fmt.Sprintf("only one run changed the key %.60q so", key)
		case !bytes.Equal(first, second):
			return fmt.Sprintf("it set the key %.60q to %s", key, contrast(first, second))
		}
	}
	return "two runs differed in a timer, a message, a wait, a range's deletion, a listing, a quotation or a retirement"
}

// contrast quotes two texts from shortly before where they part.
func contrast(a, b []byte) string {
	const before = 30
	same := 0
	for same < min(len(a), len(b)) && a[same] == b[same] {
		same++
	}
	if same <= before {
		return fmt.Sprintf("%.60q, and then %.60q", a, b)
	}
	return fmt.Sprintf("…%.60q, and then …%.60q", a[same-before:], b[same-before:])
}

// otherTimes count from the year 2000. A deadline that has yet to come looks the same in the past, and one that has passed in the future.
var otherTimes = []time.Duration{0, 200 * 365 * 24 * time.Hour}

// underAnotherClock runs f where time.Now says that it is so much later than the year 2000. If the caller
// is in a bubble of package synctest already, f runs under that one's clock.
func underAnotherClock(later time.Duration, f func()) {
	var ran bool
	var panicked any
	func() {
		defer func() { recover() }() // how synctest refuses a second bubble
		// The test's own T would end the process once it is cleaning up, when workers still run.
		synctest.Test(new(testing.T), func(*testing.T) {
			defer func() { panicked = recover() }() // so would this
			ran = true
			time.Sleep(later)
			f()
		})
	}()
	if panicked != nil {
		panic(panicked)
	}
	if !ran {
		f()
	}
}
