package rsm_test

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

// A notebook is the machine of the pinned log, and so must never change. A command is
// a verb and a key. A query lists all that the scope can see.
type notebook struct{}

func (notebook) Apply(tx state.Tx, command []byte) []byte {
	switch verb, key, _ := strings.Cut(string(command), " "); verb {
	case "put":
		tx.Put(key, fmt.Append(nil, tx.Index()))
		tx.List([]byte(key))
	case "blank":
		tx.Put(key, nil)
	case "delete":
		tx.Delete(key)
	case "keep":
		tx.Keep()
	case "quote":
		index, _ := strconv.ParseUint(key, 10, 64)
		tx.Quote(index)
	case "retire":
		tx.Retire()
	case "breach":
		tx.Put(strings.Repeat("k", 2000), nil)
	}
	return fmt.Append(nil, "done at ", tx.Now())
}

func (notebook) Query(tx state.Tx, _ []byte) (answer []byte) {
	for key := range tx.Scan("") {
		value, _ := tx.Get(key)
		answer = fmt.Appendf(answer, "%s=%s;", key, value)
	}
	for scope, label := range tx.Listed("") {
		answer = fmt.Appendf(answer, "%s:%s;", scope, label)
	}
	return answer
}

func pinnedCommands() (entries [][]state.Command) {
	c := func(scope, id, body string) state.Command {
		return state.Command{Scope: scope, ID: id, Body: []byte(body)}
	}
	return [][]state.Command{
		{c("a", "1", "put x"), c("a", "an ID too long to be its own key", "put a key too long to be kept"), c("b", "1", "put y")},
		{c("a", "2", "put gone"), c("a", "3", "delete gone"), c("a", "4", "blank z"), c("a", "5", "breach")},
		{},
		{c("a", "1", "put x"), c("a", "1", "put other"), c("b", "2", "retire"), c("b", "1", "put y")},
		{c("a", "6", "keep this"), c("a", "7", "quote 13"), c("a", "8", "quote 1")},
	}
}

// observe returns all that a client can learn of the pinned log, retries included.
func observe(n *node) []byte {
	var seen golden.Table
	add := func(call string, o state.Outcome) { seen.Add(call, uint8(o.Status), o.Index, o.At, o.Answer) }
	add("query a", n.query("a", nil))
	add("query b", n.query("b", nil))
	add("history", n.history(1, math.MaxInt32))
	for _, commands := range pinnedCommands() {
		_, outcomes := n.propose(state.Batch{Stamp: epoch + 10, Commands: commands})
		for i, o := range outcomes {
			add("retry "+commands[i].Scope+" "+commands[i].ID, o)
		}
	}
	return seen.Bytes()
}

// An entry carries a digest of its results, and a snapshot is many formats in one. Both
// must go on giving the answers that they gave.
func TestFormatOfALogAndItsSnapshot(t *testing.T) {
	g := golden.Open(t, "log")
	writer := running(t, notebook{})
	var log golden.Table
	for i, commands := range pinnedCommands() {
		entry, _ := writer.propose(state.Batch{Stamp: epoch + int64(i), Commands: commands})
		entry.Weight = 0 // an estimate, which may get better
		log.Add(entry.Encode())
		if i == 0 {
			writer.settle() // so that what is retired is in a table
		}
	}
	writer.settle()
	partition := g.Recall("a root, and its partition", func() []byte {
		var root codec.Writer
		writer.stored.Encode(&root)
		items := golden.Table{{string(root)}}
		for _, it := range writer.items() {
			items.Add(it.Key, it.Value)
		}
		return items.Bytes()
	})
	entries := g.Pin("the entries", log.Bytes())
	answers := g.Pin("the answers", observe(writer))

	replayer := running(t, notebook{})
	for _, row := range golden.ParseTable(entries) {
		if _, err := replayer.replay(golden.Must(state.DecodeBatch([]byte(row[0])))); err != nil {
			t.Fatal(err)
		}
	}
	if got := observe(replayer); !bytes.Equal(got, answers) {
		t.Errorf("from the entries, the answers are:\n%s", got)
	}

	reader := newWorld(t, 2, 1, func(w *world) { w.machine = notebook{} }).nodes[0]
	rows := golden.ParseTable(partition)
	for _, row := range rows[1:] {
		reader.tamper(store.Batch{Puts: []store.Item{{Key: []byte(row[0]), Value: []byte(row[1])}}})
	}
	root := codec.NewReader([]byte(rows[0][0]))
	reader.stored = state.DecodeRoot(&root)
	reader.restart()
	reader.lead()
	if got := observe(reader); !bytes.Equal(got, answers) {
		t.Errorf("from the snapshot, the answers are:\n%s", got)
	}
}
