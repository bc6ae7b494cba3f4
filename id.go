package mayfly

import (
	"context"
	"time"

	"github.com/ferrybook/mayfly/internal/base/chance"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// NewID returns a fresh ID that expires after a lifetime of at most 31 days, by this machine's clock.
// From then on a write with it gets [ErrExpired], and the group keeps nothing of it.
//
// It reads until-T-R, where T is that time in Unix milliseconds and R is random. Any
// ID of that shape expires, whoever made it.
func NewID(lifetime time.Duration) string {
	return state.Command{ID: state.RandomID(chance.Source{}), Expires: max(time.Now().Add(lifetime).UnixMilli(), 1e12)}.Name()
}

// An ID that the client picks outlives the call's deadline by idSlack, which allows for a slow clock.
// So a call with no deadline is tried for that long.
const (
	idSlack     = 5 * time.Minute
	longestCall = 24 * time.Hour
)

func (c *Client) writeUnnamed(ctx context.Context, group string, w state.Command) (Result, error) {
	lifetime := idSlack
	if deadline, ok := ctx.Deadline(); ok {
		lifetime += min(time.Until(deadline), longestCall)
	}
	known, _ := c.skews.Load(group)
	skew, ok := known.(*state.Skew)
	if !ok {
		skew = new(state.Skew)
	}
	w.ID, w.Expires = state.RandomID(chance.Source{}), skew.Expiry(time.Now().UnixMilli(), lifetime)
	o, err := c.carry(ctx, group, nil, mail.Request{Verb: mail.Write, Command: w})
	if err != nil {
		return Result{}, err
	}
	if skew.Heed(time.Now().UnixMilli(), o); !ok && o.Status != state.Decided {
		c.skews.Store(group, skew)
	}
	return resultOf(o)
}
