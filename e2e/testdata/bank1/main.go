// Command bank1 is the first release of a bank whose only command pays in ten coins.
package main

import (
	"strconv"

	"github.com/ferrybook/mayfly"
)

func main() { mayfly.Main(bank{}) }

type bank struct{}

func (bank) Name() string { return "bank" }

func (b bank) Apply(tx mayfly.Tx, _ []byte) []byte {
	balance, _ := strconv.Atoi(string(b.Query(tx, nil)))
	answer := []byte(strconv.Itoa(balance + 10))
	tx.Put("balance", answer)
	return answer
}

func (bank) Query(tx mayfly.Tx, _ []byte) []byte {
	balance, _ := tx.Get("balance")
	return balance
}
