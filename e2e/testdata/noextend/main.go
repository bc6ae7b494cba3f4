// Command noextend is the ledger as it might have been before holds could be extended,
// had its authors forgotten to raise the version when they added that.
package main

import (
	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
)

func main() { mayfly.Main(noExtend{}) }

type noExtend struct{ ledger.Ledger }

func (l noExtend) Apply(tx mayfly.Tx, command []byte) []byte {
	if c, err := ledger.DecodeCommand(command); err == nil && c.Op == ledger.Extend {
		command = nil
	}
	return l.Ledger.Apply(tx, command)
}
