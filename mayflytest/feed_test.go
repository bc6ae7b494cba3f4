package mayflytest_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/mayflytest"
)

// board is the machine of docs/build/feeds.md.
type board struct{}

var _ mayfly.Feeding = board{}

func (board) Name() string                   { return "board" }
func (board) Query(mayfly.Tx, []byte) []byte { return nil }

func (board) Apply(tx mayfly.Tx, command []byte) []byte {
	key, text, _ := strings.Cut(string(command), "=")
	tx.List(nil)
	tx.Put(key, []byte(text))
	return nil
}

func (board) Items(tx mayfly.Tx, from string) iter.Seq[mayfly.Item] {
	return func(yield func(mayfly.Item) bool) {
		for key, text := range tx.Scan(from) {
			if !yield(mayfly.Item{Key: key, Value: text}) {
				return
			}
		}
	}
}

func (board) Changes(tx mayfly.Tx, command, answer []byte, from string) iter.Seq[mayfly.Item] {
	return func(yield func(mayfly.Item) bool) {
		if key, text, _ := strings.Cut(string(command), "="); key >= from {
			yield(mayfly.Item{Key: key, Value: []byte(text)})
		}
	}
}

// mute has no feed.
type mute struct{ mayfly.Machine }

func (mute) Name() string { return "mute" }

func TestAnyMachineCanOfferAFeed(t *testing.T) {
	t.Parallel()
	c := mayflytest.NewCluster(t, func() mayfly.Machine { return board{} }, func() mayfly.Machine { return mute{board{}} })
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	pin := func(group, note string) {
		_, err := c.Client.Write(t.Context(), group, "hall", mayfly.NewID(time.Hour), []byte(note))
		must(err)
	}
	positions := map[string]string{}
	// follow returns the lines of one call, up to the position after one that ends so.
	follow := func(machine, last string) (seen []string) {
		body, _ := json.Marshal(map[string]any{"after": positions})
		resp, err := http.Post(c.URL+"/v1/feeds/"+machine, "application/json", strings.NewReader(string(body)))
		must(err)
		defer resp.Body.Close()
		for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
			var line struct {
				Route, Scope, Key, Value, Position, Trouble string
				Reset, Deleted                              bool
			}
			must(json.Unmarshal(lines.Bytes(), &line))
			switch {
			case line.Trouble != "":
				return append(seen, line.Trouble)
			case line.Position != "":
				if positions[line.Route] = line.Position; len(seen) > 0 && strings.HasSuffix(seen[len(seen)-1], last) {
					return seen
				}
			case line.Deleted:
				return append(seen, line.Route+" deleted")
			case line.Reset:
				seen = append(seen, line.Route+" reset")
			case line.Route != "":
				seen = append(seen, fmt.Sprintf("%s %s %s=%s", line.Route, line.Scope, line.Key, line.Value))
			}
		}
		return append(seen, resp.Status)
	}
	expect := func(got []string, want ...string) {
		t.Helper()
		if !slices.Equal(got, want) {
			t.Fatalf("the feed has %q, want %q", got, want)
		}
	}

	must(c.Client.CreateFor(t.Context(), "board", "first"))
	must(c.Client.CreateFor(t.Context(), "mute", "other"))
	pin("first", "lunch=at one")
	pin("first", "lunch=at noon")
	expect(follow("board", "noon"), "first reset", "first hall lunch=at noon")

	pin("first", "tea=at four")
	c.KillWorkers()
	pin("first", "tea=at five")
	expect(follow("board", "five"), "first hall tea=at four", "first hall tea=at five")

	must(c.Client.CreateFor(t.Context(), "board", "second"))
	pin("second", "supper=late")
	expect(follow("board", "late"), "second reset", "second hall supper=late")

	// Bug WC3.
	delete(positions, "second")
	expect(follow("bored", ""), `the position is from another feed: the route runs the state machine "board"`)
	clear(positions)
	expect(follow("bored", ""), `no route runs the state machine "bored" yet, but some run ["board" "mute"]`)

	expect(follow("mute", ""), "the state machine offers no feed: it lacks the methods of mayfly.Feeding")
	expect(follow("ferrybook", ""), "404 Not Found")
}
