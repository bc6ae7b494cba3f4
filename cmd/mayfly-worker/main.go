// Command mayfly-worker is Ferrybook's function: the seat ledger on Mayfly.
// A launcher starts it; see `mayfly up`.
package main

import (
	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferry"
)

func main() { mayfly.Main(ferry.Ledger{}) }
