package bench

import (
	"net/http"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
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
			err := l.followPart(part, followers)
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

func (l *Load) followPart(part int, followers map[string]*follower) error {
	secure, err := l.target.BookingSecurity.ClientTLS()
	if err != nil {
		return err
	}
	cfg := client.Config{Token: l.target.BookingSecurity.Token, Patience: time.Hour, HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: secure}}}
	for _, g := range l.target.Gateways {
		if secure != nil {
			g = "https://" + g
		}
		cfg.Gateways = append(cfg.Gateways, g)
	}
	api, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer api.Close()
	for u, err := range api.Follow(l.calling, client.Feed{Part: part, Parts: l.Feed}) {
		if err != nil && l.calling.Err() == nil {
			return err
		}
		if f := followers[u.Route]; f != nil {
			f.fed(u.Changes)
		}
	}
	return nil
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
