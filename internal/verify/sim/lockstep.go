package sim

import "errors"

// A lockstep runs blocking code, such as an operator's client of the catalog, in turn with the run.
//
// It has a goroutine, but that and the run's never go on together: the run waits until
// the code blocks in await or ends, and the lockstep waits for the run to answer. So a seed
// replays exactly, as long as the code awaits one thing at a time and sets no timer.
type lockstep struct {
	p     *process    // in whose turns it goes on
	steps chan func() // for the run to take, one each time that the code stops
}

var errRunOver = errors.New("the run is over")

func newLockstep(p *process) *lockstep { return &lockstep{p, make(chan func(), 1)} }

// run starts blocking code, and calls then when it has returned. The code may touch the
// world only through await.
func (t *lockstep) run(code func(), then func()) {
	go func() {
		code()
		t.steps <- then
	}()
	t.follow()
}

// follow waits until the code stops, and does what it asks for.
func (t *lockstep) follow() {
	next := <-t.steps
	next()
}

// await is for the blocking code. It has the run start something, and waits for the
// result, which must be given once, and not before start has returned.
func await[T any](t *lockstep, start func(done func(T, error))) (result T, _ error) {
	over := t.p.w.over
	select {
	case <-over:
		return result, errRunOver
	default:
	}
	ended := make(chan error, 1)
	t.steps <- func() {
		start(func(v T, err error) {
			t.p.post(func() {
				result = v
				ended <- err
				t.follow()
			})
		})
	}
	select {
	case err := <-ended:
		return result, err
	case <-over:
		return result, errRunOver
	}
}
