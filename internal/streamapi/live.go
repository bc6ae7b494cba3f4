package streamapi

import (
	"bufio"
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/ferrybook/mayfly/internal/streams"
)

const (
	// pollWait is how long a long poll waits. The protocol's test suite allows five seconds for all of one.
	pollWait = 3 * time.Second
	// eventsLast is how long a reader of server-sent events stays, before it must connect again.
	eventsLast = time.Minute
)

// A follower reads a stream as it grows. It takes small appends from the group's feed, and
// reads for itself whenever it cannot be sure that those follow on from what it has.
type follower struct {
	exchange
	watcher *watcher
	last    page
	leave   chan struct{} // ends keepAlive, if that runs
}

// follow returns a follower whose last page is the answer to q. It must be closed.
func (x exchange) follow(q streams.Query) (*follower, error) {
	w, err := x.groupOf(x.path).feed.watch(x.path) // before the read, so that nothing falls between the two
	if err != nil {
		return nil, err
	}
	f := &follower{exchange: x, watcher: w}
	if err := f.read(q); err != nil {
		w.close()
		return nil, err
	}
	return f, nil
}

func (f *follower) read(q streams.Query) error {
	p, err := f.view(q)
	if err != nil {
		return err
	}
	if f.last.head.ID != 0 && p.head.ID != f.last.head.ID {
		return errNoStream // it has been deleted, and made again
	}
	f.last = p
	return nil
}

func (f *follower) close() {
	if f.watcher.close(); f.leave != nil {
		close(f.leave)
	}
}

// keepAlive renews a sliding expiry until the follower is closed, and once more then, however slow its client is.
// It does so often enough that about a whole TTL is left if this gateway dies.
func (f *follower) keepAlive() {
	g, path, head := f.groupOf(f.path), f.path, f.last.head
	if head.Expiry.Kind != streams.Sliding {
		return
	}
	every := time.Duration(max(head.Expiry.Slack(), min(head.Expiry.Millis/2, 1000))) * time.Millisecond
	f.leave = make(chan struct{})
	go func() {
		for left := false; !left; {
			select {
			case <-time.After(every):
			case <-f.leave:
				left = true
			}
			ctx, cancel := context.WithTimeout(context.Background(), patience)
			if a, _, _ := g.ask(ctx, streams.Query{Kind: streams.Stat, Path: path}); a.Renew {
				g.batched(&streams.Op{Verb: streams.Renew, Path: path, ID: head.ID})
			}
			cancel()
		}
	}()
}

// advance waits for the page after the last. That is empty if nothing has come by a time, or the client has left.
func (f *follower) advance(until time.Time) error {
	timer := time.NewTimer(time.Until(until))
	defer timer.Stop()
	f.last.from, f.last.data = f.last.next, nil
	f.letGo()
	for len(f.last.data) == 0 && !f.last.ended() {
		if !f.last.upToDate() || !f.watcher.extend(&f.last) {
			if len(f.last.data) > 0 {
				f.watcher.doubt()
				break
			}
			if err := f.read(f.last.following(f.path)); err != nil || !time.Now().Before(until) || f.r.Context().Err() != nil {
				return err
			}
			continue
		}
		if len(f.last.data) > 0 || f.last.ended() || !time.Now().Before(until) {
			break
		}
		select {
		case <-f.watcher.bell:
		case <-timer.C:
		case <-f.r.Context().Done():
			return nil
		}
	}
	return nil
}

func (x exchange) poll(q streams.Query, cursor string) error {
	until := time.Now().Add(pollWait)
	f, err := x.follow(q)
	if err != nil {
		return err
	}
	defer f.close()
	if len(f.last.data) == 0 {
		f.keepAlive()
		if err := f.advance(until); err != nil {
			return err
		}
	}
	if !f.last.ended() {
		x.set(headerCursor, nextCursor(cursor, time.Now()))
	}
	if len(f.last.data) > 0 {
		x.sendPage(f.last, q.Kind == streams.Read)
		return nil
	}
	x.describe(f.last)
	x.set("Cache-Control", "no-store")
	x.w.WriteHeader(http.StatusNoContent)
	return nil
}

// nextCursor returns the number of the present interval, or one above the client's. Clients put it in
// their next URL, so that a cache never gives them one answer again and again.
func nextCursor(last string, now time.Time) string {
	const (
		interval = 20 // seconds
		mostLead = 3600 / interval
	)
	cursor := (now.Unix() - time.Date(2024, time.October, 9, 0, 0, 0, 0, time.UTC).Unix()) / interval
	if n, err := strconv.ParseInt(last, 10, 63); err == nil && n >= cursor {
		cursor = n + 1 + rand.Int64N(mostLead)
	}
	return strconv.FormatInt(cursor, 10)
}

func (x exchange) sendEvents(q streams.Query, cursor string) error {
	until := time.Now().Add(eventsLast)
	f, err := x.follow(q)
	if err != nil {
		return err
	}
	defer f.close()
	f.keepAlive()
	var before seam
	plain := f.last.head.IsPlainText()
	if plain && (len(f.last.data) > 0 || !f.last.ended()) {
		if before, err = x.seamBefore(f.last); err != nil {
			return err
		}
	}
	// A reader that resumes has had all before its offset. Within a character, it is sent only the rest of that, and connects again.
	resumes := q.HasFrom && cursor != newcomersCursor(q.From)
	within := resumes && before.splits(f.last)
	if resumes && finished(before) < len(before) {
		before = nil
	}
	x.set("Content-Type", "text/event-stream")
	x.set("Cache-Control", "no-cache")
	x.set("X-Accel-Buffering", "no") // for nginx
	if within || !plain && !isJSON(f.last.head.ContentType) {
		x.set("Stream-Sse-Data-Encoding", "base64")
	}
	x.w.WriteHeader(http.StatusOK)
	cursor = nextCursor(cursor, time.Now())
	// After an error the client connects again, and is told of it then.
	for {
		p, end := f.last, f.last.next
		if within {
			p, err = x.restOfCharacter(p)
			end = p.next
		} else if plain {
			p.data = before.join(p)
			end, err = x.endOfEvent(p, before)
		}
		if err != nil {
			return nil
		}
		err := sendBody(x.w, func(w *bufio.Writer) { writeEvents(w, p, end, cursor) })
		if err != nil || http.NewResponseController(x.w).Flush() != nil || f.last.ended() || time.Now().After(until) || within && len(f.last.data) > 0 {
			return nil
		}
		if f.advance(until) != nil || len(f.last.data) == 0 && !f.last.ended() {
			return nil
		}
	}
}
