package streamapi

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

func TestEventsSplitNoCharacterOrLineEnd(t *testing.T) {
	const text = "Göteborg → Åland 🚢\r\n\r\r\n\n🚢🚢\r"
	want := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	for size := 1; size <= 5; size++ {
		inRig(t, func(r *rig) {
			r.want(201, "PUT", "a", "")
			r.want(201, "PUT", "fork0", "")
			follower := r.later("GET", "a?offset=-1&live=sse", "")
			var offsets, inForks []string
			for piece := range slices.Chunk([]byte(text), size) {
				time.Sleep(time.Second / 2)
				n := len(offsets)
				offsets = append(offsets, r.want(204, "POST", "a", string(piece)).next())
				inForks = append(inForks, r.want(201, "PUT", fmt.Sprint("fork", n+1), string(piece), headerForkedFrom, fmt.Sprint(Prefix, "fork", n)).next())
			}
			fork := fmt.Sprint("fork", len(offsets)) // which has each piece from another stream
			r.want(204, "POST", "a", "", headerClosed, "true")
			r.want(204, "POST", fork, "", headerClosed, "true")
			events := follower().text()
			if dataOf(events) != want || !utf8.ValidString(events) {
				t.Fatalf("pieces of %d bytes are sent as %q", size, events)
			}
			for i, offset := range offsets {
				had, _, _ := strings.Cut(events, "\nid:"+offset)
				for path, from := range map[string]string{"a": offset, fork: inForks[i]} {
					rest := r.want(200, "GET", path+"?live=sse&offset="+from, "").text()
					if dataOf(had)+dataOf(rest) != want || !utf8.ValidString(rest) {
						t.Errorf("a reader of %s that has had %q resumes with %q", path, dataOf(had), dataOf(rest))
					}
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

func TestAPageGoesOnFromEventsThatEndWithinACharacter(t *testing.T) {
	const text = "12€ paid"
	var err error
	inRig(t, func(r *rig) {
		offset := r.want(201, "PUT", "a", text[:4]).next()
		events := r.want(200, "GET", "a?offset=-1&live=sse", "").text()
		if _, id, found := strings.Cut(events, "\nid:"); found {
			offset, _, _ = strings.Cut(id, "\n")
		}
		r.want(204, "POST", "a", text[4:])
		if got := dataOf(events) + r.want(200, "GET", "a?offset="+offset, "").text(); got != text {
			err = fmt.Errorf("the reader has had %q", got)
		}
	})
	knownissue.Expect(t, "TK3", "the reader has had", err)
}
