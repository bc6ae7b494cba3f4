package process

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/store"
)

// A void is a post and a store that answer nothing.
type void struct {
	mailbox.Post
	store.Shards
	reached bool
}

func (v void) Reached() bool                                { return v.reached }
func (void) Send(mailbox.Address, []byte)                   {}
func (void) Listen(mailbox.Address, func([]byte)) func()    { return func() {} }
func (void) Claim(int, store.Bid, func(store.Claim, error)) {}
func (void) Read(int, store.Query, func(store.Page, error)) {}

// Bug C7. Nothing fences such a worker, and its keeper launches another every second or two.
func TestAWorkerThatNeverReachesTheMailLeaves(t *testing.T) {
	for reached, stays := range map[bool]time.Duration{false: unheardFor, true: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began, v := time.Now(), void{reached: reached}
			Run(ctx, Config{
				Orders:   invocation.Orders{Slot: group.Catalog.Slot(1), Assignments: []invocation.Assignment{{Group: group.Catalog, Incarnation: 1}}},
				Deadline: began.Add(time.Hour), Shards: v, Post: v, Log: slog.New(slog.DiscardHandler),
			})
			if stayed := time.Since(began); stayed != stays {
				t.Errorf("the mail was reached: %v; the worker stayed for %v", reached, stayed)
			}
		})
	}
}
