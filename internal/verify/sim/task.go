package sim

import "errors"

// A task runs blocking code, such as the catalog's client, in lockstep with the run.
//
// It has a goroutine, but that and the run's never go on together: the run waits until
// the task blocks in await or ends, and the task waits for the run to answer. So a seed
// replays exactly, as long as the code awaits one thing at a time and sets no timer.
type task struct {
	p     *process    // in whose turns it goes on
	steps chan func() // for the run to take, one each time that the task stops
}

var errRunOver = errors.New("the run is over")

func newTask(p *process) *task { return &task{p, make(chan func(), 1)} }

// run starts blocking code, and calls then when it has returned. The code may touch the
// world only through await.
func (t *task) run(code func(), then func()) {
	go func() {
		code()
		t.steps <- then
	}()
	t.follow()
}

// follow waits until the task stops, and does what it asks for.
func (t *task) follow() {
	next := <-t.steps
	next()
}

// await is for the task's code. It has the run start something, and waits for the
// result, which must be given once, and not before start has returned.
func await[T any](t *task, start func(done func(T, error))) (result T, _ error) {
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
