package bench

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

// followFeed has the parts of one feed stand in for the routes' followers. A write is seen once its line and the next position are.
func (l *Load) followFeed() {
	followers := map[string]*follower{}
	for _, r := range l.routes {
		r.follower = &follower{load: l, route: r}
		followers[r.name] = r.follower
	}
	for part := range l.Feed {
		go func() {
			err := l.followPart(l.calling, client.Feed{Part: part, Parts: l.Feed}, func(u client.Update) {
				if f := followers[u.Route]; f != nil {
					f.fed(u.Changes)
				}
			})
			for _, f := range followers {
				f.mu.Lock()
				if !f.stopped {
					f.stopped, f.wrong = true, err
				}
				f.mu.Unlock()
			}
		}()
	}
}

// Client returns a client of the gateways as they are now, which waits a second for an answer. The caller closes it.
func (l *Load) Client() (*client.Client, error) {
	secure, err := l.target.BookingSecurity.ClientTLS()
	if err != nil {
		return nil, err
	}
	cfg := client.Config{Token: l.target.BookingSecurity.Token, Patience: time.Second, HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: secure}}}
	for _, g := range *cmp.Or(l.rediscovered.Load(), &l.target.Gateways) {
		if secure != nil {
			g = "https://" + g
		}
		cfg.Gateways = append(cfg.Gateways, g)
	}
	return client.New(cfg)
}

// followPart follows a feed until ctx is done, or it is refused. A restart may give the gateways other addresses.
func (l *Load) followPart(ctx context.Context, feed client.Feed, take func(client.Update)) error {
	for feed.After = map[string]string{}; ; {
		api, err := l.Client()
		if err != nil {
			return err
		}
		for u, ended := range api.Follow(ctx, feed) {
			if err = ended; err == nil {
				feed.After[u.Route] = u.Position
				if take(u); u.Deleted {
					delete(feed.After, u.Route)
				}
			}
		}
		if api.Close(); Sleep(ctx, firstBackoff) != nil {
			return nil
		}
		if p, ok := errors.AsType[*client.Problem](err); ok && !(history.Answer{Status: uint16(p.Status)}).Undecided() {
			return err
		}
	}
}

func (f *follower) fed(changes []client.Change) {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.next
	for _, c := range changes {
		if c.Booking != nil {
			next = max(next, c.Booking.Index+1)
		} else if c.Timetable != nil {
			next = max(next, c.Timetable.Index+1)
		}
	}
	if !f.stopped {
		f.reach(next, f.load.Elapsed())
	}
}
