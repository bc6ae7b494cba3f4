// Command mayfly-worker is Ferrybook's function: the seat ledger on Mayfly.
// A launcher starts it; see `mayfly up`.
package main

import (
	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
)

func main() { mayfly.Main(ledger.Ledger{}) }
