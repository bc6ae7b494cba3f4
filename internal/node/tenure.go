package node

import (
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/replica"
	"github.com/ferrybook/mayfly/internal/node/wal"
)

// A tenure is the memory of all that an entry passes through under one claim. It is one block, since each
// further one would be a wait for cold memory: see package memory. Each part is set up once at most.
type tenure struct {
	life      loop.Loop
	partition [48]byte // the claim's name
	access    record.Access
	log       wal.Log
	job       record.Job // the member's
	replica   replica.Replica
	member    member
}
