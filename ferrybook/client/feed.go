package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/ferrybook/mayfly/internal/health/balancer"
)

// A Feed says which routes to follow, and from where. The zero Feed is all of them, from nothing.
type Feed struct {
	// After has the Position of each route's last [Update] that the consumer has stored.
	After map[string]string `json:"after,omitempty"`
	// Parts consumers, numbered from 0, share the routes between them. Each begins at its own gateway, as far as there are enough.
	Part  int `json:"part,omitzero"`
	Parts int `json:"parts,omitzero"`
}

// An Update is what has happened on one route since its last. A consumer that stores all of it in
// one transaction, the position too, has each change exactly once.
type Update struct {
	Route string
	// Reset says to forget all of the route first. Its sailings and bookings follow, in this and later updates.
	Reset bool
	// Deleted says to forget the route and its position. The update has nothing else.
	Deleted  bool
	Changes  []Change
	Position string
}

// A Change has one of Booking, Journey, Timetable and Retired. The first three are whole states.
type Change struct {
	Sailing   string         `json:"sailing"`
	Booking   *Booking       `json:"booking,omitempty"`
	Journey   *Journey       `json:"journey,omitempty"` // whose home the sailing is
	Timetable *FeedTimetable `json:"timetable,omitempty"`
	Retired   bool           `json:"retired,omitzero"` // forget the sailing
}

// A FeedTimetable is a sailing as it has been opened, altered or cancelled.
type FeedTimetable struct {
	Place
	Timetable
	Selling   *bool `json:"selling,omitempty"` // nil unless it is false
	Cancelled bool  `json:"cancelled,omitzero"`
}

var (
	errNoFeed    = errors.New("the answer is no feed, so it is not a gateway's")
	errFeedMoves = errors.New("the gateway is far slower than the rest")
)

// Follow yields the updates of every route, those that are made later too, and goes on at another gateway when one
// fails. It ends when ctx is done, at a refusal, or when no gateway has served it for the client's Patience. An
// error is the last thing yielded. The caller may take its time over an update, and only falls behind.
func (c *Client) Follow(ctx context.Context, from Feed) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		f := Feed{After: map[string]string{}, Part: from.Part, Parts: from.Parts}
		maps.Copy(f.After, from.After)
		var gateway, failures int
		for served, pause := time.Now(), firstPause; ; pause = min(2*pause, lastPause) {
			gateway = c.choose(failures, gateway)
			if own := max(f.Part, 0) % len(c.busy); failures == 0 && f.Parts > 1 && !c.balancer.Avoids(own) {
				gateway = own // or two parts of four would share one of eight more often than not
			}
			began := false
			err := c.followAt(ctx, gateway, f, &began, yield)
			if began {
				served, failures = time.Now(), 0
				pause = firstPause
			}
			p, _ := errors.AsType[*Problem](err)
			switch failures++; {
			case err == nil:
				return
			case ctx.Err() != nil, p != nil && !p.passing(), untrusted(err), time.Since(served) > c.cfg.Patience:
				yield(Update{}, cmp.Or(ctx.Err(), err))
				return
			case c.cfg.Retrying != nil:
				c.cfg.Retrying(err)
			}
			wait := pause
			if p != nil {
				wait = max(wait, p.retryAfter)
			}
			select {
			case <-time.After(wait + rand.N(wait/2)):
			case <-ctx.Done():
			}
		}
	}
}

// followAt makes one try, and keeps f's positions up to date. It returns nil if the caller has had enough.
func (c *Client) followAt(ctx context.Context, gateway int, f Feed, began *bool, yield func(Update, error) bool) error {
	a := c.balancer.Attempt(ctx, gateway, tryTimeout)
	defer a.Close()
	resp, err := c.openFeed(a, gateway, f)
	if err != nil {
		return err
	}
	defer resp.Body.Close()

	open, held := map[string]*Update{}, 0 // and the changes in those
	lines := bufio.NewScanner(resp.Body)
	lines.Buffer(make([]byte, 64<<10), maxAnswer)
	for lines.Scan() {
		var line struct {
			Route string `json:"route"`
			Change
			Reset    bool   `json:"reset"`
			Deleted  bool   `json:"deleted"`
			Position string `json:"position"`
			Trouble  string `json:"trouble"`
		}
		if err := json.Unmarshal(lines.Bytes(), &line); err != nil {
			return a.Explain(fmt.Errorf("the feed has broken off: %w", err))
		}
		*began = true
		u := open[line.Route]
		if u != nil && (line.Reset || line.Deleted || line.Position != "") {
			held -= len(u.Changes)
			a.Held.Store(held > 0)
		}
		if u == nil || line.Reset || line.Deleted {
			u = &Update{Route: line.Route, Reset: line.Reset, Deleted: line.Deleted}
			open[line.Route] = u
		}
		switch {
		case line.Booking != nil, line.Journey != nil, line.Timetable != nil, line.Retired:
			u.Changes, held = append(u.Changes, line.Change), held+1
			a.Held.Store(true)
		case line.Position != "", line.Deleted:
			if u.Position, f.After[u.Route] = line.Position, line.Position; u.Deleted {
				delete(f.After, u.Route)
			}
			if delete(open, u.Route); !yield(*u, nil) {
				return nil
			}
		case line.Trouble != "" && c.cfg.Retrying != nil:
			c.cfg.Retrying(fmt.Errorf("%s: %s", cmp.Or(line.Route, "the feed"), line.Trouble))
		case line.Route == "" && !c.balancer.Keeps(gateway) && held == 0:
			return errFeedMoves
		}
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

func (c *Client) openFeed(a *balancer.Attempt, gateway int, f Feed) (*http.Response, error) {
	body, err := json.Marshal(f)
	if err != nil {
		return nil, err
	}
	req, err := c.request(a.Context, gateway, http.MethodPost, "/v1/feed", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := a.Send(c.cfg.HTTP.Do, req, silentFor, true)
	if err != nil || resp.StatusCode == http.StatusOK && resp.Header.Get("Content-Type") == "application/x-ndjson" {
		return resp, err
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 == 2 {
		return nil, errNoFeed
	}
	return nil, new(request).decode(resp, nil)
}
