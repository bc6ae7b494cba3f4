package dynamo

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/internal/limiter"
)

// maxRequests bounds the requests under way, and so the connections to each service.
// At 10 ms a request, it lets one process make 25,000 a second.
const maxRequests = 256

// A sender is the SDK's HTTP client. It runs requests under a limiter, since to cancel one
// would close its connection, and cost the next a TLS handshake.
type sender struct {
	client   *http.Client
	requests *limiter.Limiter

	// The limiter leaves each process some requests however late they are, and on Lambda every worker is one.
	mu      sync.Mutex
	breaker health.Breaker
	opened  time.Time
}

func newSender(client *http.Client, requests *limiter.Limiter) *sender {
	return &sender{client: client, requests: requests, breaker: health.Breaker{Patience: store.Timeout}, opened: time.Now()}
}

var errBehind = fmt.Errorf("none has been answered in time of late: %w", limiter.ErrBusy)

func (s *sender) Do(r *http.Request) (*http.Response, error) {
	if !s.admit() {
		return nil, errBehind
	}
	var answer *http.Response
	err := s.requests.Do(r.Context(), func(ctx context.Context) (err error) {
		defer s.ended(time.Now())
		answer, err = s.exchange(ctx, r)
		return err
	})
	if err != nil {
		return nil, err
	}
	return answer, nil
}

func (s *sender) admit() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.breaker.Admit(time.Since(s.opened))
}

func (s *sender) ended(began time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.breaker.Ended(time.Since(began))
}

// exchange reads the whole answer, so that the connection can be used again though
// nobody is left to read it.
func (s *sender) exchange(ctx context.Context, r *http.Request) (*http.Response, error) {
	r = r.WithContext(ctx)
	// The SDK closes a request's body as soon as it stops waiting, and its WriteTo then
	// fails with io.EOF. If net/http has yet to check for the body's end, it takes that
	// for a broken request and hangs up. So that method is hidden.
	if _, ok := r.Body.(io.WriterTo); ok && r.Body != http.NoBody {
		r.Body = struct{ io.ReadCloser }{r.Body}
	}
	answer, err := s.client.Do(r)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err != nil {
		return nil, err
	}
	answer.Body = io.NopCloser(bytes.NewReader(body))
	return answer, nil
}
