package backup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/streams"
	"github.com/ferrybook/mayfly/internal/streams/upkeep"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
)

const (
	// pauseTimeout is for each step of a pause. The tries together outlast a change of leader.
	pauseTimeout = 2 * time.Second
	pauseTries   = 3
)

// withoutForks calls begin while no stream is forked, so that no fork is in one dump and its source's bytes are not in another.
// If it cannot be sure of that, it calls begin again. A group that stays silent is not let prevent the backup of all the others,
// and so it reports whether it was sure in the end.
func withoutForks(ctx context.Context, card datadir.Card, shards catalog.Shards, begin func() error) (sure bool, _ error) {
	post, err := natsbox.Dial(card.Mail.In(card.Store.Instance))
	if err != nil {
		return false, begin()
	}
	defer post.Close()
	lasting, cancel := context.WithCancel(context.WithoutCancel(ctx)) // a backup that is interrupted still ends its pauses
	defer cancel()
	c := upkeep.Cluster{GroupClient: groupclient.NewClient(lasting, post)}
	c.Catalog = catalog.NewClient(c.GroupClient, catalog.Config{Cluster: card.Cluster, Shards: shards})
	groups := upkeep.Groups{Call: c.Call}

	eachGroup := func(ctx context.Context, step func(ctx context.Context, n int, name string)) {
		ctx, cancel := context.WithTimeout(ctx, pauseTimeout)
		defer cancel()
		var steps sync.WaitGroup
		for n, name := range streams.GroupNames() {
			steps.Go(func() { step(ctx, n, name) })
		}
		steps.Wait()
	}
	for try := 1; ; try++ {
		var resumes [streams.Groups]func(context.Context) (held bool)
		var unsure [streams.Groups]bool
		eachGroup(ctx, func(ctx context.Context, _ int, name string) { c.Catalog.Lookup(ctx, name) })
		// A pause that was not waited for could be logged after its end.
		eachGroup(lasting, func(ctx context.Context, n int, name string) {
			g, exists := c.Catalog.Cached(name)
			if !exists { // the lookup may have failed, and the group may be created meanwhile
				//guard:group-that-was-not-found-is-not-taken-for-paused skip
				resumes[n] = func(ctx context.Context) bool {
					_, err := c.Catalog.Lookup(ctx, name)
					return errors.Is(err, catalog.ErrNotFound)
				}
				return
			}
			if end := records.SleepsAt(ctx, shards, g); end != (mail.End{}) {
				resumes[n] = func(ctx context.Context) bool { return records.ProveEnd(ctx, shards, g, end) }
			} else {
				resumes[n] = groups.Pause(ctx, n)
			}
		})
		err := begin()
		eachGroup(lasting, func(ctx context.Context, n int, _ string) { unsure[n] = resumes[n] != nil && !resumes[n](ctx) })
		if sure = !slices.Contains(unsure[:], true); sure || err != nil || try == pauseTries {
			return sure, err
		}
	}
}
