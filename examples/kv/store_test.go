package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/mayflytest"
)

func newStore() mayfly.Machine { return store{} }

// A bucket is one scope of a group.
type bucket struct {
	*mayflytest.Group
	t *testing.T
}

func newBucket(t *testing.T) bucket { return bucket{mayflytest.NewGroup(t, newStore), t} }

func (b bucket) send(request string) string {
	b.t.Helper()
	var r mayfly.Result
	var err error
	if strings.Contains(request, `"op":"get"`) || strings.Contains(request, `"op":"list"`) {
		r, err = b.Read("bucket", []byte(request))
	} else {
		r, err = b.Write("bucket", "", []byte(request))
	}
	if err != nil {
		b.t.Fatalf("%.200s: %v", request, err)
	}
	return strings.TrimSpace(string(r.Answer))
}

// expect requires that a request's answer has some text.
func (b bucket) expect(request, want string) {
	b.t.Helper()
	if got := b.send(request); !strings.Contains(got, want) {
		b.t.Errorf("%.200s\n got %.200s\nwant %.200s", request, got, want)
	}
}

func TestCompareAndSwap(t *testing.T) {
	b := newBucket(t)
	b.expect(`{"op":"put","key":"k","value":"<a>","if_version":0}`, `{"version":1}`)
	b.expect(`{"op":"put","key":"k","value":"b","if_version":0}`, `{"error":"conflict","version":1}`)
	b.expect(`{"op":"get","key":"k"}`, `{"key":"k","value":"<a>","version":1}`)
	b.expect(`{"op":"put","key":"k","value":null,"if_version":1}`, `{"version":3}`)
	b.expect(`{"op":"get","key":"k"}`, `{"key":"k","value":null,"version":3}`)
	b.expect(`{"op":"delete","key":"k","if_version":1}`, `{"error":"conflict","version":3}`)
	b.expect(`{"op":"delete","key":"k","if_version":3}`, `{"version":0}`)
	b.expect(`{"op":"get","key":"k"}`, `{"error":"not_found"}`)
	b.expect(`{"op":"put","key":"k","value":"c","if_version":3}`, `{"error":"conflict","version":0}`)
}

func TestExpiry(t *testing.T) {
	b := newBucket(t)
	for _, key := range []string{"brief", "renewed", "kept"} {
		b.send(`{"op":"put","key":"` + key + `","value":1,"ttl_ms":1000}`)
	}
	b.Advance(999 * time.Millisecond)
	b.expect(`{"op":"get","key":"brief"}`, `"value":1`)
	b.send(`{"op":"put","key":"renewed","value":2,"ttl_ms":1000}`)
	b.send(`{"op":"put","key":"kept","value":2}`)
	b.send(`{"op":"sweep","key":"renewed"}`) // which anyone may send
	b.Advance(time.Millisecond)
	b.expect(`{"op":"get","key":"brief"}`, "not_found")
	b.expect(`{"op":"get","key":"renewed"}`, `"value":2`)
	b.Advance(time.Hour)
	b.expect(`{"op":"list"}`, `{"items":[{"key":"kept","value":2,"version":6}]}`)
	b.expect(`{"op":"put","key":"brief","value":3,"if_version":0}`, `{"version":`)
}

// A page counts the keys that it passes, so one that had expired and stayed would make it end early.
func TestExpiredKeysAreFreedAndListsArePaged(t *testing.T) {
	b := newBucket(t)
	large := `"` + strings.Repeat("v", 60<<10) + `"`
	for _, key := range []string{"a1", "a2", "a3"} {
		b.send(`{"op":"put","key":"` + key + `","value":` + large + `,"ttl_ms":1000}`)
	}
	b.send(`{"op":"put","key":"b","value":1}`)
	b.expect(`{"op":"list","prefix":"a"}`, `"next":"a2"`)
	if last := b.send(`{"op":"list","prefix":"a","from":"a3"}`); !strings.Contains(last, `"a3"`) || strings.Contains(last, `"next"`) {
		t.Errorf("the last page is %.50s…", last)
	}
	b.Advance(time.Second)
	b.expect(`{"op":"list"}`, `{"items":[{"key":"b","value":1,"version":4}]}`)
}

var badCommands = []string{
	``, `put k v`, `null`, `[]`, `{}`, `{"op":"put","key":"k"}`, `{"op":"put","value":1}`, `{"op":"put","key":"k","value":1}x`,
	`{"op":"put","key":"k","value":1,"ifversion":7}`, `{"op":"put","key":"k","value":1,"if_version":null}`, `{"op":"put","key":"k","value":1,"if_version":-1}`,
	`{"op":"put","key":"k","value":1,"ttl_ms":0}`, `{"op":"put","key":"k","value":1,"ttl_ms":9223372036854775807}`, `{"op":"put","key":7,"value":1}`,
	`{"op":"delete","key":"k","value":1}`, `{"op":"put","KEY":"k","value":1}`, "{\"op\":\"put\",\"key\":\"k\",\"value\":\"\xff\"}",
	`{"op":"put","key":"` + strings.Repeat("k", maxKey+1) + `","value":1}`,
}

func TestBadCommandsChangeNothing(t *testing.T) {
	b := newBucket(t)
	b.expect("\ufeff"+`{"op":"put","key":"k","value":"first"}`+"\r\n", `{"version":1}`)
	for _, command := range badCommands {
		b.expect(command, `{"error":"bad_request","detail":"`)
	}
	b.expect(`{"op":"list"}`, `{"items":[{"key":"k","value":"first","version":1}]}`)
}

func FuzzRequests(f *testing.F) {
	for _, seed := range append(badCommands, `{"op":"put","key":"\u0001","value":[1],"ttl_ms":5,"if_version":0}`, `{"op":"delete","key":"k"}`, `{"op":"list","prefix":"k"}`) {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		b := newBucket(t)
		b.send(`{"op":"put","key":"k","value":1}`)
		before := b.send(`{"op":"list"}`)
		written, err := b.Write("bucket", "", request)
		read, readErr := b.Read("bucket", request)
		if err = errors.Join(err, readErr); err != nil && len(request) <= mayfly.MaxCommand || err == nil && !(json.Valid(written.Answer) && json.Valid(read.Answer)) {
			t.Fatalf("got %q and %q: %v", written.Answer, read.Answer, err)
		}
		b.Advance(time.Hour)
		if after := b.send(`{"op":"list"}`); strings.HasPrefix(string(written.Answer), `{"error"`) && after != before {
			t.Errorf("%s became %s, after %s", before, after, written.Answer)
		}
	})
}

// Clients over HTTP add to one counter by compare-and-swap, while its workers are killed.
func TestNoSwapIsLostOrRepeated(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits in real time")
	}
	c := mayflytest.NewCluster(t, newStore)
	if err := c.Client.Create(t.Context(), "shop"); err != nil {
		t.Fatal(err)
	}
	post := func(kind, body string) (a struct {
		item
		Error string
	}) {
		key := mayfly.NewID(time.Hour)
		for {
			req, _ := http.NewRequestWithContext(t.Context(), "POST", c.URL+"/v1/routes/shop/scopes/counters/"+kind, strings.NewReader(body))
			req.Header.Set("Idempotency-Key", key)
			resp, err := http.DefaultClient.Do(req)
			if err != nil {
				t.Error(err)
				return a
			}
			text, _ := io.ReadAll(resp.Body)
			resp.Body.Close()
			if resp.Header.Get("Retry-After") != "" {
				continue
			}
			if resp.StatusCode != http.StatusOK || json.Unmarshal(text, &a) != nil {
				t.Errorf("%s: %s %s", body, resp.Status, text)
			}
			return a
		}
	}
	read := func() (count int, version uint64) {
		a := post("queries", `{"op":"get","key":"visits"}`)
		json.Unmarshal(a.Value, &count)
		return count, a.Version
	}

	swaps := make([]int, 4)
	var clients sync.WaitGroup
	for i := range swaps {
		clients.Go(func() {
			for began := time.Now(); time.Since(began) < 3*time.Second && !t.Failed(); {
				count, version := read()
				if post("commands", fmt.Sprintf(`{"op":"put","key":"visits","value":%d,"if_version":%d}`, count+1, version)).Error == "" {
					swaps[i]++
				}
			}
		})
	}
	clients.Wait()
	c.KillWorkers()
	if count, _ := read(); count == 0 || count != swaps[0]+swaps[1]+swaps[2]+swaps[3] {
		t.Errorf("the counter is %d, after swaps of %v", count, swaps)
	}
}
