package streamapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/streams"
)

func TestOnlyACreationMakesTheGroups(t *testing.T) {
	inRig(t, func(r *rig) {
		for _, method := range []string{"GET", "HEAD", "DELETE"} {
			r.want(404, method, "a", "")
		}
		r.want(404, "POST", "a", "x")
		r.want(404, "PUT", "a", "", headerForkedFrom, Prefix+"b")
		if a := r.want(200, "GET", ListPath, ""); a.text() != `{"streams":[]}`+"\n" || r.groups != nil {
			t.Errorf("the list is %s, and there are %d groups", a.text(), len(r.groups))
		}
		r.want(201, "PUT", "a", "x")
	})
}

func TestAnAppendWhoseAnswerIsLostIsMadeOnce(t *testing.T) {
	for name, headers := range map[string][]string{"producer": producer("p", 0, 0), "key": {"Idempotency-Key", "k"}} {
		for _, size := range []int{5, 300_000} {
			t.Run(fmt.Sprint(name, size), func(t *testing.T) {
				inRig(t, func(r *rig) {
					r.want(201, "PUT", "a", "")
					r.with(func() { r.after = failing(streams.Append, groupclient.ErrTimeout) })
					r.want(504, "POST", "a", pattern(size), headers...)
					r.with(func() { r.after = nil })
					r.want(204, "POST", "a", "other", headerClosed, "true")
					r.want(204, "POST", "a", pattern(size), headers...)
					r.holds("a", "-1", pattern(size)+"other")
				})
			})
		}
	}
}

// failing fails every op with a verb.
func failing(verb streams.Verb, err error) func(streams.Op) error {
	return func(op streams.Op) error {
		if op.Verb == verb {
			return err
		}
		return nil
	}
}

func TestAKeyGivesItsFirstAnswerOrIsRefused(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "")
		first := r.want(204, "POST", "a", "x", "Idempotency-Key", "k").next()
		r.want(204, "POST", "a", "y")
		if again := r.want(204, "POST", "a", "x", "Idempotency-Key", "k").next(); again != first {
			t.Errorf("the repeat got offset %s, and the first try %s", again, first)
		}
		r.want(422, "POST", "a", "z", "Idempotency-Key", "k")
		r.want(422, "POST", "a", "x", "Idempotency-Key", "k", headerClosed, "true")
		r.holds("a", "-1", "xy")
	})
}

func TestABusyGroupIsAskedAgainUnderTheSameID(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "")
		r.with(func() { r.after = failing(streams.Append, groupclient.ErrBusy) })
		done := r.later("POST", "a", "x")
		time.Sleep(time.Second)
		r.with(func() { r.after = nil })
		if a := done(); a.Code != 204 {
			t.Errorf("got %d", a.Code)
		}
		r.holds("a", "-1", "x")
	})
}

// Bug WB2.
func TestAnAppendToLowDisksIsRefusedAtOnce(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "")
		r.with(func() { r.before = failing(streams.Append, groupclient.ErrNoRoom) })
		began := time.Now()
		if a := r.want(429, "POST", "a", "x"); time.Since(began) > time.Second || !strings.Contains(a.Body.String(), "nearly full") {
			t.Errorf("after %v: %s", time.Since(began), a.Body)
		}
	})
}

func TestOfRivalsAtOneOffsetOneAppends(t *testing.T) {
	inRig(t, func(r *rig) {
		tail := r.want(201, "PUT", "a", "0").next()
		for _, form := range []func() string{
			func() string { return tail },
			func() string { return `"` + tail + `"` },
			func() string { return r.want(200, "GET", "a", "").Header().Get("Etag") },
		} {
			var rivals []func() answer
			expected := form()
			for range 20 {
				rivals = append(rivals, r.later("POST", "a", "x", "If-Match", expected))
			}
			statuses, tails := map[int]int{}, map[string]bool{}
			for _, rival := range rivals {
				a := rival()
				statuses[a.Code]++
				tail, tails[a.next()] = a.next(), true
			}
			if statuses[204] != 1 || statuses[412] != 19 || len(tails) != 1 {
				t.Errorf("rivals at one offset got %v, and tails %v", statuses, tails)
			}
		}
		r.holds("a", "-1", "0xxx")
	})
}

func TestConcurrentAppendsShareCommands(t *testing.T) {
	inRig(t, func(r *rig) {
		const writers = 700
		r.want(201, "PUT", "a", "")
		var all sync.WaitGroup
		offsets := make([]string, writers)
		for i := range writers {
			all.Go(func() { offsets[i] = r.want(204, "POST", "a", fmt.Sprintf("%1000d", i)).next() })
		}
		all.Wait()
		want := make([]string, writers)
		for i, text := range offsets {
			o, _ := streams.ParseOffset(text)
			want[o.Position/1000-1] = fmt.Sprintf("%1000d", i)
		}
		r.holds("a", "-1", strings.Join(want, ""))
		if n := len(r.groups[streams.GroupNames()[streams.GroupOf("a")]].history); n > 20 {
			t.Errorf("%d appends took %d commands", writers, n)
		}
	})
}

func TestLargeAppendsAreReadWhole(t *testing.T) {
	inRig(t, func(r *rig) {
		want := pattern(streams.MaxAppend)
		last := r.want(201, "PUT", "a", want).next()
		for _, size := range []int{1, maxInline, maxInline + 1, 224 << 10, 224<<10 + 1, 1 << 20} {
			next := r.want(204, "POST", "a", pattern(size)).next()
			if page := r.want(200, "GET", "a?offset="+last, ""); page.text() != pattern(size) || page.next() != next {
				t.Errorf("an append of %d bytes is read as %d", size, page.Body.Len())
			}
			last, want = next, want+pattern(size)
		}
		r.holds("a", "-1", want)

		message := `"` + pattern(streams.MaxAppend-2) + `"`
		r.want(201, "PUT", "j", message, "Content-Type", jsonType)
		r.holds("j", "-1", "["+message+"]")
		if size := r.stored(); size > len(want)+len(message)+10_000 {
			t.Errorf("%d bytes are stored", size)
		}
	})
}

func TestAnUploadThatIsNotWholeLeavesNothing(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "")
		empty := r.stored()
		r.with(func() { r.before = failing(streams.Append, groupclient.ErrTimeout) })
		r.want(504, "POST", "a", pattern(1<<20))
		r.holds("a", "-1", "")
		time.Sleep(2 * time.Minute)

		g := &r.newServer().groups[streams.GroupOf("a")]
		r.with(func() { r.before = nil })
		g.alone(r.t.Context(), streams.Op{Verb: streams.Stage, Upload: streams.Upload{Token: 1, Parts: 1}, Data: []byte("second")})
		g.alone(r.t.Context(), streams.Op{Verb: streams.Append, Path: "a", ContentType: "text/plain", Upload: streams.Upload{Token: 1, Parts: 2}})
		r.holds("a", "-1", "")
		if time.Sleep(2 * time.Minute); r.stored() != empty {
			t.Errorf("%d bytes are stored, want %d", r.stored(), empty)
		}
	})
}

func TestTrimmingFreesWhatIsBefore(t *testing.T) {
	inRig(t, func(r *rig) {
		first := r.want(201, "PUT", "a", pattern(500_000)).next()
		second := r.want(204, "POST", "a", "two").next()
		tail := r.want(204, "POST", "a", "three").next()
		r.want(204, "PATCH", "a", "", headerFirst, second)
		r.want(204, "PATCH", "a", "", headerFirst, first) // which gives nothing back
		r.holds("a", "-1", "three")
		r.holds("a", second, "three")
		r.want(410, "GET", "a?offset="+first, "")
		if got := r.want(200, "HEAD", "a", "").Header().Get(headerFirst); got != second || r.stored() > 200 {
			t.Errorf("the stream begins at %s, and %d bytes are stored", got, r.stored())
		}
		r.want(204, "PATCH", "a", "", headerFirst, tail)
		r.want(204, "POST", "a", "four", "If-Match", tail)
		r.holds("a", "-1", "four")
	})
}

func TestDeletedAndExpiredStreamsLeaveNothing(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "deleted", pattern(300_000))
		r.want(201, "PUT", "sliding", "x", headerTTL, "10")
		r.want(201, "PUT", "fixed", "x", headerExpiresAt, time.Now().Add(time.Minute).Format(time.RFC3339))
		for i := range 100 {
			r.want(200, "POST", "deleted", "x", append(producer(fmt.Sprint(i), 0, 0), "Idempotency-Key", fmt.Sprint(i))...)
		}
		r.want(204, "DELETE", "deleted", "")
		for range 10 { // a read always leaves a whole TTL
			r.want(200, "GET", "sliding", "")
			time.Sleep(9900 * time.Millisecond)
		}
		if time.Sleep(2 * time.Second); r.stored() != 0 {
			t.Errorf("%d bytes are stored", r.stored())
		}
	})
}

func TestAnOffsetOfAnotherHistoryIsRefused(t *testing.T) {
	inRig(t, func(r *rig) {
		kept := r.want(201, "PUT", "a", "kept").next()
		restore := r.backup("a")
		lost := r.want(204, "POST", "a", "lost").next()
		restore()
		r.want(400, "GET", "a?offset="+lost, "")
		r.want(204, "POST", "a", "anew")
		r.want(412, "POST", "a", "x", "If-Match", lost)
		r.want(204, "POST", "a", "more")
		r.want(400, "GET", "a?offset="+lost, "")
		r.holds("a", kept, "anewmore")

		tag := r.want(200, "GET", "a", "").Header().Get("Etag")
		r.want(204, "DELETE", "a", "")
		r.want(201, "PUT", "a", "life")
		r.want(204, "POST", "a", "two.two.")
		r.want(400, "GET", "a?offset="+kept, "")
		r.want(200, "GET", "a", "", "If-None-Match", tag)
	})
}

func TestBadRequestsChangeNothing(t *testing.T) {
	inRig(t, func(r *rig) {
		tail := r.want(201, "PUT", "a", "text").next()
		r.want(201, "PUT", "j", "", "Content-Type", jsonType)
		size, long, within := r.stored(), strings.Repeat("x", 256), "0000000000000002"+tail[16:]
		for _, c := range []struct {
			status               int
			method, target, body string
			headers              []string
			says                 string
		}{
			{400, "PUT", strings.Repeat("x", 513), "", nil, "at most 512 bytes"},
			{400, "PUT", "a%00b", "", nil, "control characters"},
			{400, "PUT", "a%ff", "", nil, "UTF-8"},
			{400, "PUT", "a/", "", nil, "may be empty"},
			{400, "PUT", "a/%2e%2e/b", "", nil, "may be empty"},
			{501, "PUT", "__ds/subscriptions/x", "", nil, "subscriptions"},
			{400, "PUT", "b", "", []string{"Content-Type", "json"}, "media type"},
			{400, "PUT", "b", "", []string{headerTTL, "99999999999"}, "Stream-Ttl"},
			{400, "PUT", "b", "", []string{"If-None-Match", "*"}, "takes no"},
			{400, "PUT", "b", "", []string{headerForkedFrom, "a"}, "/v1/stream/orders"},
			{400, "PUT", "b", "", []string{headerForkedFrom, Prefix + "a", headerForkOffset, within}, "no such offset"},
			{400, "PUT", "b", "{", []string{headerForkedFrom, Prefix + "j", "Content-Type", jsonType}, "not one JSON value"},
			{409, "POST", "a", "x", []string{"Content-Type", "application/x-www-form-urlencoded"}, "is text/plain"},
			{415, "POST", "a", "x", []string{"Content-Encoding", "gzip"}, "Content-Encoding"},
			{400, "POST", "a", "x", []string{headerSeq, long}, "1 to 255 bytes"},
			{400, "POST", "a", "x", producer("p", 0, 1<<53), "whole number"},
			{400, "POST", "a", "x", []string{"If-Match", "W/" + tail}, "not an offset"},
			{400, "POST", "a", "x", []string{"If-Match", ""}, "If-Match"},
			{400, "POST", "j", "1\n2", []string{"Content-Type", jsonType}, "as an array"},
			{400, "POST", "j", "\"\xff\"", []string{"Content-Type", jsonType}, "UTF-8"},
			{400, "POST", "j", " ", []string{"Content-Type", jsonType}, "not one JSON value"},
			{400, "GET", "a?offset=" + within, "", nil, "no such offset"},
			{400, "GET", "a?offset=-1&live=true", "", nil, "long-poll or sse"},
			{400, "DELETE", "a?before=" + tail, "", nil, "no query"},
			{400, "DELETE", "a", "", []string{headerFirst, tail}, "takes no"},
			{412, "DELETE", "a", "", []string{"If-Match", within}, "does not end at"},
			{400, "DELETE", "a", "", []string{"If-None-Match", tail}, "takes no"},
			{400, "PATCH", "a", "", []string{headerFirst, tail, "If-Match", tail}, "takes no"},
			{400, "PATCH", "a", "", nil, headerFirst},
			{400, "PATCH", "a", "", []string{headerFirst, within}, "no such offset"},
			{400, "GET", ListPath + "?limit=0", "", nil, "limit"},
			{400, "GET", ListPath + "?prefx=a", "", nil, "prefix"},
		} {
			var p struct{ Detail string }
			a := r.want(c.status, c.method, c.target, c.body, c.headers...)
			if json.Unmarshal(a.Body.Bytes(), &p); !strings.Contains(p.Detail, c.says) {
				t.Errorf("%s %.40s %.40q says %q, want %q", c.method, c.target, c.headers, p.Detail, c.says)
			}
		}
		if r.holds("a", "-1", "text"); r.stored() != size {
			t.Errorf("%d bytes are stored, want %d", r.stored(), size)
		}
	})
}

func TestTheListIsPagedInOrder(t *testing.T) {
	inRig(t, func(r *rig) {
		var want []string
		for i := range 700 {
			path := fmt.Sprintf("in/%03d/%s", i, strings.Repeat("x", 500))
			want = append(want, path)
			r.want(201, "PUT", path, "data")
		}
		r.want(201, "PUT", "im", "")
		r.want(201, "PUT", "io", "")
		r.want(204, "DELETE", want[0], "")
		for _, limit := range []int{1000, 70, 1} {
			var got []string
			for page := (Listing{Next: "a"}); page.Next != ""; {
				a := r.want(200, "GET", fmt.Sprintf("%s?prefix=in/&limit=%d&after=%s", ListPath, limit, page.Next), "")
				page = Listing{}
				if json.Unmarshal(a.Body.Bytes(), &page); len(page.Streams) > limit {
					t.Fatalf("a page has %d streams", len(page.Streams))
				}
				for _, s := range page.Streams {
					got = append(got, s.Path)
				}
			}
			if !slices.Equal(got, want[1:]) {
				t.Errorf("with limit %d, %d streams are listed", limit, len(got))
			}
		}
	})
}

// A body is refused unless it is JSON, and is otherwise read back as the same messages.
func FuzzJSONBodies(f *testing.F) {
	for _, body := range []string{`[1, [2], {"a": "\n", "a": 1e999}]`, `"\ud800"`, "[]", "[[]]", "\n{ }\r\n", "[1,]", "1 2", `["\ud800", " "]`} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		compact, invalid := compacted(body)
		lines, err := messages(jsonType, slices.Clone(body))
		if (err != nil) != (invalid != nil) && len(body) > 0 {
			t.Fatalf("%q: got %v, want %v", body, err, invalid)
		}
		if !strings.HasPrefix(compact, "[") {
			compact = "[" + compact + "]"
		}
		if got := written(func(w *bufio.Writer) { writeArray(w, lines) }); err == nil && (got != compact || len(got) != arrayLength(lines) || len(lines) > len(body)+1) {
			t.Errorf("%q is read back as %q", body, got)
		}
	})
}

// compacted is the standard library's word on a body.
func compacted(body []byte) (string, error) {
	if !utf8.Valid(body) {
		return "", errors.New("not UTF-8")
	}
	var b bytes.Buffer
	err := json.Compact(&b, bytes.TrimPrefix(body, []byte("\ufeff")))
	return b.String(), err
}

func FuzzRequests(f *testing.F) {
	f.Add("PUT", "", headerForkedFrom, Prefix+"a", headerForkSubOffset, "2")
	f.Add("POST", "", "If-Match", `"0000000000000004_0000000000000001"`, headerSeq, "1")
	f.Add("GET", "offset=now&live=long-poll&cursor=9223372036854775807", "If-None-Match", "*", headerTTL, "1")
	f.Add("PUT", "", headerExpiresAt, "0000-01-01T00:00:00Z", headerClosed, "TRUE")
	f.Fuzz(func(t *testing.T, method, query, name1, value1, name2, value2 string) {
		inRig(t, func(r *rig) {
			r.want(201, "PUT", "a", "text")
			for _, path := range []string{Prefix + "a", Prefix + "b", ListPath} {
				request, a := httptest.NewRequest("GET", path, strings.NewReader("body")), httptest.NewRecorder()
				request.Method, request.URL.RawQuery = method, query
				request.Header.Set("Content-Type", "text/plain")
				request.Header.Set(name1, value1)
				request.Header.Add(name2, value2)
				if r.mux.ServeHTTP(a, request); a.Code >= 500 {
					t.Errorf("got %d: %s", a.Code, a.Body)
				}
			}
		})
	})
}

func TestLongAppendsThroughSeveralGatewaysAreAllSaved(t *testing.T) {
	t.Parallel()
	const writers, size, perSecond = 30, streams.MaxAppend, 3_000_000
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "")
		intake := rate.NewLimiter(perSecond, 512<<10) // as a leader, it has room for a few parts while it works on one
		r.with(func() {
			r.before = func(op streams.Op) error {
				if !intake.AllowN(time.Now(), len(op.Data)) {
					return groupclient.ErrBusy
				}
				return nil
			}
		})
		gateways, body := []*http.ServeMux{r.mux, r.newGateway(), r.newGateway()}, strings.Repeat("x", size)
		until := time.Now().Add(2 * writers * size * time.Second / perSecond)
		var all sync.WaitGroup
		for i := range writers {
			all.Go(func() {
				for ; time.Now().Before(until); time.Sleep(time.Second) {
					request, a := httptest.NewRequest("POST", Prefix+"a", strings.NewReader(body)), httptest.NewRecorder()
					request.Header.Set("Content-Type", "text/plain")
					if gateways[i%len(gateways)].ServeHTTP(a, request); a.Code == 204 {
						return
					}
				}
				t.Errorf("writer %d was not served in twice the time that all need", i)
			})
		}
		all.Wait()
	})
}

// net/http ends a request's context when its client closes only the sending side.
func TestAClientThatHasStoppedSendingIsAnswered(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "data")
		ctx, stop := context.WithCancel(r.t.Context())
		stop()
		for _, target := range []string{Prefix + "a", Prefix + "a?offset=-1&live=long-poll", ListPath} {
			a := httptest.NewRecorder()
			if r.mux.ServeHTTP(a, httptest.NewRequestWithContext(ctx, "GET", target, nil)); a.Code != 200 {
				t.Errorf("%s got %d", target, a.Code)
			}
		}
	})
}
