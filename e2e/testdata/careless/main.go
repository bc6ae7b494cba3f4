// Command careless carries a machine that makes a library user's mistakes on request,
// and beside it the ledger.
package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
)

func main() { mayfly.Main(careless{}, ledger.Ledger{}) }

type careless struct{}

func (c careless) Query(tx mayfly.Tx, query []byte) []byte { return c.Apply(tx, query) }

func (careless) Apply(_ mayfly.Tx, command []byte) []byte {
	verb, argument, _ := strings.Cut(string(command), " ")
	switch verb {
	case "answer":
		size, _ := strconv.Atoi(argument)
		return make([]byte, size)
	case "guess":
		return []byte(rand.Text())
	case "panic":
		fmt.Fprintln(os.Stderr, "careless is about to panic")
		panic("as asked")
	}
	return nil
}
