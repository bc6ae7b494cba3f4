// Package logs keeps a log that nobody reads from stopping the process that writes it.
package logs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// patience is how long a line is waited for. So it is as a rule out before its process can end.
	patience = 200 * time.Millisecond
	// lastPatience is for the line that says why a process ends. It outlasts a starved machine's delays.
	lastPatience = 2 * time.Second
	// maxBacklog bounds the bytes that wait for the reader.
	maxBacklog = 256 << 10
)

var stderr = &writer{to: os.Stderr}

// Stderr is where the cluster's processes log.
var Stderr io.Writer = stderr

// Fatal writes a last line to Stderr, and exits with status 1.
func Fatal(a ...any) {
	fmt.Fprintln(stderr, a...)
	stderr.wait(lastPatience)
	os.Exit(1)
}

// NonBlocking returns a writer of lines to w that goes on when w does not.
func NonBlocking(w io.Writer) io.Writer { return &writer{to: w} }

// A writer waits for its lines until its reader has been behind for too long. Later ones are
// kept until that has caught up, or else counted and dropped.
type writer struct {
	to io.Writer

	mu      sync.Mutex
	drained chan struct{} // nil unless drain is running
	since   time.Time     // when that began
	backlog []byte
	dropped int
}

func (w *writer) Write(line []byte) (int, error) {
	behind := w.add(line)
	w.wait(patience - behind)
	return len(line), nil
}

// add returns for how long the reader has been behind.
func (w *writer) add(line []byte) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.backlog) < maxBacklog {
		w.backlog = append(w.backlog, line...)
	} else {
		w.dropped++
	}
	if w.drained == nil {
		w.drained, w.since = make(chan struct{}), time.Now()
		go w.drain(w.drained)
	}
	return time.Since(w.since)
}

// wait returns when every line so far is out, or after limit.
func (w *writer) wait(limit time.Duration) {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil && limit > 0 {
		select {
		case <-drained:
		case <-time.After(limit):
		}
	}
}

func (w *writer) drain(drained chan struct{}) {
	defer close(drained)
	for text := w.take(); len(text) > 0; text = w.take() {
		for line := range bytes.Lines(text) { // one by one, since other processes share the pipe
			w.put(line)
		}
	}
}

// put waits for a reader that is behind: see NeverWait. There is nowhere to report another failure.
func (w *writer) put(line []byte) {
	for {
		n, err := w.to.Write(line)
		if !errors.Is(err, syscall.EAGAIN) {
			return
		}
		line = line[n:]
		time.Sleep(5 * time.Millisecond)
	}
}

// take empties the backlog. If it was empty, the drain is over.
func (w *writer) take() []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	text := w.backlog
	if w.dropped > 0 {
		text = fmt.Appendf(text, "level=WARN msg=\"lines were dropped while the log was not read\" pid=%d lines=%d\n", os.Getpid(), w.dropped)
	}
	w.backlog, w.dropped = nil, 0
	if len(text) == 0 {
		w.drained = nil
	}
	return text
}
