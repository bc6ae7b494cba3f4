package streamapi

import (
	"bufio"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/streams"
)

// dataOf joins the data events of a text stream, as a browser would read them.
func dataOf(events string) string {
	var data strings.Builder
	for event := range strings.SplitSeq(events, "\n\n") {
		var lines []string
		for line := range strings.SplitSeq(event, "\n") {
			if value, ok := strings.CutPrefix(line, "data:"); ok && strings.HasPrefix(event, "event: data\n") {
				lines = append(lines, strings.TrimPrefix(value, " "))
			}
		}
		data.WriteString(strings.Join(lines, "\n"))
	}
	return data.String()
}

func TestFollowersMissNothingWhenTheFeedFails(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "")
		var followers []func() answer
		want := ""
		for i := range 200 {
			followers = append(followers, r.later("GET", "a?offset=-1&live=sse", ""))
			r.with(func() {
				if r.tailFails = nil; i/20%3 == 1 {
					r.tailFails = groupclient.ErrTimeout
				}
			})
			data := fmt.Sprintf(" line %d\n\n", i)
			if i%50 == 7 {
				data += pattern(200_000)
			}
			r.want(204, "POST", "a", data)
			want += data
		}
		r.want(204, "POST", "a", "", headerClosed, "true")
		for i, follower := range followers {
			if got := follower().text(); dataOf(got) != want || !strings.Contains(got, `"streamClosed":true`) {
				t.Fatalf("follower %d has had %d bytes, want %d", i, len(dataOf(got)), len(want))
			}
		}
	})
}

func TestFollowersAtTheTailAskTheGroupNothing(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "")
		follower := r.later("GET", "a?offset=now&live=sse", "")
		time.Sleep(time.Second)
		var before int
		r.with(func() { before = r.queries })
		for range 50 {
			r.want(204, "POST", "a", "x")
		}
		r.want(204, "POST", "a", "!", headerClosed, "true")
		if got := dataOf(follower().text()); got != strings.Repeat("x", 50)+"!" || r.queries != before {
			t.Errorf("the follower has had %q, by %d queries", got, r.queries-before)
		}
	})
}

// Two readers begin together. The feed starts from the one that read later, after the other's append.
func TestAReaderFromBeforeTheFeedReadsAgain(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "")
		s := r.newServer()
		watch := func() (*watcher, page) {
			w, _ := s.groupOf("a").feed.watch("a")
			p, _ := exchange{server: s, holds: new(*longAppend)}.read(t.Context(), streams.Query{Kind: streams.Stat, Path: "a"})
			return w, p
		}
		early, earlyPage := watch()
		defer early.close()
		r.want(204, "POST", "a", "x")
		late, latePage := watch()
		defer late.close()
		if !late.extend(&latePage) || early.extend(&earlyPage) {
			t.Error("a reader waits for an append that the feed has passed")
		}
	})
}

func TestAFollowerOfALostHistoryIsRefused(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "kept")
		restore := r.backup("a")
		poll := r.later("GET", "a?live=long-poll&offset="+r.want(204, "POST", "a", "lost").next(), "")
		time.Sleep(time.Second)
		restore()
		r.want(204, "POST", "a", "anew")
		if a := poll(); a.Code != 400 {
			t.Errorf("the follower got %d, %q", a.Code, a.text())
		}
	})
}

func TestAFollowerSeesADeletion(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "")
		poll := r.later("GET", "a?offset=-1&live=long-poll", "")
		time.Sleep(time.Second)
		r.want(204, "DELETE", "a", "")
		r.want(201, "PUT", "a", "another life")
		if a := poll(); a.Code != 404 {
			t.Errorf("the follower got %d, %q", a.Code, a.text())
		}
	})
}

func TestAFollowerKeepsASlidingStreamAlive(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "", headerTTL, "1")
		r.want(200, "GET", "a?offset=-1&live=sse", "") // for a minute
		r.want(204, "GET", "a?offset=-1&live=long-poll", "")
		r.want(200, "HEAD", "a", "")
		time.Sleep(1200 * time.Millisecond)
		r.want(404, "HEAD", "a", "")
	})
}

func TestABrowserResumesAtItsLastEvent(t *testing.T) {
	inRig(t, func(r *rig) {
		first := r.want(201, "PUT", "a", "one").next()
		last := r.want(204, "POST", "a", "two", headerClosed, "true").next()
		if got := r.want(200, "GET", "a?offset=-1&live=sse", "", "Last-Event-ID", first).text(); dataOf(got) != "two" || !strings.Contains(got, "\nid:"+last) {
			t.Errorf("got %q", got)
		}
	})
}

func FuzzTextEvents(f *testing.F) {
	f.Add(" a\r\n\r\nevent: control\rdata: b\n")
	f.Fuzz(func(t *testing.T, text string) {
		events := written(func(w *bufio.Writer) {
			writeEvents(w, page{head: streams.Head{ContentType: "text/plain"}, data: []byte(text)}, streams.Offset{}, "1")
		})
		if want := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text); dataOf(events) != want || strings.Contains(events, "\r") {
			t.Errorf("%q is sent as %q", text, events)
		}
	})
}
