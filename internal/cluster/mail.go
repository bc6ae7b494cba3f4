package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/courier"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
)

// A formerMail is a list of mailbox servers, and until when workers may still hold it.
type formerMail struct {
	servers []natsbox.Server
	until   time.Time
}

// checkMailMeets returns an error if a worker that is still alive might not hear
// the holders of a new list of mailbox servers.
func (r *running) checkMailMeets(next natsbox.Config) error {
	const advice = "add or remove at most two mailbox servers in one worker's lifetime, or any number in two zones of three"
	if !natsbox.Meet(r.mail().Servers, next.Servers) {
		return fmt.Errorf("some routes would have no mailbox server that their workers know of: %s", advice)
	}
	for _, former := range slices.Backward(r.formerMail) {
		if time.Now().Before(former.until) && !natsbox.Meet(former.servers, next.Servers) {
			return fmt.Errorf("this change to the mailbox servers waits until %s, for the workers from before the last: %s", former.until.Format(time.TimeOnly), advice)
		}
	}
	return nil
}

// changeMail takes up a list of mailbox servers, if it is a new one.
func (r *running) changeMail(next natsbox.Config) error {
	servers := r.mail().Servers
	if slices.Equal(servers, next.Servers) {
		return nil
	}
	r.formerMail = append(r.formerMail, formerMail{servers, time.Now().Add(r.Lifetime)})
	return r.courier.set(next)
}

// A latestCourier uses the mailbox servers that it was last given. It connects to them
// only if it is used, which on most machines of a large cluster it never is.
type latestCourier struct{ current atomic.Pointer[lazyCourier] }

type lazyCourier struct {
	client func() *courier.Client
	close  func()
}

// set leaves the calls that are under way with the former servers. Those still reach every
// worker, as checkMailMeets has seen to.
func (c *latestCourier) set(cfg natsbox.Config) error {
	post, err := natsbox.Dial(cfg)
	if err != nil {
		return err
	}
	life, end := context.WithCancel(context.Background())
	former := c.current.Swap(&lazyCourier{
		client: sync.OnceValue(func() *courier.Client { return courier.NewClient(life, post) }),
		close:  func() { end(); post.Close() },
	})
	if former != nil {
		time.AfterFunc(2*courier.Deadline, former.close) // once its calls have ended
	}
	return nil
}

func (c *latestCourier) close() { c.current.Load().close() }

func (c *latestCourier) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	return c.current.Load().client().Do(ctx, g, r)
}
