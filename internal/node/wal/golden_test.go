package wal

import (
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

// A keyed value is one with the name that it is stored under.
type keyed struct {
	id
	value
}

var items = golden.Format[keyed]{
	Encode: func(k keyed) []byte {
		it := k.item("route-1/2", k.id)
		return golden.Table{{string(it.Key), string(it.Value)}}.Bytes()
	},
	Decode: func(sample []byte) (keyed, error) {
		row := golden.ParseTable(sample)[0]
		it := store.Item{Key: []byte(row[0]), Value: []byte(row[1])}
		at, badKey := parseKey(it.Key)
		v, badValue := decode("route-1/2", it)
		return keyed{at, v}, errors.Join(badKey, badValue)
	},
}

func TestFormatOfValues(t *testing.T) {
	g := golden.Open(t, "values")
	hardState := HardState{Term: 300, Vote: 4, Joined: 0x0102030405060708, Repair: 0x1111}
	root := state.Root{LogIndex: 1000, Term: 290, Manifest: state.TableID{Maker: 0xa1a2a3a4a5a6a7a8, Serial: 500, Pieces: 1}, Version: 6}
	items.Pin(g, "a value with entries", keyed{id{9, 700}, value{
		Head: Head{HardState: hardState, Root: root, Last: 1012, LastTerm: 299},
		base: id{8, 650}, from: 1011, entries: []Entry{{Term: 298, Data: []byte("entry")}, {Term: 299}},
	}})
	summed := root
	summed.Sum = 0xb1b2b3b4
	items.Pin(g, "a head with sums", keyed{id{9, 701}, value{
		Head: Head{HardState: hardState, Root: summed, Last: 1012, LastTerm: 299, LastSum: 0xc1c2c3c4}, base: id{9, 700}, from: 1013,
	}})
	items.Pin(g, "a provisioned record", keyed{id{1, 2}, value{Head: Head{HardState: HardState{Joined: Provisioned}}, from: 1}})
	items.Pin(g, "a record after an accepted loss", keyed{id{1, 2}, value{Head: Head{HardState: HardState{Term: 300, Joined: Provisioned, Era: 0x01d1d2d3d4d5}}, from: 1}})
	items.Pin(g, "a memo", keyed{id{3, savedTailSequence}, value{
		Head: Head{HardState: HardState{Era: 5}, Root: state.Root{LogIndex: 1000, Term: 290}, Last: 1001, LastTerm: 298},
		from: 1001, entries: []Entry{{Term: 298, Data: []byte("entry")}},
	}})
	items.Pin(g, "abandoned for want of a table", keyed{id{3, 4}, value{Head: Head{HardState: HardState{Term: 300, Repair: 0x1111}}, from: 1, missing: root.Manifest}})
	placed := HardState{Term: 300, Placement: &group.Placement{{Node: 1, Shard: 7}, {Node: 2, Shard: 130, Born: 6}, {Node: 3, Shard: 4, Born: 5}}}
	placed.Replaces = &Replacement{group.Record{Node: 2, Shard: 9, Born: 3}, 0xf00f}
	items.Pin(g, "the new record of a move", keyed{id{1, 1}, value{Head: Head{HardState: placed}, from: 1}})
	placed.Replaces = &Replacement{placed.Replaces.Record, foundLost}
	items.Pin(g, "one that has found the old record lost", keyed{id{2, 1}, value{Head: Head{HardState: placed}, from: 1}})
	placed.Joined, placed.Replaces = hardState.Joined, nil
	items.Pin(g, "a record of a group that has had a move", keyed{id{2, 1}, value{Head: Head{HardState: placed}, from: 1}})

	notes := golden.Format[Bedtime]{
		Encode: func(b Bedtime) []byte {
			it := b.Item("route-1/2")
			return golden.Table{{string(it.Key), string(it.Value)}}.Bytes()
		},
		Decode: func(sample []byte) (Bedtime, error) {
			return DecodeBedtime("route-1/2", []byte(golden.ParseTable(sample)[0][1])), nil
		},
	}
	notes.Pin(g, "a sleeper's note", Bedtime{End: mail.End{Term: 300, LogIndex: 1012}, Due: 1_800_000_000_000})
	notes.Pin(g, "the note of a sleeper with peers", Bedtime{End: mail.End{Term: 300, LogIndex: 1012}, Era: 1 << 50})
	notes.Pin(g, "the note of a sleeper with alarms", Bedtime{End: mail.End{Term: 300, LogIndex: 1012}, Alarms: 2, Alarm: "broken journeys"})

	var epoch golden.Table
	epoch.Add("under the boot 0xf00f", hardState.Epoch(0xf00f))
	g.Pin("an epoch", epoch.Bytes())

	var digest golden.Table
	digest.Add("of a snapshot and an entry", Record{View: View{Head: Head{Root: root}}, Entries: []Entry{{Term: 298, Data: []byte("entry")}}}.Digest())
	g.Pin("a digest", digest.Bytes())
}
