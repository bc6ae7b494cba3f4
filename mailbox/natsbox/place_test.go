package natsbox

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/mailbox"
)

func TestALetterGoesByTheNearestServerThatIsWell(t *testing.T) {
	var list []Server
	for i := range 6 {
		list = append(list, Server{URL: fmt.Sprint("127.0.0.", i+1, ":1"), Host: fmt.Sprint("m", i), Zone: fmt.Sprint("z", i%3)})
	}
	post, err := Dial(Config{Servers: list[:3]})
	if err != nil {
		t.Fatal(err)
	}
	defer post.Close()
	post.SetPlace("elsewhere", "z1")
	post.SetServers(list)

	for id := range mailbox.Lane(20) {
		sender, listener := newParty(list), newParty(list)
		for i, s := range post.lists[0].servers {
			sender.servers[i].nearness = s.nearness
		}
		by := func() int {
			tags, heard := sender.tell(listener, id, time.Hour)
			for i, s := range sender.servers {
				if heard && len(tags) == 1 && s.tag == tags[0] {
					return i
				}
			}
			t.Fatalf("lane %d: the letter goes by %v, and is heard: %v", id, tags, heard)
			return 0
		}
		near := by()
		if list[near].Zone != "z1" {
			t.Errorf("lane %d: the letter goes by %+v", id, list[near])
		}
		sender.servers[near].shedding = shedding{maxShedding, time.Hour}
		if by() == near {
			t.Errorf("lane %d: the letter goes by a slow server", id)
		}
	}
}

func TestOwnMachineIsNearerThanOwnZone(t *testing.T) {
	here := place{"a", "z"}
	if !(here.nearness(here) > here.nearness(place{"b", "z"}) && here.nearness(place{"b", "z"}) > here.nearness(place{"c", "y"})) {
		t.Error("the order is wrong")
	}
	if (place{}).nearness(place{}) != 0 {
		t.Error("two unknown places are near")
	}
}
