package diskstore

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

// piecesAt returns the ops that put a table's pieces end to end.
func piecesAt(name []byte, pieces int, at location, dice *rand.Rand) (ops []op) {
	for n := range pieces {
		at.offset, at.size, at.sum = at.offset+at.size, 1+dice.Uint32N(9000), dice.Uint32()
		ops = append(ops, op{kind: referenceOp, key: append(slices.Clip(name), byte(n)), at: at})
	}
	return ops
}

func TestAnIndexOfTablesTakesAThirdOfItsEntries(t *testing.T) {
	var x index
	dice, size := rand.New(rand.NewPCG(1, 2)), 0
	x.push([]byte("w"), location{}, maxLeaf)
	for serial := range uint32(1000) {
		x.apply(piecesAt(binary.BigEndian.AppendUint32([]byte("p12345678"), serial), 10, location{file: firstBlob, offset: serial << 17}, dice), ignore)
	}
	for _, l := range x {
		size += cap(l.entries)
	}
	if size > 10_000*13 {
		t.Errorf("10,000 keys take %d bytes", size)
	}
}

func TestAPackedIndexAgreesWithAMap(t *testing.T) {
	var x index
	dice, want := rand.New(rand.NewPCG(1, 2)), map[string]location{}
	for round := range 1500 {
		name := append(bytes.Repeat([]byte{'k'}, []int{0, 12, store.MaxKey - 2}[dice.IntN(3)]), byte(dice.IntN(12)))
		file := fileID(1 + 2*dice.Uint32N(1<<dice.IntN(31)) + dice.Uint32N(20)/19) // seldom a log file
		ops := piecesAt(name, 1+dice.IntN(90), location{file: file, offset: dice.Uint32N(1 << 30)}, dice)
		deletes := dice.IntN(3) == 0
		for i := range ops {
			if dice.IntN(8) == 0 {
				ops[i].at = location{}
			}
			if want[string(ops[i].key)] = ops[i].at; deletes {
				ops[i].kind = deleteOp
				delete(want, string(ops[i].key))
			}
		}
		if x.apply(ops, ignore); round%10 > 0 {
			continue
		}
		x.pack()
		keys := slices.Sorted(maps.Keys(want))
		for _, stretches := range []func(func(index) bool){slices.Values([]index{x}), x.stretches} {
			i := 0
			for leaves := range stretches {
				for key, at := range leaves.from(nil) {
					if i == len(keys) || string(key) != keys[i] || at != want[keys[i]] {
						t.Fatalf("round %d: entry %d is %q at %v", round, i, key, at)
					}
					i++
				}
				if key, at := leaves.last(); i > 0 && (string(key) != keys[i-1] || at != want[keys[i-1]]) {
					t.Fatalf("round %d: the last is %q at %v", round, key, at)
				}
			}
			if i != len(keys) {
				t.Fatalf("round %d: it has %d keys of %d", round, i, len(keys))
			}
		}
	}
	if !slices.ContainsFunc(x, leaf.isPacked) {
		t.Error("no leaf was packed")
	}
}
