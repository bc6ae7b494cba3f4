package awstest

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/port"
)

// A Function describes a Lambda function.
type Function struct {
	Name, Program string
	Timeout       time.Duration // whole seconds
	Concurrency   int           // beyond which invocations are throttled
	Env           []string
	Log           io.Writer
}

// Lambda is the Invoke API for one function. AWS's emulator is one execution
// environment, which takes one invocation at a time and keeps its caller waiting.
// Lambda adds what the service does around that: it accepts events, gives each an
// idle environment, and makes another if there is none.
type Lambda struct {
	Endpoint string

	logf, errorf func(format string, args ...any)
	function     Function
	emulator     string
	events       sync.WaitGroup

	mu      sync.Mutex
	all     []server
	idle    []server
	busy    int
	counts  Counts
	stopped bool
}

// Counts say what a function has been through.
type Counts struct {
	Cold, Warm int // invocations in a new environment, and in one used before
	Returned   int // without an error
	Failed     int // with an error, a crash or a timeout
}

// StartLambda serves a function for as long as the test lasts.
func StartLambda(t testing.TB, f Function) *Lambda {
	t.Helper()
	l := NewLambda(emulator(t, "aws-lambda-rie"), f, t.Logf, t.Errorf)
	Credentials(t)
	front := httptest.NewServer(l)
	l.Endpoint = front.URL
	t.Cleanup(func() {
		front.Close()
		l.Stop()
	})
	return l
}

// NewLambda returns a function's API, given the emulator's path. logf is told of
// invocations that fail, and errorf of emulators that do.
func NewLambda(emulator string, f Function, logf, errorf func(format string, args ...any)) *Lambda {
	return &Lambda{logf: logf, errorf: errorf, function: f, emulator: emulator}
}

// Stop ends every environment. No request may come after it.
func (l *Lambda) Stop() {
	l.mu.Lock()
	l.stopped = true
	for _, env := range l.all {
		l.events.Go(env.stop)
	}
	l.mu.Unlock()
	l.events.Wait()
}

// Counts returns the counts so far.
func (l *Lambda) Counts() Counts {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.counts
}

func (l *Lambda) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	refuse := func(status int, exception string) {
		w.Header().Set("X-Amzn-Errortype", exception)
		http.Error(w, "{}", status)
	}
	event, _ := io.ReadAll(r.Body)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch kind := r.Header.Get("X-Amz-Invocation-Type"); {
	case r.URL.Path != "/2015-03-31/functions/"+l.function.Name+"/invocations":
		refuse(http.StatusNotFound, "ResourceNotFoundException")
	case kind == "DryRun":
		w.WriteHeader(http.StatusNoContent)
	case kind != "Event":
		refuse(http.StatusBadRequest, "InvalidParameterValueException")
	case l.busy >= l.function.Concurrency:
		refuse(http.StatusTooManyRequests, "TooManyRequestsException")
	default:
		l.busy++
		l.events.Go(func() { l.run(event) })
		w.WriteHeader(http.StatusAccepted)
	}
}

func (l *Lambda) run(event []byte) {
	env, ok := l.environment()
	if !ok {
		return
	}
	var answer []byte
	resp, err := http.Post("http://"+env.addr+"/2015-03-31/functions/function/invocations", "application/json", bytes.NewReader(event))
	if err == nil {
		answer, _ = io.ReadAll(resp.Body)
		resp.Body.Close()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.busy--
	if string(answer) == "null" {
		l.counts.Returned++
		l.idle = append(l.idle, env)
	} else if !l.stopped {
		l.counts.Failed++
		l.logf("an invocation failed: %s %v", answer, err)
	}
}

func (l *Lambda) environment() (env server, ok bool) {
	l.mu.Lock()
	if len(l.idle) > 0 {
		defer l.mu.Unlock()
		env, l.idle = l.idle[0], l.idle[1:]
		l.counts.Warm++
		return env, true
	}
	l.mu.Unlock()

	f := l.function
	runtimeAPI, err := port.Reserve("127.0.0.1:0")
	if err == nil {
		defer runtimeAPI.Release()
		env, err = serve(func(addr string) *exec.Cmd {
			cmd := exec.Command(l.emulator, "--log-level=error",
				"--runtime-interface-emulator-address="+addr, "--runtime-api-address="+runtimeAPI.Address, f.Program)
			cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "AWS_LAMBDA_FUNCTION_NAME="+f.Name,
				fmt.Sprint("AWS_LAMBDA_FUNCTION_TIMEOUT=", int(f.Timeout.Seconds())))
			cmd.Env, cmd.Stdout, cmd.Stderr, cmd.WaitDelay = append(cmd.Env, f.Env...), f.Log, f.Log, time.Second
			return cmd
		})
	}
	if err != nil {
		l.errorf("Lambda's emulator: %v", err)
		return env, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped {
		l.events.Go(env.stop)
		return env, false
	}
	l.all = append(l.all, env)
	l.counts.Cold++
	return env, true
}
