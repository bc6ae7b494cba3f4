package platform

import (
	"context"
	"errors"
	"net/http"
	"net/url"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
)

// The codes of the problems that stand for ErrThrottled, ErrFull and ErrNoWorker.
const (
	CodeThrottled = "throttled"
	CodeFull      = "full"
	CodeNoWorker  = "no_such_worker"
)

// ClockPath is where a launcher asks its machine's `up` by how many milliseconds other machines
// find its clock to be ahead. The answer is 0 unless they outvote it.
const ClockPath = "/v1/clock"

// CodeClockTied is the code of a refusal to say, although some other machine agrees with the clock.
const CodeClockTied = "clock_tied"

// CodeClockAlone is the code of the answer that no other machine is heard, and that this one may run workers all the same.
const CodeClockAlone = "clock_alone"

// A Client calls one launcher. It is safe for concurrent use.
type Client struct {
	addr string
	http *httpjson.Client
}

// NewClient returns a client of the launcher at addr (host:port).
func NewClient(addr string, s auth.Security) (*Client, error) {
	c, err := httpjson.NewClient(s)
	if err != nil {
		return nil, err
	}
	return &Client{addr, c}, nil
}

// At returns a client of the launcher at addr that shares c's connections.
func At(c *httpjson.Client, addr string) *Client { return &Client{addr, c} }

// Close drops the client's idle connections.
func (c *Client) Close() { c.http.Close() }

// Invoke asks for a worker, and returns before its cold start is over. After
// any error but ErrThrottled, one may start all the same.
func (c *Client) Invoke(ctx context.Context, p invocation.Payload) error {
	return c.do(ctx, http.MethodPost, "/v1/invocations", p, nil)
}

// Processes lists the running workers, oldest first.
func (c *Client) Processes(ctx context.Context) (list []Process, err error) {
	err = c.do(ctx, http.MethodGet, "/v1/processes", nil, &list)
	return list, err
}

// Signal signals the worker with the given ID, or returns ErrNoWorker.
func (c *Client) Signal(ctx context.Context, id string, s Signal) error {
	return c.do(ctx, http.MethodPost, "/v1/processes/"+url.PathEscape(id)+"/signal", s, nil)
}

// Stats returns the launcher's counts. It serves as a health check too.
func (c *Client) Stats(ctx context.Context) (s Stats, err error) {
	err = c.do(ctx, http.MethodGet, "/v1/stats", nil, &s)
	return s, err
}

// AskProgram starts the worker program, and returns what it says of itself.
func (c *Client) AskProgram(ctx context.Context) (p Program, err error) {
	err = c.do(ctx, http.MethodPost, "/v1/program", nil, &p)
	return p, err
}

// Program is AskProgram, but hardly waits, and takes what the same file has lately said.
func (c *Client) Program(ctx context.Context) (p Program, err error) {
	err = c.do(ctx, http.MethodGet, "/v1/program", nil, &p)
	return p, err
}

// Weather returns the weather in force.
func (c *Client) Weather(ctx context.Context) (w Weather, err error) {
	err = c.do(ctx, http.MethodGet, "/v1/weather", nil, &w)
	return w, err
}

// SetWeather replaces the weather until the launcher restarts. A changed ration
// starts with its whole burst.
func (c *Client) SetWeather(ctx context.Context, w Weather) error {
	return c.do(ctx, http.MethodPut, "/v1/weather", w, nil)
}

func (c *Client) do(ctx context.Context, method, path string, in, out any) error {
	err := c.http.Do(ctx, method, c.addr, path, in, out)
	if p, ok := errors.AsType[*httpjson.Problem](err); ok {
		switch p.Code {
		case CodeThrottled:
			return ErrThrottled
		case CodeFull:
			return ErrFull
		case CodeNoWorker:
			return ErrNoWorker
		}
	}
	return err
}
