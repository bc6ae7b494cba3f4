package launcher

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
)

// Workers tell only of the machines that they run, and of the program that they were started from.
// This file asks the program that the next worker would have.

const (
	// An answer is renewed now and then, since the file may be a script that starts another.
	answerLasts  = time.Minute
	failureLasts = time.Second
	// answerWithin is generous, since a program may be slow to start. briefWait fits in a health check.
	answerWithin = time.Minute
	briefWait    = 300 * time.Millisecond

	answerMark = "mayfly machines: "
)

// An inquiry is one start of the program, for its machines.
type inquiry struct {
	file      os.FileInfo // nil if there is none
	meanwhile platform.Program

	done   chan struct{} // is closed once the rest is set
	answer platform.Program
	stale  time.Time
}

func noInquiry(program string) *inquiry {
	q := &inquiry{done: make(chan struct{}), answer: platform.Program{Pending: true}}
	q.file, _ = os.Stat(program)
	close(q.done)
	return q
}

// latest returns the best that is known, and whether that is the inquiry's own answer.
func (q *inquiry) latest() (_ platform.Program, done bool) {
	select {
	case <-q.done:
		return q.answer, true
	default:
		return q.meanwhile, false
	}
}

func (q *inquiry) await(ctx context.Context) platform.Program {
	select {
	case <-q.done:
	case <-ctx.Done():
	}
	p, _ := q.latest()
	return p
}

func (q *inquiry) isOf(file os.FileInfo) bool {
	if file == nil || q.file == nil {
		return file == q.file
	}
	return os.SameFile(file, q.file) && file.ModTime().Equal(q.file.ModTime()) && file.Mode() == q.file.Mode()
}

func (l *launcher) serveProgram(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), briefWait)
	defer cancel()
	httpjson.Answer(w, l.inquire(false).await(ctx))
}

func (l *launcher) serveFreshProgram(w http.ResponseWriter, r *http.Request) {
	httpjson.Answer(w, l.inquire(true).await(r.Context()))
}

// inquire returns an inquiry of the file that is installed. With afresh, that is one which had not ended.
func (l *launcher) inquire(afresh bool) *inquiry {
	file, _ := os.Stat(l.cfg.Worker)
	l.mu.Lock()
	defer l.mu.Unlock()
	last := l.inquiry
	known, done := last.latest()
	switch {
	case l.life.Err() != nil:
		return last
	case !last.isOf(file):
		known = platform.Program{Pending: true, Replaced: true}
	case !done, !afresh && time.Now().Before(last.stale):
		return last
	}
	q := &inquiry{file: file, meanwhile: known, done: make(chan struct{})}
	l.inquiry = q
	l.lives.Go(func() {
		defer close(q.done)
		q.answer.Releases = l.describeProgram()
		if q.stale = time.Now().Add(answerLasts); q.answer.Releases == nil {
			q.stale = time.Now().Add(failureLasts)
		}
	})
	return q
}

// describeProgram runs the program in a worker's sandbox. It returns nil if that does not answer.
func (l *launcher) describeProgram() []invocation.Release {
	r, w, err := os.Pipe()
	if err != nil {
		return nil
	}
	defer r.Close()
	p, err := l.nursery.start(l.cfg.Worker, nil, w, func() []string {
		return append(l.envOf(l.prefix+"inquiry", time.Now().Add(answerWithin)), invocation.EnvDescribe+"="+answerMark)
	})
	if w.Close(); err != nil {
		return nil
	}
	defer p.wait()
	defer p.signal(syscall.SIGKILL)
	ctx, cancel := context.WithTimeout(l.life, answerWithin)
	defer cancel()
	context.AfterFunc(ctx, func() { r.Close() })
	return readReleases(r)
}

// readReleases passes over whatever else the program prints.
func readReleases(output io.Reader) (releases []invocation.Release) {
	lines := bufio.NewScanner(output)
	for lines.Buffer(nil, 1<<20); lines.Scan(); {
		if _, list, ok := bytes.Cut(lines.Bytes(), []byte(answerMark)); ok && json.Unmarshal(list, &releases) == nil {
			return releases
		}
	}
	return nil
}
