package bucket

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/store"
)

// Bug QH2.
func TestALoneCallTakesFewRequestsAndARestartReadsLittle(t *testing.T) {
	story(t, usualSizes, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
		const calls = 500
		for i := range calls {
			check(t, s.Write(t.Context(), c, put("seat", fmt.Sprint(i))))
			if slots := len(f.names("log/")); slots > 80 {
				t.Fatalf("a restart would read %d slots", slots)
			}
		}
		if sent := s.Requests(); sent["put"] > calls*6/5 || sent["get"] > calls*6/5 {
			t.Errorf("%d writes take %v", calls, sent)
		}
	})
}

func TestOneRequestThatHangsDelaysALoneCallLittle(t *testing.T) {
	for kind, prefix := range map[string]string{"put": "log/", "get": headName} {
		story(t, usualSizes, func(t *testing.T, f *fake, _ *link, _ *Store, _ store.Claim) {
			l, folder := f.connect()
			s, err := open(t.Context(), folder, usualSizes)
			check(t, err)
			defer s.Close()
			c := mustClaim(t, s, "p", 2)
			time.Sleep(time.Second)
			folder.server = &forgetful{link: l, kind: kind, prefix: prefix}
			began := time.Now()
			if check(t, s.Write(t.Context(), c, put("seat", "sold"))); time.Since(began) > 60*time.Millisecond {
				t.Errorf("beside a %s that hangs, a write takes %v", kind, time.Since(began))
			}
		})
	}
}

// A forgetful server never answers the first request of a kind under a prefix.
type forgetful struct {
	*link
	kind, prefix string
	once         sync.Once
}

func (s *forgetful) forget(ctx context.Context, kind, key string) {
	forgets := false
	if kind == s.kind && strings.HasPrefix(key, "shard/"+s.prefix) {
		s.once.Do(func() { forgets = true })
	}
	if forgets {
		<-ctx.Done()
	}
}

func (s *forgetful) put(ctx context.Context, key string, body []byte, etag string) (receipt, error) {
	s.forget(ctx, "put", key)
	return s.link.put(ctx, key, body, etag)
}

func (s *forgetful) get(ctx context.Context, key string, offset, size int) ([]byte, string, error) {
	s.forget(ctx, "get", key)
	return s.link.get(ctx, key, offset, size)
}

func (s *forgetful) list(ctx context.Context, prefix, token string) ([]listed, string, error) {
	s.forget(ctx, "list", prefix)
	return s.link.list(ctx, prefix, token)
}

// Bug QN3.
func TestOneLostAnswerDoesNotStallATakeover(t *testing.T) {
	for _, kind := range []string{"put", "get", "list"} {
		story(t, usualSizes, func(t *testing.T, f *fake, _ *link, s *Store, _ store.Claim) {
			s.Close()
			l, folder := f.connect()
			folder.server = &forgetful{link: l, kind: kind, prefix: "log/"}
			began := time.Now()
			next, err := open(t.Context(), folder, usualSizes)
			check(t, err)
			if next.Close(); time.Since(began) > 4*time.Second {
				t.Errorf("beside a %s that hangs, it takes %v", kind, time.Since(began))
			}
		})
	}
}

// Bug QN1.
func TestAShardIsFoundIdleSoonAfterItsQuietTime(t *testing.T) {
	const quiet = 3 * time.Second
	for writes := 1; writes < 8; writes++ {
		story(t, usualSizes, func(t *testing.T, f *fake, _ *link, rival *Store, c store.Claim) {
			_, folder := f.connect()
			found := make(chan time.Time, 1)
			go func() {
				if err := folder.awaitIdle(t.Context(), quiet); err != nil {
					t.Error(err)
				}
				found <- time.Now()
			}()
			for range writes {
				time.Sleep(time.Second)
				check(t, rival.Write(t.Context(), c, put("count", "next")))
			}
			last := time.Now()
			if waited := (<-found).Sub(last); waited < quiet-20*time.Millisecond || waited > quiet+time.Second {
				t.Errorf("it is found idle %v after the last of %d writes", waited, writes)
			}
		})
	}
}

// A narrow server is behind a link that its requests share equally.
type narrow struct {
	*link
	rate int // bytes a second

	busy, carried atomic.Int64
}

func (n *narrow) carry(ctx context.Context, size int) error {
	const tick = 5 * time.Millisecond
	n.busy.Add(1)
	defer n.busy.Add(-1)
	for ; size > 0; moved(ctx) {
		if !clock.Sleep(ctx, tick) {
			return ctx.Err()
		}
		share := min(size, n.rate/int(time.Second/tick)/int(n.busy.Load()))
		size -= share
		n.carried.Add(int64(share))
	}
	return nil
}

func (n *narrow) put(ctx context.Context, key string, body []byte, etag string) (receipt, error) {
	if err := n.carry(ctx, len(body)); err != nil {
		return receipt{}, err
	}
	return n.link.put(ctx, key, body, etag)
}

func (n *narrow) get(ctx context.Context, key string, offset, size int) ([]byte, string, error) {
	body, etag, err := n.link.get(ctx, key, offset, size)
	return body, etag, cmp.Or(err, n.carry(ctx, len(body)))
}

func (f *fake) openNarrow(t *testing.T, z sizes, rate int) (*narrow, *Store) {
	l, folder := f.connect()
	n := &narrow{link: l, rate: rate}
	folder.server = n
	s, err := open(t.Context(), folder, z)
	check(t, err)
	t.Cleanup(func() { l.resume(); s.Close() })
	return n, s
}

// Bug BG6.
func TestARestartOverANarrowLinkReadsEverythingOnce(t *testing.T) {
	z := usualSizes
	z.object = 256 << 10
	story(t, z, func(t *testing.T, f *fake, _ *link, s *Store, c store.Claim) {
		const values, size = 100, 20 << 10
		for i := range values {
			check(t, s.Write(t.Context(), c, put(fmt.Sprint(i), strings.Repeat("v", size))))
		}
		s.Close()
		if n, _ := f.openNarrow(t, z, 50<<10); n.carried.Load() > 2*values*size {
			t.Errorf("it takes %d bytes to open a shard of %d", n.carried.Load(), values*size)
		}
	})
}

// Bug BG3. The writes would take two fifths of the link, if each were sent once.
func TestANarrowLinkRecoversFromAPause(t *testing.T) {
	z := usualSizes
	z.saveEvery, z.slots = time.Hour, 1<<20
	synctest.Test(t, func(t *testing.T) {
		n, s := newFake(1).openNarrow(t, z, 2500<<10)
		c, value := mustClaim(t, s, "p", 1), strings.Repeat("v", 10<<10)
		load := func(lasts time.Duration) (prompt *atomic.Int64) {
			prompt = new(atomic.Int64)
			for began := time.Now(); time.Since(began) < lasts; time.Sleep(10 * time.Millisecond) {
				sent := time.Now()
				s.StartWrite(c, put("seat", value), func(err error) {
					if err == nil && time.Since(sent) < store.Timeout {
						prompt.Add(1)
					}
				})
			}
			return prompt
		}
		load(time.Second)
		n.pause("")
		load(5 * time.Second)
		n.resume()
		load(5 * time.Second)
		prompt := load(5 * time.Second)
		if time.Sleep(store.Timeout); prompt.Load() != 500 {
			t.Errorf("only %d of 500 writes end in time", prompt.Load())
		}
	})
}

func TestARealRequestTellsOfItsProgress(t *testing.T) {
	awstest.Credentials(t)
	content := make([]byte, 1<<20)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		if w.Header().Set("ETag", `"1"`); r.Method == http.MethodGet {
			w.Write(content)
		}
	}))
	defer server.Close()
	f, err := dial(t.Context(), "s3://b/p?endpoint="+server.URL, "shard")
	check(t, err)
	defer f.close()
	var moves atomic.Int64
	ctx := context.WithValue(t.Context(), progressKey{}, func() { moves.Add(1) })
	_, err = f.put(ctx, "blob", content, "")
	check(t, err)
	sending := moves.Swap(0)
	_, _, err = f.get(ctx, "blob", 0, 0)
	if check(t, err); sending < 2 || moves.Load() < 2 {
		t.Errorf("a PUT tells of it %d times, and a GET %d", sending, moves.Load())
	}
}

// Bug BG6. Callers ask for three times what the link can carry, and each gives up in the end.
func TestANarrowLinkThatIsOverloadedStillServesSomeInTime(t *testing.T) {
	const rate, size, lasts = 2500 << 10, 75 << 10, 30 * time.Second
	value := strings.Repeat("v", size)
	for kind, call := range map[string]func(*Store, store.Claim, func(error)){
		"reads": func(s *Store, _ store.Claim, done func(error)) {
			s.StartRead(store.Key("p", []byte("table")), func(_ store.Page, err error) { done(err) })
		},
		"writes": func(s *Store, c store.Claim, done func(error)) { s.StartWrite(c, put("table", value), done) },
	} {
		synctest.Test(t, func(t *testing.T) {
			_, s := newFake(1).openNarrow(t, usualSizes, rate)
			c := mustClaim(t, s, "p", 1)
			check(t, s.Write(t.Context(), c, put("table", value)))
			var served atomic.Int64
			for began := time.Now(); time.Since(began) < lasts; time.Sleep(10 * time.Millisecond) {
				sent := time.Now()
				call(s, c, func(err error) {
					if err == nil && time.Since(sent) < store.Timeout {
						served.Add(size)
					}
				})
			}
			if share := served.Load() * 100 / int64(rate*lasts.Seconds()); share < 50 {
				t.Errorf("the %s that end in time take %d%% of the link", kind, share)
			}
		})
	}
}
