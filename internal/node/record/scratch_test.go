package record

import (
	"runtime"
	"testing"
	"weak"

	"github.com/ferrybook/mayfly/store"
)

// Bug YE2, where frames are used again: a spare frame holds its scratch.
func TestAScratchThatIsUsedAgainLetsGoOfItsValues(t *testing.T) {
	s := new(Scratch)
	value := weak.Make(&s.Puts(store.Item{Value: make([]byte, 128<<10)})[0].Value[0])
	s.reset()
	runtime.GC()
	if value.Value() != nil {
		t.Error("a value that is stored is still in memory")
	}
	runtime.KeepAlive(s)
}
