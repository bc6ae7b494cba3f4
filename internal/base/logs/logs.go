// Package logs keeps a log that nobody reads from stopping the process that writes it.
package logs

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const (
	// patience is how long a line is waited for. So it is as a rule out before its process can end.
	patience = 200 * time.Millisecond
	// maxBacklog bounds the bytes that wait for the reader.
	maxBacklog = 256 << 10
)

// Stderr is where the cluster's processes log.
var Stderr = NonBlocking(os.Stderr)

// NonBlocking returns a writer of lines to w that goes on when w does not.
func NonBlocking(w io.Writer) io.Writer { return &writer{to: w} }

// A writer waits for one line at most while its reader is behind. Later ones are
// kept until that has caught up, or else counted and dropped.
type writer struct {
	to io.Writer

	mu      sync.Mutex
	busy    bool // drain is running
	backlog []byte
	dropped int
}

func (w *writer) Write(line []byte) (int, error) {
	if drained := w.add(line); drained != nil {
		select {
		case <-drained:
		case <-time.After(patience):
		}
	}
	return len(line), nil
}

// add returns what to wait for, or nil if the reader is behind.
func (w *writer) add(line []byte) (drained chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.backlog) >= maxBacklog {
		w.dropped++
		return nil
	}
	w.backlog = append(w.backlog, line...)
	if !w.busy {
		w.busy, drained = true, make(chan struct{})
		go w.drain(drained)
	}
	return drained
}

func (w *writer) drain(drained chan struct{}) {
	defer close(drained)
	for text := w.take(); len(text) > 0; text = w.take() {
		for line := range bytes.Lines(text) { // one by one, since other processes share the pipe
			w.to.Write(line) // there is nowhere to report a failure
		}
	}
}

// take empties the backlog. If it was empty, the writer is no longer busy.
func (w *writer) take() []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	text := w.backlog
	if w.dropped > 0 {
		text = fmt.Appendf(text, "level=WARN msg=\"lines were dropped while the log was not read\" pid=%d lines=%d\n", os.Getpid(), w.dropped)
	}
	w.backlog, w.dropped, w.busy = nil, 0, len(text) > 0
	return text
}
