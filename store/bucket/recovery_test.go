package bucket

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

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
