package streamapi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"

	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/streams"
)

func problem(status int, code, detail string) *gateway.Problem {
	return &gateway.Problem{Status: status, Code: code, Detail: detail}
}

func badRequest(format string, args ...any) error {
	return problem(http.StatusBadRequest, "bad_request", fmt.Sprintf(format, args...))
}

const retryAdvice = "; a write may or may not take effect, so repeat an append only with the same Producer headers, Idempotency-Key or If-Match"

var (
	errNoGroup = errors.New("no stream has ever been created")

	errNoStream      = problem(404, "no_such_stream", "there is no stream at this path; PUT creates one")
	errNoSource      = problem(404, "no_such_stream", "there is no stream at Stream-Forked-From")
	errSourceDeleted = problem(409, "stream_deleted", "the stream at Stream-Forked-From has been deleted")
	errInheritedLost = problem(410, "inherited_lost", "the stream from which this fork inherits has been restored to a time before it had these bytes")
	errOverloaded    = problem(429, "overloaded", "there is too much to do"+retryAdvice)
	errNoRoom        = problem(429, "overloaded", "the stream's disks are nearly full"+retryAdvice)
	errInternal      = problem(500, "internal", "the streams' state machine failed on this call"+retryAdvice)
	errUnavailable   = problem(503, "unavailable", "the stream cannot be reached"+retryAdvice)
	errClientLeft    = problem(503, "unavailable", "the client has closed its side of the connection, and may have gone on without this deletion; keep it open, or give an Idempotency-Key")
	errTimeout       = problem(504, "timeout", "the stream did not answer in time"+retryAdvice)
)

// refusals has the answer to each verdict that changes nothing.
var refusals = map[streams.Verdict]error{
	streams.Missing:      errNoStream,
	streams.Gone:         problem(410, "stream_deleted", "the stream has been deleted, and is kept only for its forks"),
	streams.Ended:        problem(410, "stream_deleted", "the stream that was created with this Idempotency-Key has since been deleted, or has expired; a new one takes a new key"),
	streams.Differs:      problem(409, "stream_exists", "the path is taken by a stream with another content type, expiry, closure or source, or by a deleted one that still has forks"),
	streams.Closed:       problem(409, "stream_closed", "the stream is closed"),
	streams.Moved:        problem(412, "offset_moved", "the stream does not end at If-Match; Stream-Next-Offset says where it does"),
	streams.LateSeq:      problem(409, "stream_seq", "Stream-Seq must be above that of the last append, compared byte by byte"),
	streams.StaleEpoch:   problem(403, "stale_epoch", "the producer has since used a higher Producer-Epoch"),
	streams.NewEpochLate: problem(400, "bad_request", "a new Producer-Epoch must begin with Producer-Seq 0"),
	streams.Gap:          problem(409, "sequence_gap", "the producer's earlier appends have not arrived; Producer-Expected-Seq is the first of them"),
	streams.KeyReused:    problem(422, "key_reused", "the Idempotency-Key was first used for another request"),
	streams.NoSuchOffset: problem(400, "no_such_offset", "this stream has no such offset: it is another stream's, or from before a deletion or a restore"),
	streams.Trimmed:      problem(410, "stream_trimmed", "the bytes at this offset have been trimmed; offset -1 is the first that is kept"),
	streams.TooDeep:      problem(400, "bad_request", fmt.Sprintf("a fork may inherit from at most %d streams", streams.MaxDepth)),
	streams.Lapsed:       problem(503, "unavailable", "the request took too long, and has changed nothing"),
	streams.Paused:       problem(503, "unavailable", "no fork is made while a backup begins; this request has changed nothing"),
	streams.Malformed:    errInternal,
}

func wrongType(has, given string) error {
	return problem(409, "content_type", fmt.Sprintf("the stream's Content-Type is %s, and the request's is %s", has, given))
}

// broken reports an answer that makes no sense. It means a bug, or a worker that is newer than this gateway.
func broken(group string, err error) error {
	slog.Error("unreadable answer", "group", group, "err", err)
	return errInternal
}

// problemOf says what to tell the client about any error. What is not a refusal leaves the call undecided.
func problemOf(err error) error {
	switch _, refusal := err.(*gateway.Problem); {
	case refusal:
		return err
	case err == errNoGroup:
		return errNoStream
	case errors.Is(err, groupclient.ErrNoRoom):
		return errNoRoom
	case errors.Is(err, groupclient.ErrBusy):
		return errOverloaded
	case errors.Is(err, groupclient.ErrTimeout), errors.Is(err, context.DeadlineExceeded):
		return errTimeout
	}
	return errUnavailable
}
