package httpclient

import "time"

const clerks = 8

// A clerk is one of the few goroutines that do the work of thousands.
//
// During a collection, Go makes each goroutine that allocates mark the heap for about half
// a millisecond first. If every retry did so, they would take all the cores
// until the collection was over, and the load would stall. So those goroutines only wait,
// and hand whatever allocates to a clerk.
func (p *Pool) clerk() {
	for {
		select {
		case chore := <-p.chores:
			chore()
		case <-p.closed:
			return
		}
	}
}

func (p *Pool) handToClerk(chore func()) {
	select {
	case p.chores <- chore:
	case <-p.closed:
		chore()
	}
}

// After calls f when d has passed, or at once if d is zero. Like an Answer, f must not wait.
func (p *Pool) After(d time.Duration, f func()) {
	if d == 0 {
		f()
		return
	}
	time.AfterFunc(d, func() { p.handToClerk(f) })
}
