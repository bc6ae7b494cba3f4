package streamapi

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/ferrybook/mayfly/internal/streams"
)

func TestEventsSplitNoCharacterOrLineEnd(t *testing.T) {
	const text = "Göteborg → Åland 🚢\r\n\r\r\n\n🚢🚢\r"
	lines := strings.NewReplacer("\r\n", "\n", "\r", "\n")
	want := lines.Replace(text)
	for size := 1; size <= 5; size++ {
		inRig(t, func(r *rig) {
			r.want(201, "PUT", "a", "")
			r.want(201, "PUT", "fork0", "")
			follower := r.later("GET", "a?offset=-1&live=sse", "")
			// A reader of each path leaves after each piece.
			type reader struct{ path, had, offset string }
			var readers, pagers []reader
			fork := "fork0" // which has each piece from another stream
			for piece := range slices.Chunk([]byte(text), size) {
				source := fork
				fork = fmt.Sprint("fork", len(readers)+1)
				r.want(204, "POST", "a", string(piece))
				r.want(201, "PUT", fork, string(piece), headerForkedFrom, Prefix+source)
				for _, path := range []string{"a", fork} {
					had, offset := r.events(path, "-1")
					readers = append(readers, reader{path, had, offset})
					had, offset = r.page(path, "-1")
					pagers = append(pagers, reader{path, had, offset})
				}
			}
			r.want(204, "POST", "a", "", headerClosed, "true")
			r.want(204, "POST", fork, "", headerClosed, "true")
			if events := follower().text(); dataOf(events) != want || !utf8.ValidString(events) {
				t.Fatalf("pieces of %d bytes are sent as %q", size, events)
			}
			for _, pager := range pagers {
				if pager.path != "a" {
					pager.path = fork
				}
				if rest, _ := r.events(pager.path, pager.offset); lines.Replace(pager.had)+rest != want {
					t.Errorf("a reader of %s whose page had %q resumes with %q", pager.path, pager.had, rest)
				}
			}
			for _, reader := range readers {
				if reader.path != "a" {
					reader.path = fork
				}
				rest := r.want(200, "GET", reader.path+"?live=sse&offset="+reader.offset, "").text()
				if reader.had+dataOf(rest) != want || !utf8.ValidString(rest) {
					t.Errorf("a reader of %s that has had %q resumes with %q", reader.path, reader.had, dataOf(rest))
				}
			}
		})
	}
}

func TestACloseSendsACharacterThatWasNeverFinished(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "caf\xc3")
		follower := r.later("GET", "a?offset=-1&live=sse", "")
		time.Sleep(time.Second)
		r.want(204, "POST", "a", "", headerClosed, "true")
		if got := dataOf(follower().text()); got != "caf\xc3" {
			t.Errorf("the follower has had %q", got)
		}
	})
}

// events follows a stream for a moment, and returns its text and the last offset.
func (r *rig) events(path, from string) (text, next string) {
	ctx, leave := context.WithTimeout(r.t.Context(), time.Second/2)
	defer leave()
	w := httptest.NewRecorder()
	r.mux.ServeHTTP(w, httptest.NewRequestWithContext(ctx, "GET", Prefix+path+"?live=sse&offset="+from, nil))
	ids := strings.Split(w.Body.String(), "\nid:")
	text, next = dataOf(w.Body.String()), strings.TrimSpace(ids[len(ids)-1])
	if !utf8.ValidString(text) && from != "-1" && from[:16] != r.do("HEAD", path, "").Header().Get(headerFirst)[:16] { // unless a trim has split it
		r.t.Errorf("the events of %s have %.20q", path, text)
	}
	if w.Header().Get("Stream-Sse-Data-Encoding") == "base64" && !strings.HasPrefix(from, next) {
		first, _ := base64.StdEncoding.DecodeString(text)
		text, next = r.events(path, next)
		return string(first) + text, next
	}
	if !strings.Contains(w.Body.String(), `"upToDate":true`) {
		r.t.Errorf("the reader of %s is never up to date", path)
	}
	return text, next
}

func (r *rig) page(path, from string) (text, next string) {
	a := r.want(200, "GET", path+"?offset="+from, "")
	return a.text(), a.next()
}

// Bug TK3. The long ones split the character between two chunks of an append too.
func TestAPageGoesOnFromEventsThatEndWithinACharacter(t *testing.T) {
	ways := map[string]func(*rig, string, string) (string, string){"events": (*rig).events, "a page": (*rig).page}
	for _, before := range []int{0, 2, 32<<10 - 1, 32 << 10, 256 << 10} {
		for first, readFirst := range ways {
			for then, readRest := range ways {
				inRig(t, func(r *rig) {
					text := strings.Repeat("1", before) + "€ paid"
					r.want(201, "PUT", "a", text[:before+2])
					had, offset := readFirst(r, "a", "-1")
					r.want(204, "POST", "a", text[before+2:])
					goesOn := func(path, from string) {
						t.Helper()
						if rest, _ := readRest(r, path, from); had+rest != text {
							t.Errorf("the reader has had %d of %d bytes by %s, and then %q by %s", len(had), len(text), first, rest, then)
						}
					}
					goesOn("a", offset)
					r.want(201, "PUT", "cut", text[len(had):], headerForkedFrom, Prefix+"a", headerForkOffset, offset)
					r.holds("cut", "-1", text)
					r.want(201, "PUT", "whole", "", headerForkedFrom, Prefix+"a")
					for _, path := range []string{"cut", "whole", "a"} {
						goesOn(path, offset)
						r.want(204, "PATCH", path, "", headerFirst, offset)
						time.Sleep(2 * time.Minute) // in which the bytes are freed
						goesOn(path, offset)
						goesOn(path, "-1")
						r.want(204, "DELETE", path, "")
					}
				})
			}
		}
	}
}

func TestEventsFromNowBeginWithAWholeCharacter(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "12\xe2\x82")
		_, offset := r.events("a", "now")
		follower := r.later("GET", "a?offset=now&live=sse", "")
		time.Sleep(time.Second)
		r.want(204, "POST", "a", "\xac!", headerClosed, "true")
		if got := dataOf(follower().text()); got != "€!" {
			t.Errorf("the follower has had %q", got)
		}
		r.holds("a", offset, "€!")
	})
}

func TestOnlyTextHasOffsetsWithinAnAppend(t *testing.T) {
	inRig(t, func(r *rig) {
		for path, status := range map[string]int{"text/plain": 200, jsonType: 400, defaultType: 400} {
			end, _ := streams.ParseOffset(r.want(201, "PUT", path, `"€"`, "Content-Type", path).next())
			at := func(position, index uint64) string {
				return path + "?offset=" + streams.Offset{Position: position, Index: index}.In(end.Life)
			}
			r.want(status, "GET", at(1, end.Index), "")
			r.want(400, "GET", at(2, end.Index), "")
			r.want(400, "GET", at(1, end.Index+1), "")
		}
	})
}

// Bug TU2. The reader has had a page, and waits within what may be a character.
func TestEventsFinishACharacterThatAPageHasBegun(t *testing.T) {
	for rest, first := range map[string]string{"\x82\xac paid": "gqw=", "\x82": "gg==", " in Latin-1": ""} {
		inRig(t, func(r *rig) {
			follower := r.later("GET", "a?live=sse&offset="+r.want(201, "PUT", "a", "12\xe2").next(), "")
			time.Sleep(time.Second)
			r.want(204, "POST", "a", rest)
			a := follower()
			if dataOf(a.text()) != first || a.Header().Get("Stream-Sse-Data-Encoding") != "base64" {
				t.Errorf("before %q the events are %q", rest, a.text())
			}
			sent, _ := base64.StdEncoding.DecodeString(first)
			r.holds("a", strings.TrimSpace(a.text()[strings.LastIndex(a.text(), "id:")+3:]), rest[len(sent):])
		})
	}
}

// Bug TU2. The protocol's client asks for a page from now, and then for events with that page's offset and cursor.
func TestEventsAfterAPageFromNowBeginWithAWholeCharacter(t *testing.T) {
	const text = "12🚢 paid"
	for split := 2; split < 6; split++ {
		inRig(t, func(r *rig) {
			end := r.want(201, "PUT", "a", text[:split]).next()
			now := r.want(200, "GET", "a?offset=now", "")
			if now.next() != end || now.text() != "" {
				t.Errorf("the page from now has %q and ends at %s, in a stream that ends at %s", now.text(), now.next(), end)
			}
			cursor := "&cursor=" + now.Header().Get(headerCursor)
			had, offset := r.events("a", end+cursor)
			r.want(204, "POST", "a", text[split:], "If-Match", end)
			for _, from := range []string{end + cursor, offset, offset + cursor} { // a browser keeps its first cursor
				if got, _ := r.events("a", from); had+got != "🚢 paid" {
					t.Errorf("after %d bytes, the reader from %s begins with %q", split, from, had+got)
				}
			}
			later := r.want(204, "POST", "a", "\xe2").next()
			r.want(204, "POST", "a", "\x82\xac")
			if got, _ := r.events("a", later+cursor); got != "\x82\xac" {
				t.Errorf("with that cursor, a reader that has had a later page goes on with %q", got)
			}
		})
	}
}

// Bug TU2. In Latin-1, é is a byte that would begin a character of UTF-8.
func TestEventsHoldBackOnlyUTF8(t *testing.T) {
	for charset, want := range map[string]string{"ISO-8859-1": "caf\xe9", `"windows-1252"`: "caf\xe9", "UTF-8": "caf", "utf8": "caf", "us-ascii": "caf"} {
		inRig(t, func(r *rig) {
			events := func(from string) answer { return r.want(200, "GET", "a?live=sse&offset="+from, "") }
			end := r.want(201, "PUT", "a", "caf\xe9", "Content-Type", "text/plain; Charset="+charset).next()
			if got := dataOf(events("-1").text()); got != want {
				t.Errorf("the events of %s have %q", charset, got)
			}
			if want == "caf" {
				return
			}
			follower := r.later("GET", "a?live=sse&offset=now", "")
			for _, piece := range []string{"\xbb\r", "\n\xe9"} {
				time.Sleep(time.Second)
				r.want(204, "POST", "a", piece)
			}
			for _, a := range []answer{follower(), events(end)} {
				if got := dataOf(a.text()); got != "\xbb\n\xe9" {
					t.Errorf("the events of %s go on with %q", charset, got)
				}
			}
		})
	}
}
