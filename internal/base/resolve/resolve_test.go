package resolve

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var address = []string{"192.0.2.1"}

// servers returns a resolver whose name servers each take so long.
func servers(takes func(server int) time.Duration) *resolver {
	return &resolver{ask: func(ctx context.Context, _ string, skip int) ([]string, error) {
		select {
		case <-time.After(takes(skip)):
			return address, nil
		case <-ctx.Done():
			return nil, &net.DNSError{IsTimeout: true}
		}
	}}
}

// finds is as patient as a connection to a mailbox server.
func finds(r *resolver) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	found, _ := r.host(ctx, "ferry.test")
	return slices.Equal(found, address)
}

func TestOneNameServerThatAnswersIsEnough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for answers := range nameServers {
			if !finds(servers(func(n int) time.Duration { return (time.Duration(n-answers) * time.Hour).Abs() })) {
				t.Errorf("server %d was not heard", answers+1)
			}
		}
	})
}

func TestASlowAnswerServesLaterTriesAndOutlastsSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(giveUpAfter)
		var takes atomic.Int64
		takes.Store(int64(1500 * time.Millisecond))
		r := servers(func(int) time.Duration { return time.Duration(takes.Load()) })
		if finds(r) {
			t.Fatal("it was found before any answer")
		}
		time.Sleep(time.Second)
		if takes.Store(int64(time.Hour)); !finds(r) {
			t.Error("the last address was not used")
		}
	})
}

func TestAServerThatIsSkippedStaysSkipped(t *testing.T) {
	dial := skipping(1)
	for i, server := range []string{"127.0.0.2:53", "127.0.0.3:53", "127.0.0.2:53", "127.0.0.3:53"} {
		c, err := dial(t.Context(), "udp", server) // which sends nothing
		if errors.Is(err, errSkipped) != (i%2 == 0) {
			t.Errorf("dial %d: %v", i, err)
		}
		if c != nil {
			c.Close()
		}
	}
}

func TestAMissingNameIsSeldomAskedForAndSoonFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		var exists atomic.Bool
		r := &resolver{ask: func(_ context.Context, _ string, skip int) ([]string, error) {
			if skip == 0 {
				asked.Add(1)
			}
			if time.Sleep(time.Millisecond); exists.Load() {
				return address, nil
			}
			return nil, &net.DNSError{IsNotFound: true}
		}}
		redial := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				for range 3 {
					go finds(r)
				}
			}
		}
		redial(time.Minute)
		if n := asked.Load(); n > 70 {
			t.Errorf("%d lookups in a minute", n)
		}
		exists.Store(true)
		if redial(longestUse); !finds(r) {
			t.Error("the name is back, and is not found")
		}

		// A machine restarts.
		exists.Store(false)
		if redial(time.Second); finds(r) {
			t.Error("the name has gone, and is still found")
		}
		exists.Store(true)
		if redial(2 * shortestUse); !finds(r) {
			t.Error("a short absence is long remembered")
		}
	})
}
