// Package result says what a caller of the library gets for a call and its outcome. A client and a
// test's group both ask it, so they answer alike. Package mayfly documents the errors.
package result

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

var (
	ErrInvalid   = errors.New("mayfly: invalid call")
	ErrIDReused  = errors.New("mayfly: the ID was first used for another command")
	ErrOverLimit = errors.New("mayfly: the machine broke a limit")
	ErrRetired   = errors.New("mayfly: the scope is retired")
	ErrExpired   = errors.New("mayfly: the ID has expired")
	ErrPanicked  = errors.New("mayfly: the call failed")
	ErrGone      = errors.New("mayfly: no group has the message's name, ID and state machine")
)

// Check returns ErrInvalid unless a write or a read is within the limits on a call.
func Check(scope, id string, body []byte) error {
	if scope == "" || len(scope) > state.MaxScope || len(id) > state.MaxID || len(body) > state.MaxBody {
		return fmt.Errorf("%w: a scope of %d bytes, an ID of %d and a body of %d", ErrInvalid, len(scope), len(id), len(body))
	}
	return nil
}

// A Result converts to a mayfly.Result.
type Result struct {
	Index   uint64
	At      time.Time
	Answer  []byte
	Replies []state.Reply
}

// ReplyOf returns what a machine or a caller is told of a message. It shares no memory.
func ReplyOf(p state.Response) state.Reply {
	r := state.Reply{From: p.From}
	switch p.Status {
	case state.Gone:
		r.Err = ErrGone
	case state.Expired:
		r.Err = ErrExpired
	default:
		var answered Result
		answered, r.Err = Of(state.Outcome{Status: p.Status, Answer: p.Answer})
		r.Answer = answered.Answer
	}
	return r
}

// Replies is ReplyOf for each of an outcome's.
func Replies(o state.Outcome) (replies []state.Reply) {
	for _, p := range o.Replies {
		replies = append(replies, ReplyOf(p))
	}
	return replies
}

// Of returns what a caller is told of an outcome.
func Of(o state.Outcome) (Result, error) {
	switch o.Status {
	case state.Decided:
		// Reads that are alike share one outcome, and each caller may change its answer.
		//guard:caller-gets-copy-of-answer bytes.Clone(o.Answer) => o.Answer
		return Result{o.Index, time.UnixMilli(o.At), bytes.Clone(o.Answer), Replies(o)}, nil
	case state.Reused:
		return Result{}, ErrIDReused
	case state.Retired:
		return Result{}, ErrRetired
	case state.Expired:
		return Result{}, fmt.Errorf("%w: the group's time is %s", ErrExpired, time.UnixMilli(o.At).UTC().Format(time.RFC3339))
	case state.OverLimit:
		return Result{Index: o.Index, At: time.UnixMilli(o.At)}, fmt.Errorf("%w: %v", ErrOverLimit, state.Breached(o.Answer))
	case state.Failed:
		return Result{}, fmt.Errorf("%w: %s", ErrPanicked, o.Answer)
	}
	return Result{}, fmt.Errorf("mayfly: the answer has status %d, which this client does not know", o.Status)
}
