package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/groupclient"
)

// A Problem is a refusal, sent as an RFC 9457 problem document.
type Problem struct {
	Status       int
	Code, Detail string
	allow        string // with 405
	first        uint64 // with log_trimmed
	rendered     *Reply // of a refusal that the route has decided
}

func (p *Problem) Error() string { return p.Detail }

const retryAdvice = "; a write may or may not take effect, so retry it with the same Idempotency-Key"

var (
	errMalformed    = &Problem{Status: 400, Code: "bad_request", Detail: "the request is not valid HTTP, or its line and headers are over 8 KiB"}
	errConditional  = &Problem{Status: 400, Code: "bad_request", Detail: "this call takes no If-Match or If-Unmodified-Since, and a write no If-None-Match"}
	errUnauthorized = &Problem{Status: 401, Code: "unauthorized", Detail: "the bearer token is missing or wrong"}
	errForeign      = &Problem{Status: 403, Code: "foreign_origin", Detail: auth.ErrForeign.Error() + "; set MAYFLY_TOKEN to serve others"}
	errNoSuchRoute  = &Problem{Status: 404, Code: "no_such_route", Detail: "no route has this name"}
	errDelisted     = &Problem{Status: 404, Code: "no_such_route", Detail: "the route has been deleted"}
	errKeyReused    = &Problem{Status: 422, Code: "key_reused", Detail: "the Idempotency-Key was first used for another request"}
	errOverloaded   = &Problem{Status: 429, Code: "overloaded", Detail: "there is too much to do" + retryAdvice}
	errNoRoom       = &Problem{Status: 429, Code: "overloaded", Detail: "the route's disks are nearly full" + retryAdvice}
	errInternal     = &Problem{Status: 500, Code: "internal", Detail: "the route's answer could not be read" + retryAdvice}
	errFailed       = &Problem{Status: 500, Code: "internal", Detail: "the route's state machine failed on this call" + retryAdvice}
	errUnavailable  = &Problem{Status: 503, Code: "unavailable", Detail: "the route cannot be reached" + retryAdvice}
	errStopping     = &Problem{Status: 503, Code: "unavailable", Detail: "this gateway is stopping" + retryAdvice}
	errTimeout      = &Problem{Status: 504, Code: "timeout", Detail: "the route did not answer in time" + retryAdvice}
	// The gateway may be the one that was slow, so this is no verdict on the request.
	errLate = &Problem{Status: 503, Code: "unavailable", Detail: "the request did not arrive in time" + retryAdvice}

	errUnexpectedStatus = errors.New("the outcome has an unexpected status")
)

func tooLarge(most int) error {
	limit := fmt.Sprint(most>>10, " KiB")
	if most%1024 != 0 {
		limit = fmt.Sprint(most, " bytes")
	}
	return &Problem{Status: http.StatusRequestEntityTooLarge, Code: "body_too_large", Detail: "the body is over " + limit}
}

// badRequest turns what is wrong with a request, if anything, into a 400.
func badRequest(err error) error {
	if err == nil {
		return nil
	}
	return &Problem{Status: http.StatusBadRequest, Code: "bad_request", Detail: strings.ReplaceAll(err.Error(), "\n", "; ")}
}

var complaints = rate.Sometimes{Interval: time.Second}

// broken reports an answer that makes no sense. It means a bug, or a state machine that is
// newer than this gateway.
func broken(r *route, err error) error {
	complaints.Do(func() { slog.Error("unreadable answer", "route", r.Name, "err", err) })
	return errInternal
}

// problemOf says what to tell the client about any error. What is not known to
// be a refusal leaves the call undecided.
func problemOf(err error) *Problem {
	if p, ok := err.(*Problem); ok {
		return p
	}
	switch {
	case errors.Is(err, groupclient.ErrNoRoom):
		return errNoRoom
	case errors.Is(err, groupclient.ErrBusy):
		return errOverloaded
	case errors.Is(err, groupclient.ErrTimeout), errors.Is(err, context.DeadlineExceeded):
		return errTimeout
	}
	return errUnavailable
}
