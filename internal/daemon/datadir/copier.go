package datadir

import (
	"log/slog"
	"sync"
)

// A Copier writes the [Copies] of one data folder's files in the background, so a state
// directory that is full or hangs holds nothing up. Its zero value is ready for concurrent use.
type Copier struct {
	mu      sync.Mutex
	pending map[int]func(copies string) error
	running bool

	// Only the goroutine that is running uses these.
	located sync.Once
	copies  string
	failing bool
}

// Do has write called soon, if the folder has copies, unless a later call has the same key.
func (c *Copier) Do(dir string, key int, write func(copies string) error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pending == nil {
		c.pending = map[int]func(string) error{}
	}
	if c.pending[key] = write; !c.running {
		c.running = true
		go c.run(dir)
	}
}

func (c *Copier) run(dir string) {
	c.located.Do(func() { c.copies = Copies(dir) })
	for c.copies != "" { // or else it is never started again
		c.mu.Lock()
		writes := c.pending
		c.pending, c.running = nil, len(writes) > 0
		c.mu.Unlock()
		if len(writes) == 0 {
			return
		}
		for _, write := range writes {
			err := write(c.copies)
			if err != nil && !c.failing {
				slog.Warn("the data folder's landmark cannot be written, so a revert of its volume may go unseen", "err", err)
			}
			c.failing = err != nil
		}
	}
}
