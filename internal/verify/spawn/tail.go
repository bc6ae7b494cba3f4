package spawn

import (
	"io"
	"sync"
)

const tailSize = 16 << 10

// A tail keeps the end of what is written to it, to explain a failure with.
type tail struct {
	also io.Writer // gets everything; may be nil

	mu  sync.Mutex
	end []byte
}

func (t *tail) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.end = append(t.end, p...)
	t.end = t.end[max(0, len(t.end)-tailSize):]
	if t.also != nil {
		t.also.Write(p) // a log that fails must not stop the cluster
	}
	return len(p), nil
}

func (t *tail) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return string(t.end)
}
