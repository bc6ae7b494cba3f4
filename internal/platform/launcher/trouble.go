package launcher

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/platform"
)

// A keeper learns only that a launch was refused, or came to nothing. The launcher knows why, and
// says so in its Stats, for `mayfly status`.

const (
	// troubleLasts is how long a refusal or a crash is worth telling.
	troubleLasts = time.Minute
	maxLastWords = 400

	makeRoom    = "raise --nodes-per-worker, add machines, or see --max-workers"
	mendProgram = "the log of `mayfly up` on a launcher's machine has all that its workers wrote"
)

// A trouble is the latest thing that has kept a worker from running.
type trouble struct {
	what, remedy string
	at           time.Time
}

// noteTrouble's caller has the lock.
func (l *launcher) noteTrouble(what, remedy string) { l.trouble = trouble{what, remedy, time.Now()} }

// explain adds the launcher's trouble to its stats. The caller has the lock.
func (l *launcher) explain(s platform.Stats) platform.Stats {
	switch {
	case !l.clockIsGood():
		l.askForCheck() // a launcher that dozes has not seen a leap
		s.Trouble, s.Unusable = "it runs no worker, because the seeds and keepers do not confirm the clock of "+l.cfg.Host, true
		s.Remedy = "set the machines' clocks, as with NTP, and see that most seeds are up"
	case time.Since(l.trouble.at) < troubleLasts:
		s.Trouble = fmt.Sprintf("%v ago, %s", time.Since(l.trouble.at).Round(time.Second), l.trouble.what)
		s.Remedy = l.trouble.remedy
	}
	return s
}

func describeCrash(status syscall.WaitStatus, lastWords string) string {
	what := fmt.Sprint(platform.WorkerEnded, "exit status ", status.ExitStatus())
	if status.Signaled() {
		what = fmt.Sprint(platform.WorkerEnded, "the signal ", status.Signal())
	}
	if lastWords != "" {
		what += ": " + text.Escape(lastWords)
	}
	return what
}

// output returns the file for a new worker to write to, which the caller closes after the fork, and a function
// that returns its last words once it has ended. As a rule that file is nil, for the launcher's own standard
// error. Only a launcher that has lately had trouble pays for a pipe.
func (l *launcher) output() (_ *os.File, lastWords func() string) {
	l.mu.Lock()
	troubled := time.Since(l.trouble.at) < troubleLasts
	l.mu.Unlock()
	if troubled {
		if r, w, err := os.Pipe(); err == nil {
			words := make(chan string, 1)
			go func() {
				defer r.Close()
				words <- copyOutput(os.Stderr, r)
			}()
			return w, func() string {
				r.SetReadDeadline(time.Now().Add(time.Second)) // a child of the worker may have the pipe
				return <-words
			}
		}
	}
	return nil, func() string { return "" }
}

// copyOutput copies a worker's output, and returns its last line, or the first of a panic.
func copyOutput(to io.Writer, from io.Reader) (lastWords string) {
	for lines, panicked := bufio.NewReader(from), false; ; {
		line, err := lines.ReadSlice('\n')
		to.Write(line) // a log that nobody reads must not end the worker
		if text := strings.TrimSpace(string(line)); text != "" && !panicked {
			lastWords = fmt.Sprintf("%.*s", maxLastWords, text)
			panicked = strings.HasPrefix(text, "panic: ") || strings.HasPrefix(text, "fatal error: ")
		}
		if err != nil && err != bufio.ErrBufferFull {
			return lastWords
		}
	}
}
