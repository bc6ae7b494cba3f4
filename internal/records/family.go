package records

import (
	"bytes"
	"strings"

	"github.com/ferrybook/mayfly/internal/node/lsm"
)

// Family is the dump.Family of records: it says which items a backup need not copy twice.
// A table's name means the same bytes for ever. A log's value is put once
// under its incarnation and sequence, but a shard that has restarted may have gone back, and given that out again.
func Family(partition string, key []byte) (prefix []byte, lasting bool) {
	switch {
	case !isRecord(partition):
		return nil, false
	case bytes.HasPrefix(key, logKey):
		return logKey, false
	}
	return lsm.TablePrefix(key), true
}

// isRecord reports whether a partition has a name that group.Group.Partition gives.
func isRecord(partition string) bool {
	return strings.Contains(partition, ".") && strings.Contains(partition, "/")
}
