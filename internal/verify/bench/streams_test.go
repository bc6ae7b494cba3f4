package bench

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/streams"
	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/check/streamcheck"
)

// recordAppend returns the history of a stream whose one append is answered with an offset.
func recordAppend(next string) streamcheck.Stream {
	over, stop := context.WithCancel(context.Background())
	stop() // so nothing is read back
	records := new([appendsAtOnce]appended)
	records[0] = appended{due: 1, began: 1}
	l := &StreamLoad{
		pool: httpclient.New(nil, auth.Security{}, 1, 0), streams: make([]stream, 1), lanes: [][]*[appendsAtOnce]appended{{records}},
		start: time.Now(), run: over, calling: over, stopCalling: stop,
	}
	l.calls.Add(1)
	call := appendCall{load: l, stream: &l.streams[0], record: &records[0], next: next}
	call.answered(http.StatusOK, nil, nil)
	return l.finish().Streams[0]
}

func TestAnAppendsOffsetIsRecordedAsItWasGiven(t *testing.T) {
	at := streams.Offset{Position: 256, Index: 6}
	for _, given := range []string{at.In(0), at.In(0x800), "7", strings.Repeat("7", offsetRoom)} {
		if s := recordAppend(given); s.Appends[0].Next != given || len(s.Oddities) > 0 {
			t.Errorf("%q is recorded as %q, with oddities %q", given, s.Appends[0].Next, s.Oddities)
		}
	}
}

func TestAnOffsetThatCannotBeRecordedFailsTheRun(t *testing.T) {
	for _, given := range []string{"", strings.Repeat("7", offsetRoom+1)} {
		s := recordAppend(given)
		if report := streamcheck.Check(&streamcheck.History{Streams: []streamcheck.Stream{s}}); !report.Broken() || s.Appends[0].Next != "" {
			t.Errorf("%q is recorded as %q, with oddities %q", given, s.Appends[0].Next, s.Oddities)
		}
	}
}
