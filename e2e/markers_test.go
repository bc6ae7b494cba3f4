package e2e

import (
	"crypto/rand"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	streamclient "github.com/ferrybook/mayfly/internal/streamapi/client"
	"github.com/ferrybook/mayfly/internal/streams"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// markers has the way by which each of some random texts was planted.
type markers map[string]string

func (m markers) by(way string) string {
	text := rand.Text()
	m[text] = way
	return text
}

// of returns the text that was planted in a way.
func (m markers) of(way string) string {
	for text := range m {
		if m[text] == way {
			return text
		}
	}
	panic("nothing was planted as " + way)
}

// in returns the ways of those that are in any file under a folder.
func (m markers) in(t *testing.T, dir string) (ways []string) {
	for _, text := range foundIn(t, dir, slices.Collect(maps.Keys(m))...) {
		ways = append(ways, m[text])
	}
	return slices.Sorted(slices.Values(ways))
}

func (m markers) all() []string { return slices.Sorted(maps.Values(m)) }

func (c cluster) plantInSailing(m markers, route, sailing string) {
	s, way := c.client().Route(route).Sailing(sailing), route+"/"+sailing+": "
	must(s.Open(deadline(c.t), 9))
	hold := client.Hold{Seats: []int{1}, Customer: m.by(way + "customer"), Details: m.by(way + "details")}
	b := must(s.Hold(deadline(c.t), hold, client.WithKey(m.by(way+"key"))))
	must(s.Sell(deadline(c.t), b.Name))
	hold.Details = m.by(way + "refused details")
	if _, err := s.Hold(deadline(c.t), hold); err == nil {
		c.t.Fatal("a sold seat is held")
	}
}

// plantInStream makes a stream, with headers that are names and values. It returns the bytes that it has written.
func (c cluster) plantInStream(m markers, path string, headers ...string) (written string) {
	send := func(method, body string, headers ...string) {
		written += body
		header := http.Header{"Content-Type": {"text/plain"}}
		for h := range slices.Chunk(headers, 2) {
			header.Set(h[0], h[1])
		}
		eventually(c.t, method+" "+path+" succeeds", func() bool {
			a, _ := c.streams().Do(deadline(c.t), method, streamclient.URLPath(path), header, []byte(body))
			return a.Status/100 == 2
		})
	}
	send("PUT", m.by(path+": first bytes"), headers...)
	send("POST", m.by(path+": append"))
	send("POST", m.by(path+": append with a key"), "Idempotency-Key", m.by(path+": key"))
	send("POST", m.by(path+": producer's append"), "Producer-Id", m.by(path+": producer"), "Producer-Epoch", "0", "Producer-Seq", "0")
	send("POST", m.by(path+": append in parts")+strings.Repeat(".", 600<<10)+m.by(path+": last part"))
	return written
}

func (c cluster) readStream(path string) (text string) {
	for from := "-1"; ; {
		a := must(c.streams().Read(deadline(c.t), path, from, false))
		if text, from = text+string(a.Body), a.Next(); a.UpToDate() {
			return text
		}
	}
}

func TestWhateverIsDeletedLeavesEveryFileAndNothingElseDoes(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "2", "--log-retention", "60s", "--store-latency", "0,0")
	doomed, kept := markers{}, markers{}
	series := filepath.Join(t.TempDir(), "series")
	backUp := func() { succeeds(t, "Backed up", "backup", "--data", c.Dir, series, "--incremental", "--keep", "0") }

	keptBytes := c.plantInStream(kept, "kept")
	c.plantInStream(doomed, "deleted")
	c.plantInStream(markers{}, "trimmed") // its keys and producers stay
	c.plantInStream(doomed, "source")
	c.plantInStream(doomed, "fork", "Stream-Forked-From", "/v1/stream/source", "Stream-TTL", "30")
	c.plantInStream(doomed, "dated", "Stream-Expires-At", time.Now().Add(time.Minute).Format(time.RFC3339))
	c.plantInSailing(doomed, "route-1", "sailed")
	c.plantInSailing(doomed, "route-2", "first")
	must(c.client().Route("route-1").Sailing("next").Open(deadline(t), 9))
	keptDetails := kept.by("next sailing")
	keptHold := must(c.client().Route("route-1").Sailing("next").Hold(deadline(t), client.Hold{Count: 1, Customer: "grace", Details: keptDetails}))
	trimmed := must(c.streams().Do(deadline(t), "POST", streamclient.URLPath("trimmed"), http.Header{"Content-Type": {"text/plain"}}, []byte(doomed.by("trimmed"))))
	trimAt := trimmed.Header.Get("Stream-Next-Offset")
	backUp()
	for _, dir := range []string{c.Dir, series} {
		if found := doomed.in(t, dir); !slices.Equal(found, doomed.all()) {
			t.Fatalf("of %q, the search finds only %q in %s", doomed.all(), found, dir)
		}
	}

	t.Log("all is deleted while a disk is away")
	c.allSettled("route-1", "route-2")
	for _, name := range streams.GroupNames() {
		c.settled(name)
	}
	revive := c.keepDead("store-4")
	must(c.client().Route("route-1").Sailing("sailed").Retire(deadline(t)))
	succeeds(t, "", "delete", "route-2", "--yes", "--admin", c.Admin)
	for _, status := range []int{c.onStream("DELETE", "deleted"), c.onStream("DELETE", "source"), c.onStream("PATCH", "trimmed", "Stream-First-Offset", trimAt)} {
		if status != http.StatusNoContent {
			t.Fatalf("a deletion got %d", status)
		}
	}
	time.Sleep(5 * time.Second)
	revive()

	// A minute until the last expires, the retention, three minutes for streams and one for a shard's files: see docs/operate/erase.md.
	for limit := time.Now().Add(6*time.Minute + patience); len(doomed.in(t, c.Dir)) > 0; time.Sleep(5 * time.Second) {
		if time.Now().After(limit) {
			t.Fatalf("the shards still have %q", doomed.in(t, c.Dir))
		}
	}
	backUp()
	if found := doomed.in(t, series); len(found) > 0 {
		t.Errorf("the series still has %q", found)
	}
	if found := kept.in(t, series); !slices.Equal(found, kept.all()) {
		t.Errorf("of %q, only %q are kept", kept.all(), found)
	}

	t.Log("the search is content with a trace, so what is kept is also read back whole")
	check(t, c.Stop())
	dir := filepath.Join(t.TempDir(), "data")
	succeeds(t, "", "restore", series, "--data", dir)
	c = beginIn(t, dir, spawn.Options{Flags: c.Flags})
	check(t, c.WaitReady(deadline(t)))
	for _, again := range [][]string{{"Idempotency-Key", kept.of("kept: key")}, {"Producer-Id", kept.of("kept: producer"), "Producer-Epoch", "0", "Producer-Seq", "0"}} {
		c.callStream("POST", "kept", kept.of("kept: append with a key"), append(again, "Content-Type", "text/plain")...) // adds nothing, if that is remembered
	}
	if got := c.readStream("kept"); got != keptBytes {
		t.Errorf("the kept stream had %d bytes, %.200q, and has %d, %.200q", len(keptBytes), keptBytes, len(got), got)
	}
	if got := must(c.client().Route("route-1").Sailing("next").Booking(deadline(t), keptHold.Name)).Details; got != keptDetails {
		t.Errorf("the kept booking's details were %q, and are %q", keptDetails, got)
	}
}
