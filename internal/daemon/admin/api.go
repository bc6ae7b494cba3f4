package admin

import (
	"syscall"

	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// The words of the admin API. Times are Unix milliseconds.

// Routes answers GET /v1/routes.
type Routes struct {
	Routes []Route `json:"routes"`
	// Counts are of all the routes, though the parameter "limit" has left some out.
	Counts Counts `json:"counts"`
	// StreamGroups hold the streams, once there has been one. They are no routes, but run as those do.
	StreamGroups []Route `json:"stream_groups,omitempty"`
	// Trouble says why the catalog, which lists the routes, does not serve. The
	// list may then be short.
	Trouble string `json:"trouble,omitempty"`
	// ShardTroubles has a sentence for each shard that refuses to serve, or whose disk is full or damaged, and for each machine whose data folder fails.
	ShardTroubles []string `json:"shard_troubles,omitempty"`
	// SweepTrouble says why deleted streams are not being freed.
	SweepTrouble string `json:"sweep_trouble,omitempty"`
	// Avoided lists the slow or failing parts that the cluster is working round.
	Avoided []keeper.Avoided `json:"avoided,omitempty"`
	// Predecessors counts those of all routes. GET /v1/predecessors lists them.
	Predecessors int `json:"predecessors,omitempty"`
	// Moves sums up the moves of records. GET /v1/shards has more.
	Moves Moves `json:"moves,omitzero"`
	// Unreachable names the keepers that did not answer. Until others stand in
	// for them, the nodes of their routes are shown as absent.
	Unreachable []string `json:"unreachable,omitempty"`

	catalog Route
	leftOut leftOut
}

// Counts sum up the routes.
type Counts struct {
	Routes    int `json:"routes"`
	Serving   int `json:"serving"`
	Asleep    int `json:"asleep"`              // they count as serving
	Unchecked int `json:"unchecked,omitempty"` // sleepers whose records a keeper has yet to read, or to wake them for
	Troubled  int `json:"troubled"`            // they are awake and serve, but a node has a trouble or a message is overdue
}

// A Route is one group, as its keeper last heard of it. It answers GET and PUT
// /v1/routes/{route}.
type Route struct {
	Route   string `json:"route"`
	ID      string `json:"id"`      // a route that is deleted and made again has another, and starts its terms afresh
	Machine string `json:"machine"` // the name of its state machine
	Version uint32 `json:"version"` // of that machine: the highest in any node's log
	Term    uint64 `json:"term"`
	Leader  int    `json:"leader"`            // 0 when there is none
	Serving bool   `json:"serving"`           // the leader has committed in its term, and its writes land
	Asleep  bool   `json:"asleep,omitempty"`  // it has no worker until its next call. It counts as serving, and its term is not known
	Trouble string `json:"trouble,omitempty"` // why the route is not serving
	Nodes   []Node `json:"nodes"`
	// Messages is left out until the route has sent or been sent one.
	Messages *Messages `json:"messages,omitempty"`

	number group.Number
	others int // for which it stands in
	cause  keeper.Cause
	shards []int
	// waits says that most of its nodes are up, and too few of those have caught up.
	waits bool
}

// The roles of a node that no worker runs. The others are mail.Role's.
const (
	Absent = "absent"
	Asleep = "asleep"
)

// A Node is one of a route's nodes.
type Node struct {
	Node        int    `json:"node"`
	Incarnation uint64 `json:"incarnation"`
	Term        uint64 `json:"term"`
	Role        string `json:"role"`
	Worker      string `json:"worker"`      // a Process.ID; empty while absent
	StoreShard  string `json:"store_shard"` // a Process.ID
	// Trouble says what is wrong with the node. While its route serves, the
	// ordinary steps of a replacement are not mentioned.
	Trouble string `json:"trouble,omitempty"`

	Host    string `json:"host,omitempty"`    // the worker's machine
	AgeMS   int64  `json:"age_ms,omitempty"`  // how long the worker has lived
	LifeMS  int64  `json:"life_ms,omitempty"` // how long it has left
	Commit  uint64 `json:"commit,omitempty"`  // a log position
	Newest  uint32 `json:"newest,omitempty"`  // the highest version of the state machine that the worker has
	Overdue bool   `json:"overdue,omitempty"` // the worker has missed a report

	// What this incarnation has done.
	BytesWritten  uint64 `json:"bytes_written,omitempty"`
	BytesLogged   uint64 `json:"bytes_logged,omitempty"`
	BytesToVote   uint64 `json:"bytes_to_vote,omitempty"`   // read before it could vote
	BytesToAnswer uint64 `json:"bytes_to_answer,omitempty"` // read before its first answer as leader

	partition string // of its record
	cause     keeper.Cause
}

// Processes answers GET /v1/processes.
type Processes struct {
	Processes []Process `json:"processes"`
	// Unreachable names the machines that did not answer. Their processes are
	// not listed.
	Unreachable []string `json:"unreachable,omitempty"`
}

// The kinds of process.
const (
	KindWorker   = "worker"
	KindStore    = "store"
	KindMailbox  = "mailbox"
	KindGateway  = "gateway"
	KindLauncher = "launcher"
	KindKeeper   = "keeper"
	// KindUp is `mayfly up` itself. It appears in Totals only.
	KindUp = "up"
)

// A Process is one running process. A server keeps its ID when it is restarted;
// no two workers ever share one.
type Process struct {
	ID        string `json:"id"`
	Kind      string `json:"kind"`
	Host      string `json:"host"`
	PID       int    `json:"pid"`
	StartedAt int64  `json:"started_at"`
	DataDir   string `json:"data_dir,omitempty"`
	Address   string `json:"address,omitempty"`  // a gateway's host:port
	Deadline  int64  `json:"deadline,omitempty"` // when a worker will be killed
	Restarts  int    `json:"restarts,omitempty"` // of a server, since `up` started
}

// A Signal is the body of POST /v1/processes/{id}/signal.
type Signal struct {
	Signal string `json:"signal"` // KILL, STOP, CONT or STUTTER
	// DownMS, with KILL, is how long a server stays dead. Its data_dir may be
	// changed meanwhile; CONT ends the wait early.
	DownMS int64 `json:"down_ms,omitempty"`
}

// Stutter stops a process for 60 ms in every 80, until it ends or gets another signal.
const Stutter = "STUTTER"

// Number returns the signal's number, if it is one of the four. A stutter begins with a stop.
func (s Signal) Number() (syscall.Signal, bool) {
	n, ok := map[string]syscall.Signal{"KILL": syscall.SIGKILL, "STOP": syscall.SIGSTOP, "CONT": syscall.SIGCONT, Stutter: syscall.SIGSTOP}[s.Signal]
	return n, ok
}

// Signals is the body of POST /v1/signals, which signals many processes together.
type Signals struct {
	IDs []string `json:"ids"`
	Signal
}

// Signalled answers POST /v1/signals.
type Signalled struct {
	Signalled []string `json:"signalled"` // the rest were gone, or out of reach
}

// Totals answers GET /v1/totals. Counters run from the start of each machine's
// `up` and include processes that have ended, so the difference between two
// answers is what happened between them, unless an `up` has restarted.
type Totals struct {
	At       int64 `json:"at"`
	Machines int   `json:"machines"`
	// Unreachable names the machines that did not answer. Their last known
	// figures are counted.
	Unreachable []string `json:"unreachable,omitempty"`
	// Stale names the servers that did not answer, and whose counters are likewise old.
	Stale    []string         `json:"stale,omitempty"`
	Kinds    map[string]Usage `json:"kinds"` // by kind of process
	Counters Counters         `json:"counters"`

	each []reply[Totals] // the machines that answered
}

// Usage is what the processes of one kind use.
type Usage struct {
	Processes   int     `json:"processes"`
	CPUSeconds  float64 `json:"cpu_seconds"`
	MemoryBytes int64   `json:"memory_bytes"` // shared pages are counted once
	// PeakBytes is the most that any one of them has had resident.
	PeakBytes int64 `json:"peak_bytes"`
}

// Counters are counts that only grow, by name.
type Counters map[string]uint64

// The names of Counters.
const (
	StoreClaims         = "store_claims"
	StoreReads          = "store_reads"
	StoreWrites         = "store_writes"
	StorePolls          = "store_polls"           // empty writes, which only test a claim
	StoreRejectedWrites = "store_rejected_writes" // from a fenced incarnation
	StoreReadBytes      = "store_read_bytes"
	StoreWrittenBytes   = "store_written_bytes"
	StoreWriteParts     = "store_write_parts" // one for each node whose write a call carries
	StoreReadParts      = "store_read_parts"
	StoreWrittenItems   = "store_written_items" // put or deleted; a write may carry many
	MailLetters         = "mail_letters"        // carried by the mailbox servers
	MailMessages        = "mail_messages"       // sent by workers; a letter holds one or more
	MailBytes           = "mail_bytes"
	Elections           = "elections"
	MachinePanics       = "machine_panics"
	LoggedBytes         = "logged_bytes" // added to logs, summed over nodes
	WorkersStarted      = "workers_started"
	WorkersKilled       = "workers_killed" // by the hard timeout, at random, or by a signal
	WorkersCrashed      = "workers_crashed"
	WorkersSilent       = "workers_silent" // given up for their silence
	WorkersMoved        = "workers_moved"  // to another machine, for a dead link to a shard
	Zombies             = "zombies"        // silent workers that woke, were fenced and left
	LaunchesThrottled   = "launches_throttled"
	Moved               = "records_moved"
	MovesCancelled      = "moves_cancelled"
	MoveCopiedBytes     = "move_copied_bytes"
	Sleeps              = "route_sleeps"
	Wakes               = "route_wakes"
	Reseats             = "route_reseats"
	ServerRestarts      = "server_restarts"
)
