package daemon

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestOnlyTheFolderItselfTakesANewName(t *testing.T) {
	one := members.Roles{Shards: 1}
	list := members.First([]members.Spec{{Host: "192.0.2.1", Roles: one}, {Host: "192.0.2.2", Roles: one}}, nil)
	list.Cluster = "cluster"
	was, _ := list.Machine("192.0.2.2")
	dir := t.TempDir()
	folder := golden.Must(datadir.Lock(dir))
	defer folder.Unlock()
	take := func(host string, list members.List, change func(*datadir.Card)) (membership.Edits, error) {
		card := datadir.Card{Cluster: "cluster", LastInstance: "instance", Path: dir, Birth: datadir.BirthOf(dir)}
		change(&card)
		if err := folder.WriteCard(card); err != nil {
			t.Fatal(err)
		}
		s := Settings{Data: dir, cached: membership.Cache{Self: was.Spec, List: list}}
		_, err := s.takeName(host, was)
		return s.cached.Edits, err
	}
	same := func(*datadir.Card) {}
	if edits, err := take("new", list, same); err != nil || !edits.On(list).Has("new") || edits.On(list).Has(was.Host) {
		t.Errorf("the folder itself: %v, %v", edits, err)
	}
	renamed := list.Clone()
	renamed.Rename(was.Host, "between") // which the machine had no time to hear of
	if edits, err := take("new", renamed, same); err != nil || !edits.On(renamed).Has("new") {
		t.Errorf("a second move: %v, %v", edits, err)
	}
	if _, err := take("192.0.2.1", list, same); err == nil || !strings.Contains(err.Error(), "the name of another") {
		t.Error("at another machine's address:", err)
	}
	for what, change := range map[string]func(*datadir.Card){
		"at another path":    func(c *datadir.Card) { c.Path = "/elsewhere" },
		"at the same path":   func(c *datadir.Card) { c.Birth = "another" },
		"of another cluster": func(c *datadir.Card) { c.Cluster = "trial" },
	} {
		if _, err := take("new", list, change); err == nil {
			t.Error("a copy takes a new name", what)
		}
	}
	folder.Write(datadir.DoubleFile, nil)
	if _, err := take("new", list, same); err == nil {
		t.Error("a clone takes a new name, although its original has been seen to run (QK2)")
	}
}

func TestAnAddressIsForeignUnlessTheMachineHasIt(t *testing.T) {
	for host, want := range map[string]bool{"203.0.113.77": true, "127.0.0.9": false, "db6": false, "": false} {
		if isForeignAddress(host) != want {
			t.Errorf("%q: %t", host, !want)
		}
	}
}
