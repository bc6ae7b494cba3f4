package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

// A narrowLink carries an answer in pieces, two seconds apart. Meanwhile its gateway's pings wait behind it.
type narrowLink struct {
	pieces []string
	busy   atomic.Pointer[string]
	calls  atomic.Int64
}

func (l *narrowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx := r.Context()
	if r.URL.Path == "/v1/" {
		if host := l.busy.Load(); host != nil && *host == r.URL.Host {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	l.calls.Add(1)
	l.busy.Store(&r.URL.Host)
	body, out := io.Pipe()
	context.AfterFunc(ctx, func() { out.CloseWithError(ctx.Err()) })
	go func() {
		for _, piece := range l.pieces {
			io.WriteString(out, piece)
			time.Sleep(2 * time.Second)
		}
		if strings.HasSuffix(l.pieces[len(l.pieces)-1], "}") {
			out.Close()
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/x-ndjson"}}, Body: body}, nil
}

func overNarrowLink(t *testing.T, pieces []string, test func(context.Context, *narrowLink, *client.Client)) {
	synctest.Test(t, func(t *testing.T) {
		l := &narrowLink{pieces: pieces}
		c := must(client.New(client.Config{Gateways: []string{"a", "b"}, HTTP: &http.Client{Transport: l}}))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer func() { cancel(); c.Close(); time.Sleep(time.Hour) }()
		test(ctx, l, c)
	})
}

// Bug BE11.
func TestAFeedIsNotLeftAmidAnUpdate(t *testing.T) {
	const change = `{"route":"r","sailing":"s","retired":true}` + "\n"
	pieces := strings.SplitAfter(strings.Repeat(change+"{}\n"+change, 10)+`{"route":"r","position":"p"}`+"\n", "\n")
	overNarrowLink(t, pieces, func(ctx context.Context, l *narrowLink, c *client.Client) {
		for u, err := range c.Follow(ctx, client.Feed{}) {
			if len(u.Changes) != 20 || l.calls.Load() != 1 {
				t.Errorf("%d calls bring %d changes, and %v", l.calls.Load(), len(u.Changes), err)
			}
			break
		}
	})
}

// Bug BE7.
func TestAnAnswerIsReadForAsLongAsItComes(t *testing.T) {
	pieces := strings.Split(`{"index":7,"map":"......"}`, "")
	overNarrowLink(t, pieces, func(ctx context.Context, l *narrowLink, c *client.Client) {
		if m, err := c.Route("r").Sailing("s").Seats(ctx); m.Index != 7 || l.calls.Load() != 1 {
			t.Errorf("%d calls end with %v", l.calls.Load(), err)
		}
	})
	overNarrowLink(t, pieces[:3], func(ctx context.Context, l *narrowLink, c *client.Client) {
		began := time.Now()
		if _, err := c.Route("r").Sailing("s").Seats(ctx); !errors.Is(err, context.DeadlineExceeded) || l.calls.Load() < 2 || time.Since(began) > time.Minute {
			t.Errorf("%d answers that break off end after %v with %v", l.calls.Load(), time.Since(began), err)
		}
	})
}

// An errgroup ends its context with another call's error as the cause, and net/http returns that.
func TestAnotherCallsRefusalSettlesNoWrite(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	link := roundTripper(func(r *http.Request) (*http.Response, error) {
		cancel(&client.Problem{Status: http.StatusConflict, Code: client.ErrSeatTaken, Index: 7})
		return nil, context.Cause(r.Context())
	})
	c := must(client.New(client.Config{Gateways: []string{nobody}, HTTP: &http.Client{Transport: link}}))
	_, err := c.Route("r").Sailing("s").Open(ctx, 1)
	if _, undecided := errors.AsType[*client.UndecidedError](err); !undecided || errors.Is(err, client.ErrSeatTaken) {
		t.Errorf("a write that was sent ends with %v", err)
	}
}
