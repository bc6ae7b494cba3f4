package provision

import (
	"bytes"
	"strings"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/wal"
)

// Family is the dump.Family of records: it says which items a backup need not copy twice.
// A table's name means the same bytes for ever. A log's value is put once
// under its incarnation and sequence, but a shard that has restarted may have gone back, and given that out again.
func Family(partition string, key []byte) (prefix []byte, lasting bool) {
	switch log := wal.Newest(partition).From; {
	case !strings.Contains(partition, ".") || !strings.Contains(partition, "/"): // see group.Group.Partition
		return nil, false
	case bytes.HasPrefix(key, log):
		return log, false
	}
	return lsm.TablePrefix(key), true
}
