package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/courier"
)

// A problem is a refusal, sent as an RFC 9457 problem document.
type problem struct {
	status       int
	code, detail string
	allow        string // with 405
	first        uint64 // with log_trimmed
}

func (p *problem) Error() string { return p.detail }

const retryAdvice = "; a write may or may not take effect, so retry it with the same Idempotency-Key"

var (
	errLongHeader   = &problem{status: 400, code: "bad_request", detail: "the request's line and headers are over 8 KiB"}
	errMalformed    = &problem{status: 400, code: "bad_request", detail: "the request is not valid HTTP, or its line and headers are over 8 KiB"}
	errUnauthorized = &problem{status: 401, code: "unauthorized", detail: "the bearer token is missing or wrong"}
	errRetired      = &problem{status: 410, code: "sailing_retired", detail: "the sailing has been retired"}
	errTooLarge     = &problem{status: 413, code: "body_too_large", detail: "the body is over 64 KiB"}
	errKeyReused    = &problem{status: 422, code: "key_reused", detail: "the Idempotency-Key was first used for another request"}
	errOverloaded   = &problem{status: 429, code: "overloaded", detail: "there is too much to do" + retryAdvice}
	errInternal     = &problem{status: 500, code: "internal", detail: "the route's answer could not be read" + retryAdvice}
	errFailed       = &problem{status: 500, code: "internal", detail: "the route's state machine failed on this call" + retryAdvice}
	errUnavailable  = &problem{status: 503, code: "unavailable", detail: "the route cannot be reached" + retryAdvice}
	errTimeout      = &problem{status: 504, code: "timeout", detail: "the route did not answer in time" + retryAdvice}
	// The gateway may be the one that was slow, so this is no verdict on the request.
	errLate = &problem{status: 503, code: "unavailable", detail: "the request did not arrive in time" + retryAdvice}

	errUnexpectedStatus = errors.New("the outcome has an unexpected status")
)

// refusals gives the status and detail of each of the ledger's refusals.
var refusals = [...]problem{
	ledger.SailingExists: {status: 409, detail: "the sailing is already open"},
	ledger.NoSuchSailing: {status: 404, detail: "the route has no such sailing"},
	ledger.NoSuchBooking: {status: 404, detail: "the sailing has no such booking"},
	ledger.SeatTaken:     {status: 409, detail: "one of the seats is held or sold"},
	ledger.NoSuchSeat:    {status: 409, detail: "one of the seats is beyond the sailing's last"},
	ledger.SoldOut:       {status: 409, detail: "too few seats are free"},
	ledger.WrongState:    {status: 409, detail: "the booking's state does not allow this"},
	ledger.HoldsLive:     {status: 409, detail: "the sailing has holds that have not expired"},
	ledger.Invalid:       {status: 500, detail: "the route's workers do not know this call"},
	ledger.Damaged:       {status: 500, detail: "what is stored for the sailing cannot be read"},
}

// statusOf returns the HTTP status of a decided answer.
func statusOf(op ledger.Op, code ledger.Code) int {
	switch {
	case code != ledger.OK:
		return refusals[code].status
	case op == ledger.Open || op == ledger.Hold:
		return http.StatusCreated
	}
	return http.StatusOK
}

// badRequest turns what is wrong with a request, if anything, into a 400.
func badRequest(err error) error {
	if err == nil {
		return nil
	}
	return &problem{status: http.StatusBadRequest, code: "bad_request", detail: strings.ReplaceAll(err.Error(), "\n", "; ")}
}

var complaints = rate.Sometimes{Interval: time.Second}

// broken reports an answer that makes no sense. It means a bug, or workers newer
// than this gateway.
func broken(r *route, err error) error {
	complaints.Do(func() { slog.Error("unreadable answer", "route", r.Name, "err", err) })
	return errInternal
}

// problemOf says what to tell the client about any error. What is not known to
// be a refusal leaves the call undecided.
func problemOf(err error) *problem {
	if p, ok := err.(*problem); ok {
		return p
	}
	switch {
	case errors.Is(err, courier.ErrBusy):
		return errOverloaded
	case errors.Is(err, courier.ErrTimeout), errors.Is(err, context.DeadlineExceeded):
		return errTimeout
	}
	return errUnavailable
}
