package instance

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// Bug L3. After a power cut, each of a start's polls gave a dead seed another second.
func TestAStartWaitsOnceForASeedThatIsSilent(t *testing.T) {
	t.Parallel()
	boxes := newBoxes(t)
	foundAll(t, boxes)
	boxes[0].stop()
	var delay atomic.Int64
	delay.Store(int64(10 * mutePatience))
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		select {
		case <-r.Context().Done():
		case <-time.After(time.Duration(delay.Load())):
			httpjson.Answer(w, answer{})
		}
	}))
	t.Cleanup(slow.Close)
	control := golden.Must(httpjson.NewClient(auth.Security{}))
	defer control.Close()
	file := slices.Concat(boxes[:4], []*box{{host: boxes[4].host, address: slow.Listener.Addr().String()}}, boxes[5:])
	start := func(patience time.Duration) (*Member, func() poll) {
		m := boxes[0].boot(file, control)
		m.patience = patience
		boxes[0].member.Store(m)
		_, v := m.snapshot()
		return m, func() poll { // as one that is in an instance, and so hears every seed out
			m.update(func(s *State) { s.Instance = "drawn" })
			return m.hurry(t.Context(), v.Seeds())
		}
	}

	if _, poll := start(time.Minute); poll().answers[4] == nil {
		t.Fatal("a seed that is only slow is not heard")
	}

	delay.Store(int64(time.Hour))
	m, poll := start(time.Second)
	if poll(); !m.Roll().IsMute(boxes[4].host) {
		t.Fatal("it has not found the seed mute")
	}
	polled := make(chan struct{})
	m, poll = start(time.Hour)
	m.Roll().Note(boxes[4].host, time.Now(), context.DeadlineExceeded) // as that poll did
	go func() { poll(); close(polled) }()
	select {
	case <-polled:
	case <-time.After(time.Minute):
		t.Fatal("it waits for the mute seed again")
	}
}
