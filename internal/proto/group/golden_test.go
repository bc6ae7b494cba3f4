package group

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestFormatOfNames(t *testing.T) {
	g := golden.Open(t, "names")
	var dynamicCrew golden.Table
	dynamicCrew.Add("the first", Slot{DynamicCrews + 1, 2}.Address().Name, (DynamicCrews + 1).Keeper().Name)
	g.Pin("a shift", dynamicCrew.Bytes())
	g.Cover(DynamicCrews)
	golden.JSON[Group]().Pin(g, "a group", Group{ID: 0xb1b2b3b4b5b6b7b8, Name: "route-1", Number: 300, Shards: []int{7, 0, 4}, Crew: 30, Machine: "ferrybook", Version: 6})
	golden.JSON[Group]().Pin(g, "a successor", Group{ID: 1, First: 2, Floor: 1 << 50})
	golden.JSON[Group]().Pin(g, "a group that was set back", Group{ID: 1, Era: 1 << 50})
	golden.JSON[Group]().Pin(g, "a group that has moved", Group{ID: 1, Crew: 30, Moves: 2})
	placed := Group{ID: 1, Name: "route-1", Shards: []int{7, 0, 4}}.With(Record{2, 9, 71})
	golden.JSON[Group]().Pin(g, "a group whose record has moved", placed)
	g.Pin("a moved record's partition", []byte(placed.Partition(2)))
	g.Pin("a cluster's own catalog", []byte(CatalogOf("abcdefghijklmnopqrst").Partition(2)))

	route := Group{ID: 0xb1b2b3b4b5b6b7b8, Name: "route-1", Crew: 301}
	slot, keeper := route.Slot(2).Address(), route.Crew.Keeper()
	var names golden.Table
	names.Add("a partition", route.Partition(2))
	names.Add("the catalog", Catalog.Partition(2), Catalog.Number, Catalog.Crew, Catalog.Shards, Catalog.Machine)
	names.Add("a slot's mailbox", slot.Lane, slot.Name)
	names.Add("its keeper's", keeper.Lane, keeper.Name)
	g.Pin("names", names.Bytes())
}
