package streamapi

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/streams"
)

func written(write func(*bufio.Writer)) string {
	var b strings.Builder
	sendBody(&b, write)
	return b.String()
}

// A slowReader takes nothing until it is told to, and then only counts.
type slowReader struct {
	http.ResponseWriter
	reads <-chan struct{}
	got   int
}

func (w *slowReader) Write(p []byte) (int, error) {
	<-w.reads
	w.got += len(p)
	return len(p), nil
}

func (*slowReader) Flush() {}

func liveHeap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestReadersOfALongAppendShareIt(t *testing.T) {
	const readers = 50
	body := `"` + pattern(streams.MaxAppend-2) + `"`
	for _, contentType := range []string{jsonType, "text/plain", defaultType} {
		for _, live := range []string{"long-poll", "sse"} {
			inRig(t, func(r *rig) {
				r.want(201, "PUT", "s", body, "Content-Type", contentType, headerClosed, "true")
				before, reads := liveHeap(), make(chan struct{})
				var reading sync.WaitGroup
				for range readers {
					reading.Go(func() {
						w := &slowReader{ResponseWriter: httptest.NewRecorder(), reads: reads}
						if r.mux.ServeHTTP(w, httptest.NewRequest("GET", Prefix+"s?offset=-1&live="+live, nil)); w.got < len(body) {
							t.Errorf("a reader got %d bytes", w.got)
						}
					})
				}
				time.Sleep(time.Second)
				if each := (liveHeap() - before) / readers; each > 256<<10 {
					t.Errorf("each reader of %s by %s holds %d KiB", contentType, live, each>>10)
				}
				close(reads)
				reading.Wait()
			})
		}
	}
}

func TestReadersOfDifferentLongAppendsShareABudget(t *testing.T) {
	inRig(t, func(r *rig) {
		const fit = maxLong / streams.MaxAppend
		body, reads := pattern(streams.MaxAppend), make(chan struct{})
		var reading sync.WaitGroup
		for i := range fit + 1 {
			r.want(201, "PUT", fmt.Sprint(i), body)
		}
		for i := range fit {
			reading.Go(func() {
				r.mux.ServeHTTP(&slowReader{ResponseWriter: httptest.NewRecorder(), reads: reads}, httptest.NewRequest("GET", fmt.Sprint(Prefix, i), nil))
			})
		}
		time.Sleep(time.Second)
		r.want(429, "GET", fmt.Sprint(fit), "")
		r.holds("0", "-1", body) // which takes no more room
		close(reads)
		reading.Wait()
		r.holds(fmt.Sprint(fit), "-1", body)
	})
}

func TestForksThatCutOneLongAppendAreReadAtOnce(t *testing.T) {
	inRig(t, func(r *rig) {
		data := pattern(1_000_000)
		r.want(201, "PUT", "source", data)
		lengths := map[string]int{"source": len(data), "short": 500_000, "long": 900_000}
		for _, fork := range []string{"short", "long"} {
			r.want(201, "PUT", fork, "", headerForkedFrom, Prefix+"source", headerForkOffset, "-1", headerForkSubOffset, fmt.Sprint(lengths[fork]))
		}
		var reading sync.WaitGroup
		for path, length := range lengths {
			reading.Go(func() { r.holds(path, "-1", data[:length]) })
		}
		reading.Wait()
	})
}
