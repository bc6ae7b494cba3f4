package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

// feedFile has a consumer's positions, and the changes that its release sent after them.
const feedFile = "feed.json"

type oldFeed struct {
	After   map[string]string
	Changes map[string][]client.Change // by route, with no expiries
}

// tradeInShop uses pools, amendments, a cancellation and journeys, on sailings whose names begin with a prefix.
func (r *recorder) tradeInShop(prefix string) {
	out, back, storm := "route-1/sailings/"+prefix+"out", "route-2/sailings/"+prefix+"back", "route-2/sailings/"+prefix+"storm"
	for _, sailing := range []string{out, back, storm} {
		r.write("PUT", sailing, `{"seats":40,"pools":{"lane_cm":9000,"cabins":2},"departs_at":1900000000000,"details":"Ærø"}`)
		r.shown = append(r.shown, sailing)
	}
	r.write("PATCH", out, `{"seats":50,"pools":{"bikes":5}}`)
	booking := func(sailing, members string) string {
		held := fmt.Sprint(sailing, "/bookings/", r.write("POST", sailing+"/bookings", `{"customer":"ada",`+members+"}")["booking"])
		r.bookings = append(r.bookings, held)
		return held
	}
	for _, sailing := range []string{out, storm} {
		car := booking(sailing, `"count":2,"take":{"lane_cm":450,"cabins":1}`)
		r.write("POST", car+"/amend", `{"take":{"lane_cm":900},"details":"with a caravan"}`)
		r.write("POST", car+"/sell", "")
		r.write("POST", car+"/amend", `{"seats":[9],"if_revision":1}`)
		r.write("POST", car+"/amend", `{"seats":[8],"if_revision":1}`)
		r.write("POST", sailing+"/bookings", `{"customer":"a crew","take":{"cabins":3}}`)
		booking(sailing, `"take":{"lane_cm":1},"ttl_ms":100`) // left to expire
	}
	r.write("POST", storm+"/cancel", "")

	leg := func(sailing, members string) string {
		route, name, _ := strings.Cut(sailing, "/sailings/")
		return fmt.Sprintf(`{"route":%q,"sailing":%q,%s}`, route, name, members)
	}
	journey := func(call, members string, legs ...string) string {
		name := r.write("POST", call, fmt.Sprintf(`{"customer":"grace","legs":[%s]%s}`, strings.Join(legs, ","), members))["journey"]
		return fmt.Sprint(back, "/journeys/", name)
	}
	legs := []string{leg(out, `"count":1,"take":{"lane_cm":400}`), leg(back, `"count":1`)}
	sold, refunded, released := journey(back+"/journeys", "", legs...), journey(back+"/journeys", "", legs...), journey(back+"/journeys", "", legs...)
	r.write("POST", sold+"/extend", `{"ttl_ms":700000}`)
	r.write("POST", sold+"/sell", "")
	r.write("POST", refunded+"/sell", "")
	r.write("POST", refunded+"/refund", "")
	r.write("POST", released+"/release", "")
	changed := journey(sold+"/change", "", `{"keep":1}`, leg(back, `"count":2`))
	r.write("POST", changed+"/sell", "")
	journey(back+"/journeys", "", leg(storm, `"count":1`), legs[1]) // which is refused
	r.shown = append(r.shown, sold, refunded, released, changed, journey(back+"/journeys", `,"ttl_ms":1000`, legs...))
}

// breakAJourney cancels a sailing that has legs in several states. The home of the sold one then never sleeps.
func (r *recorder) breakAJourney() {
	const home, gone, lost = "route-1/sailings/home", "route-1/sailings/gone", "route-2/sailings/lost"
	r.write("PUT", lost, `{"seats":4}`)
	hold := func(home string) (journey string, leg any) {
		r.write("PUT", home, `{"seats":4}`)
		legs := fmt.Sprintf(`[{"route":"route-1","sailing":%q,"count":1},{"route":"route-2","sailing":"lost","count":1}]`, path.Base(home))
		held := r.write("POST", home+"/journeys", `{"customer":"edsger","legs":`+legs+"}")
		return fmt.Sprint(home, "/journeys/", held["journey"]), held["legs"].([]any)[1].(map[string]any)["booking"]
	}
	sold, _ := hold(home)
	r.write("POST", sold+"/sell", "")
	refunded, orphan := hold(gone)
	r.write("POST", refunded+"/sell", "")
	r.write("POST", refunded+"/refund", "")
	late, _ := hold(home)
	r.write("POST", lost+"/cancel", "")
	r.write("POST", late+"/sell", "")
	r.shown = append(r.shown, home, lost, sold, late)

	// 0.4.0 logs this detach, and never answers it (BC2).
	time.Sleep(time.Second)
	r.write("DELETE", gone, "")
	r.retired = append(r.retired, gone)
	r.request("POST", fmt.Sprint(r.URL(), "/v1/routes/", lost, "/bookings/", orphan, "/detach"), "", "Idempotency-Key", "detach")
}

// lastOnFeed names the sailing whose opening is the last change on each route of an oldFeed.
const lastOnFeed = "last-on-the-feed"

// feedUpTo follows two routes until each has told of a sailing. It returns their positions then, and all changes but expiries.
func (c cluster) feedUpTo(after map[string]string, sailing string) (positions map[string]string, changes map[string][]client.Change) {
	positions, changes = map[string]string{}, map[string][]client.Change{}
	awaited := map[string]bool{"route-1": true, "route-2": true}
	for u, err := range c.client().Follow(deadline(c.t), client.Feed{After: maps.Clone(after)}) {
		check(c.t, err)
		if !awaited[u.Route] {
			continue
		}
		if u.Reset && after != nil {
			c.t.Fatalf("the position of %s is reset", u.Route)
		}
		positions[u.Route] = u.Position
		for _, change := range u.Changes {
			if awaited[u.Route] && (change.Booking == nil || change.Booking.State != client.Expired || change.Booking.Journey != "") {
				changes[u.Route] = append(changes[u.Route], change)
			}
			if change.Sailing == sailing {
				delete(awaited, u.Route)
			}
		}
		if len(awaited) == 0 {
			break
		}
	}
	return positions, changes
}

// notePositions stores where a consumer is that has come to the present.
func (r *recorder) notePositions() {
	r.openOnBoth("zz-before-the-positions") // which a new consumer is told of last
	r.feed.After, _ = r.feedUpTo(nil, "zz-before-the-positions")
}

// noteChanges stores what that consumer is sent when it calls again.
func (r *recorder) noteChanges() {
	r.openOnBoth(lastOnFeed)
	_, r.feed.Changes = r.feedUpTo(r.feed.After, lastOnFeed)
}

func (r *recorder) openOnBoth(sailing string) {
	r.write("PUT", "route-1/sailings/"+sailing, `{"seats":1}`)
	r.write("PUT", "route-2/sailings/"+sailing, `{"seats":1}`)
}

func (r *recorder) saveFeed(into string) {
	check(r.t, os.WriteFile(filepath.Join(into, feedFile), append(must(json.Marshal(r.feed)), '\n'), 0o644))
}

// wantFeedAgain checks that an old consumer is not reset, and is sent what its own release sent.
func (c cluster) wantFeedAgain(old oldFolder) {
	if !old.has(feedFile) {
		return
	}
	var feed oldFeed
	check(c.t, json.Unmarshal(must(os.ReadFile(old.path(feedFile))), &feed))
	_, changes := c.feedUpTo(feed.After, lastOnFeed)
	if now, then := must(json.Marshal(changes)), must(json.Marshal(feed.Changes)); len(changes) == 0 || !reflect.DeepEqual(now, then) {
		c.t.Errorf("the feed went on with\n%s\nand now goes on with\n%s", then, now)
	}
}
