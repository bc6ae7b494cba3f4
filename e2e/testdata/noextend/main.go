// Command noextend is the ledger as it might have been before holds could be extended,
// had its authors forgotten to raise the version when they added that.
package main

import (
	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferry"
)

func main() { mayfly.Main(ledger{}) }

type ledger struct{ ferry.Ledger }

func (l ledger) Apply(tx mayfly.Tx, command []byte) []byte {
	if c, err := ferry.DecodeCommand(command); err == nil && c.Op == ferry.Extend {
		command = nil
	}
	return l.Ledger.Apply(tx, command)
}
