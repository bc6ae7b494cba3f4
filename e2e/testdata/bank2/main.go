// Command bank2 is bank1's successor. As version 2 it keeps a coin of each payment, and
// stores balances under another key, in another form.
package main

import (
	"encoding/binary"
	"strconv"

	"github.com/ferrybook/mayfly"
)

func main() { mayfly.Main(bank{}) }

type bank struct{}

func (bank) Name() string                   { return "bank" }
func (bank) Versions() (oldest, newest int) { return 1, 2 }

func (b bank) Apply(tx mayfly.Tx, _ []byte) []byte {
	if tx.Version() == 1 {
		tx.Put("balance", strconv.AppendUint(nil, balance(tx)+10, 10))
	} else {
		tx.Put("coins", binary.BigEndian.AppendUint64(nil, balance(tx)+9))
		tx.Delete("balance")
	}
	return b.Query(tx, nil)
}

func (bank) Query(tx mayfly.Tx, _ []byte) []byte { return strconv.AppendUint(nil, balance(tx), 10) }

func balance(tx mayfly.Tx) uint64 {
	if coins, ok := tx.Get("coins"); ok {
		return binary.BigEndian.Uint64(coins)
	}
	text, _ := tx.Get("balance")
	balance, _ := strconv.ParseUint(string(text), 10, 64)
	return balance
}
