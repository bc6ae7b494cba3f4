package agent

import (
	"os"
	"sync"
	"syscall"
	"time"
)

// A process that stutters is stopped for this long in every period.
const (
	stutterStop   = 60 * time.Millisecond
	stutterPeriod = 80 * time.Millisecond
)

// A stutter makes processes slow without making them dead, by stopping and waking
// them in turn. It keeps time here, beside them, where no network can blur it.
// The zero value has no victims.
type stutter struct {
	mu      sync.Mutex
	victims map[string]*os.Process // by ID. Unlike a number, a handle cannot come to mean another process.
}

// add has a process stutter until it ends or is removed, and reports whether it is there.
func (s *stutter) add(id string, pid int) bool {
	p, err := os.FindProcess(pid)
	if err != nil || p.Signal(syscall.Signal(0)) != nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.victims == nil {
		s.victims = map[string]*os.Process{}
		go s.run()
	}
	s.release(id)
	s.victims[id] = p
	return true
}

// remove leaves the processes as they are, which may be stopped.
func (s *stutter) remove(ids []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range ids {
		s.release(id)
	}
}

func (s *stutter) release(id string) {
	if s.victims[id] != nil {
		s.victims[id].Release()
		delete(s.victims, id)
	}
}

// run follows the wall clock, so that all machines stutter in step. It never ends, but
// only a cluster that is under test starts it.
func (s *stutter) run() {
	for {
		start := time.Now().Truncate(stutterPeriod).Add(stutterPeriod)
		time.Sleep(time.Until(start))
		s.signal(syscall.SIGSTOP)
		time.Sleep(time.Until(start.Add(stutterStop)))
		s.signal(syscall.SIGCONT)
	}
}

func (s *stutter) signal(sig syscall.Signal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, p := range s.victims {
		if err := p.Signal(sig); err != nil {
			s.release(id)
		}
	}
}
