package group

// A Source names the log with which a successor begins, among those of its predecessor.
// The zero Source is the empty log.
type Source struct {
	Node     Node   `json:"node"` // whose record has the log's snapshot
	Last     uint64 `json:"last"` // log index
	LastTerm uint64 `json:"last_term"`
	Term     uint64 `json:"term"` // the highest in any of the predecessor's records
	// Digest is of the snapshot's root and the entries. Two disks can have different logs with the same end.
	Digest uint64 `json:"digest,string"`
}
