package bucket

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// This file times a request by its progress. Requests share a link of unknown width, so a limit on the
// whole of one would fail all that run side by side, and each would begin again at its first byte.

var errStalled = fmt.Errorf("the request has stalled: %w", context.DeadlineExceeded)

type progressKey struct{}

// watch returns a context that ends with errStalled once its request has not [moved] for so long.
func watch(ctx context.Context, silence time.Duration) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog := time.AfterFunc(silence, func() { cancel(errStalled) })
	return context.WithValue(ctx, progressKey{}, func() { watchdog.Reset(silence) }), func() {
		watchdog.Stop()
		cancel(nil)
	}
}

// moved notes that a request has sent or received some bytes.
func moved(ctx context.Context) {
	if note, ok := ctx.Value(progressKey{}).(func()); ok {
		note()
	}
}

// A watchedTransport tells of its requests' progress.
type watchedTransport struct{ *http.Transport }

func (t watchedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Body != nil && r.Body != http.NoBody {
		r = r.WithContext(r.Context()) // a copy
		r.Body = watchedBody{r.Body, r.Context()}
	}
	answer, err := t.Transport.RoundTrip(r)
	if err == nil {
		answer.Body = watchedBody{answer.Body, r.Context()}
	}
	return answer, err
}

type watchedBody struct {
	io.ReadCloser
	ctx context.Context
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		moved(b.ctx)
	}
	return n, err
}
