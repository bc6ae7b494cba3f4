// Package invocation is all that a worker is told when it is started.
package invocation

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// Version is what a Payload must name for this program to read it.
const Version = protocol.Number

// A Payload is the JSON that a keeper gives the platform for a worker. It holds
// secrets, so it travels on standard input and never in a log.
type Payload struct {
	Version int             `json:"version"`
	Orders  Orders          `json:"orders"`
	Store   json.RawMessage `json:"store"` // how to reach the shards
	Mail    json.RawMessage `json:"mail"`  // how to reach the mailbox servers
	// Revision is that of the list of machines from which those two are.
	Revision uint64 `json:"revision,omitempty"`
	// Table is the boot of the DynamoDB table that all the shards serve, if there is
	// one. A worker may go directly to that table, and to no other.
	Table store.Boot `json:"table,omitempty,string"`
	// Bucket names the S3 bucket in which the cluster keeps that table's large values.
	Bucket string `json:"bucket,omitempty"`
	// Spares name the mailbox servers by which the keeper hears the worker's lane, if it has lost the lane's own.
	Spares []string `json:"spares,omitempty"`
	// Invoked is when a function was, by its keeper's clock, in Unix milliseconds. That bears out the clock of a group of one node.
	Invoked int64 `json:"invoked,omitempty"`
}

// Orders say which nodes to run.
type Orders struct {
	Invocation  string       `json:"invocation"` // unique; duplicate launches share it
	Slot        group.Slot   `json:"slot"`
	Assignments []Assignment `json:"assignments"`
	// Handover says that the slot's worker is believed alive, and should be
	// asked to hand each node over before that node is claimed.
	Handover bool `json:"relieve,omitempty"`
	// Vital says that the catalog cannot serve without this worker. A launcher starts a crew of those beyond its limit.
	Vital     bool          `json:"vital,omitempty"`
	Retention time.Duration `json:"retention"` // of each group's history
	// Bandwidth is the bytes a second that the worker can move to and from the store,
	// or 0 if that is not known.
	Bandwidth float64 `json:"bandwidth,omitempty"`
	// Piggybacks says that the store takes a second copy of a write at little cost, and does
	// not bill for it. A worker then calls its shard in every turn, and a frame rides in its next calls until it is answered.
	// In simulated time, piggybacks took 4 ms off a write's p50 and 10 off its p99. They are off for PostgreSQL and DynamoDB,
	// where each call costs. No flag sets this: `up` turns it on when every shard has its own disk. See journal/decisions/frames.md.
	Piggybacks bool `json:"riders,omitempty"`
	// StoreLatency is what that worker last reported. A handover takes longer by it.
	StoreLatency time.Duration `json:"store_latency_ns,omitempty"`
}

// Excess returns by how many workers a launcher may exceed its limit to start this one. Every worker that it
// runs may be the last to know of a write, and must then stay until its route serves, which may need the catalog.
func (o *Orders) Excess() int {
	if o.Vital {
		return group.MaxNodes
	}
	return 0
}

// An Assignment is one node to run. The keeper fixes the bid, so that a launch
// that is repeated or late loses instead of evicting a healthy worker.
// The bid is 0 if the record is closed, so that none can win.
type Assignment struct {
	Group       group.Group       `json:"group"`
	Incarnation store.Incarnation `json:"incarnation"`
	// Waking says that the group has no other workers, and so no leader. Callers are group clients that wait to hear of one.
	Waking  bool     `json:"waking,omitempty"`
	Callers []string `json:"callers,omitempty"`
}

// Check returns an error unless the node is one of a slot's, and its group can exist.
func (a Assignment) Check(slot group.Slot) error {
	if g := a.Group; g.ID == 0 || g.Size() > group.MaxNodes || !g.Has(slot.Node) || g.Crew != slot.Crew {
		return fmt.Errorf("payload assigns %q, which has no node in %v", g.Name, slot)
	}
	if shards := a.Group.Shards; len(slices.Compact(slices.Sorted(slices.Values(shards)))) < len(shards) || slices.Min(shards) < 0 {
		return fmt.Errorf("payload puts the records of %q on shards %v, where each needs one of its own", a.Group.Name, shards)
	}
	return nil
}

// The stand-in platform tells a worker about itself through its environment.
const (
	EnvWorker   = "MAYFLY_WORKER"   // the process's name
	EnvHost     = "MAYFLY_HOST"     // its host's name
	EnvZone     = "MAYFLY_ZONE"     // that host's zone, or empty
	EnvDeadline = "MAYFLY_DEADLINE" // when it will be killed, in Unix milliseconds
	EnvBoard    = "MAYFLY_BOARD"    // the number of the open file that holds a vouch.Board, if there is one
	EnvUptimes  = "MAYFLY_UPTIMES"  // a JSON list of vouch.Uptime, if there is one
)

// EnvDescribe has a worker program print one line and end. That is the variable's value, and then its machines as a JSON list of [Release].
const EnvDescribe = "MAYFLY_DESCRIBE"

// A Release is a state machine that a worker program has, with its versions.
type Release struct {
	Name   string `json:"name"`
	Oldest uint32 `json:"oldest"`
	Newest uint32 `json:"newest"`
}

// EnvLambda is set by AWS Lambda, in every function.
const EnvLambda = "AWS_LAMBDA_RUNTIME_API"

// EnvLogLevel sets how much a worker logs: debug, info, warn (the default) or error.
const EnvLogLevel = "MAYFLY_LOG"

// sumMember is the member of a payload's JSON that holds a checksum of the others. A platform may carry
// the payload in any way that it likes, so the keeper's word is checked where it is acted on.
const sumMember = "checksum"

// members are those of a JSON object.
type members map[string]json.RawMessage

// sum does not depend on the members' order, or on white space.
func (m members) sum() json.RawMessage {
	data, _ := json.Marshal(m) // they have been parsed
	return fmt.Appendf(nil, `"%08x"`, codec.Checksum(nil, data))
}

// MarshalJSON adds the checksum that [Decode] demands.
func (p Payload) MarshalJSON() ([]byte, error) {
	type plain Payload
	data, err := json.Marshal(plain(p))
	if err != nil {
		return nil, err
	}
	var m members
	if err := json.Unmarshal(data, &m); err != nil {
		return nil, err
	}
	m[sumMember] = m.sum()
	return json.Marshal(m)
}

// Decode returns the payload in data, if it is one that a worker can carry out.
func Decode(data []byte) (Payload, error) {
	var p Payload
	// A payload of another protocol may have members of other types, and still yields its version.
	if err := json.Unmarshal(data, &p); err != nil && (p.Version == 0 || p.Version == Version) {
		return p, fmt.Errorf("payload: %w", err)
	}
	if err := protocol.Check("the keeper", p.Version); err != nil {
		return p, err
	}
	var m members
	json.Unmarshal(data, &m) // as above
	sum := m[sumMember]
	delete(m, sumMember)
	//guard:orders-have-a-checksum false
	if !bytes.Equal(sum, m.sum()) {
		return Payload{}, fmt.Errorf("payload: %w", codec.ErrDamaged)
	}
	if len(p.Orders.Assignments) == 0 {
		return p, errors.New("payload assigns no node")
	}
	for _, a := range p.Orders.Assignments {
		if err := a.Check(p.Orders.Slot); err != nil {
			return p, err
		}
	}
	return p, nil
}
