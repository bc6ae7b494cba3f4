package shard

import (
	"bufio"
	"encoding/binary"
	"os"
	"time"

	"github.com/ferrybook/mayfly/internal/storewire"
)

// A trace records the calls that reach shard 0's store, each after its time, in the file
// that $MAYFLY_TRACE names. cmd/mayfly-trial replays it.
type trace struct{ *bufio.Writer }

func newTrace(cfg Config) trace {
	file, err := os.OpenFile(os.Getenv("MAYFLY_TRACE"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil || cfg.Number != 0 {
		return trace{}
	}
	return trace{bufio.NewWriterSize(file, 1<<20)}
}

func (t trace) add(at time.Duration, c *storewire.Call) {
	if t.Writer != nil {
		t.Write(c.Append(binary.BigEndian.AppendUint64(t.AvailableBuffer(), uint64(at))))
	}
}
