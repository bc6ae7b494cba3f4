package e2e

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
)

// streamsFile has what an old folder's streams answered, if it has any.
const streamsFile = "streams.jsonl"

// Such a folder has an open stream of text at this path.
const lastingStream = "late/notes"

// A streamExchange is one call to a stream.
type streamExchange struct {
	Method  string       `json:"method"`
	Path    string       `json:"path"`
	Body    string       `json:"body,omitempty"`
	Headers []string     `json:"headers,omitempty"` // names and values
	Answer  streamAnswer `json:"answer"`
}

type streamAnswer struct {
	Status    int    `json:"status"`
	Offset    string `json:"offset,omitempty"`
	Closed    string `json:"closed,omitempty"`
	TTL       string `json:"ttl,omitempty"`
	ExpiresAt string `json:"expires_at,omitempty"`
	SHA256    string `json:"sha256,omitempty"` // of the bytes that were read
}

// callStream returns the answer to a call, once that is decided.
func (c cluster) callStream(method, path, body string, headers ...string) (a streamAnswer) {
	c.t.Helper()
	eventually(c.t, path+" is decided", func() bool {
		req := must(http.NewRequest(method, c.URL()+"/v1/stream/"+path, strings.NewReader(body)))
		for h := range slices.Chunk(headers, 2) {
			req.Header.Set(h[0], h[1])
		}
		began := time.Now()
		resp := must(c.http().Do(req))
		defer resp.Body.Close()
		header := resp.Header.Get
		a = streamAnswer{resp.StatusCode, header("Stream-Next-Offset"), header("Stream-Closed"), header("Stream-TTL"), header("Stream-Expires-At"), ""}
		if method == "GET" && a.Status == 200 {
			a.SHA256 = fmt.Sprintf("%x", sha256.Sum256(must(io.ReadAll(resp.Body))))
			if header("Stream-Up-To-Date") == "" && time.Since(began) >= time.Second {
				return false // a fork's page is cut short by then, as when a source's group must wake
			}
		}
		return a.Status < 500 && a.Status != 429
	})
	return a
}

// writeStreams makes streams of every kind under a prefix, and notes the calls that will show them.
func (r *recorder) writeStreams(prefix string) {
	const kind, text, messages = "Content-Type", "text/plain", "application/json"
	write := func(method, path, body string, headers ...string) (offset string) {
		a := r.callStream(method, prefix+path, body, headers...)
		if a.Status > 299 {
			r.t.Fatalf("%s %s got %+v", method, path, a)
		}
		return a.Offset
	}
	note := func(method, path, body string, headers ...string) {
		r.streamCalls = append(r.streamCalls, streamExchange{Method: method, Path: prefix + path, Body: body, Headers: headers})
	}
	fork := func(path, source, offset string) (end string) {
		write("PUT", path, "", kind, text, "Stream-Forked-From", "/v1/stream/"+prefix+source, "Stream-Fork-Offset", offset)
		return write("POST", path, "only in "+path, kind, text)
	}

	write("PUT", "notes", "first", kind, text)
	for _, once := range [][]string{{"Idempotency-Key", "once"}, {"Producer-Id", "ada", "Producer-Epoch", "2", "Producer-Seq", "0"}} {
		note("GET", "notes?offset="+write("POST", "notes", once[0], append(once, kind, text)...), "")
		note("POST", "notes", once[0], append(once, kind, text)...)
	}
	write("POST", "notes", "in order", kind, text, "Stream-Seq", "b")
	note("POST", "notes", "out of order", kind, text, "Stream-Seq", "a")
	note("POST", "notes", "another body", kind, text, "Idempotency-Key", "once")
	note("POST", "notes", "a zombie's", kind, text, "Producer-Id", "ada", "Producer-Epoch", "1", "Producer-Seq", "1")

	write("PUT", "closed", `"hello"`, kind, messages, "Stream-Expires-At", "2127-01-01T00:00:00Z")
	write("POST", "closed", `[{"from":"ada"},2]`, kind, messages, "Stream-Closed", "true")
	write("PUT", "long", "", kind, text, "Stream-TTL", "3000000000")
	write("POST", "long", strings.Repeat("an append that is staged in parts\n", 10_000), kind, text)

	dropped := write("PUT", "trimmed", "dropped", kind, text)
	kept := write("POST", "trimmed", "dropped too", kind, text)
	write("POST", "trimmed", "kept", kind, text)
	write("PATCH", "trimmed", "", "Stream-First-Offset", kept)
	note("GET", "trimmed?offset="+dropped, "")

	shared := write("PUT", "source", "inherited", kind, text)
	write("POST", "source", "not inherited", kind, text)
	fork("fork-of-fork", "fork", fork("fork", "source", shared))
	write("DELETE", "source", "")
	note("GET", "fork-of-fork?offset="+shared, "")

	note("GET", "remade?offset="+write("PUT", "remade", "first life", kind, text), "")
	write("DELETE", "remade", "")
	write("PUT", "remade", "a second life", kind, text)

	for _, path := range []string{"notes", "closed", "long", "trimmed", "source", "fork", "fork-of-fork", "remade"} {
		note("HEAD", path, "")
		note("GET", path, "")
	}
}

// readStreams makes the calls that have been noted.
func (r *recorder) readStreams() {
	for i, e := range r.streamCalls {
		r.streamCalls[i].Answer = r.callStream(e.Method, e.Path, e.Body, e.Headers...)
	}
}

// wantStreamsAgain checks that a cluster has an old folder's streams, and can add to them.
func (c cluster) wantStreamsAgain(old oldFolder) {
	for _, e := range readLines[streamExchange](c.t, old.path(streamsFile)) {
		if now := c.callStream(e.Method, e.Path, e.Body, e.Headers...); now != e.Answer {
			c.t.Errorf("%s %s %q was answered\n%+v\nand is now answered\n%+v", e.Method, e.Path, e.Headers, e.Answer, now)
		}
	}
	const news = "from this version"
	end := c.callStream("HEAD", lastingStream, "").Offset
	c.callStream("POST", lastingStream, news, "Content-Type", "text/plain", "Idempotency-Key", "news")
	if got := c.callStream("GET", lastingStream+"?offset="+end, ""); got.SHA256 != fmt.Sprintf("%x", sha256.Sum256([]byte(news))) || got.Offset <= end {
		c.t.Errorf("after an append, a read from %s gets %+v", end, got)
	}
}
