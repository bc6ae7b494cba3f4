package catalog

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// ErrInvalid means that a group cannot be created as asked. Nothing changed.
var ErrInvalid = errors.New("invalid group")

// ValidName reports whether name matches [A-Za-z0-9_-]{1,64}.
func ValidName(name string) bool {
	return len(name) >= 1 && len(name) <= 64 && !strings.ContainsFunc(name, func(c rune) bool {
		return !('a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '_' || c == '-')
	})
}

// listable reports whether the catalog may list a name: a route's, or that of a built-in machine's group.
func listable(name string) bool { return ValidName(name) || group.BuiltIn(name) && ValidName(name[1:]) }

// A creation is the command that makes groups. It carries the cluster's shape,
// because applying it must not depend on any worker's configuration.
type creation struct {
	replicas, nodesPerWorker int
	crews                    int          // that there should be for groups of this size; 0 only in stored logs
	sites                    []site       // by shard
	databases                int          // over which those are dealt; 0 only in stored logs
	after                    group.Number // the last that the sender knows to have been used
	machine                  Deployment   // its version counts only if the catalog has not met its name
	seed                     uint64       // random; the groups' IDs come from it
	onlyNew                  bool         // a name that was deleted is passed over
	names                    []string
}

// An op is the first byte of a command.
type op byte

const (
	opCreate    op = 1 + iota // a creation follows
	opAdvance                 // entries
	opReinstate               // entries; no client sends it, but stored logs have it
	opUpgrade                 // a Deployment
	opCreateNew               // a creation
	opImport                  // entries
	opFound                   // a floor, and Deployments
	opSucceed                 // a step, as for the next four
	opChoose
	opChooseAgain
	opDrop
	opUnlist
	opEnter      // a creation that gives each group a crew; no client sends the other two, but stored logs have them
	opRepack     // a repacking
	opPlaceAgain // a step
	// These are opSucceed and opChooseAgain, which only stored logs have, but keep a successor that they replace.
	opSucceedKeeping
	opChooseAgainKeeping
	opDelete            // a step, whose ID is the route's
	opUnlistNoting      // is opUnlist, which only stored logs have, and sets Entry.Former
	opEnterApart        // is opEnter, which only stored logs have, with the number of databases
	opChooseRaising     // is opChoose, which only stored logs have, and gives the successor its machine's present version
	opEnterWithin       // a bound, and a command that creates
	opOnce              // a key, and perhaps a command
	opAdvanceSuccessors // is opAdvance, and a successor that goes live begins an era
)

// The steps of a move. A group's number and ID follow, and a record.
const (
	opBeginMove op = 32 + iota
	opCancelMove
	opSwitchMove // no client sends it, but stored logs have it
	opFinishMove
	opForget
	opSwitchFrom // is opSwitchMove, and sets Entry.Rejoined
)

// opMembers replaces the list of machines. A storedMembers follows.
const opMembers op = 64

// A step is a command of a succession. It has no effect unless its route's entry lists the group that it names.
type step struct {
	op        op
	number    group.Number
	id        group.ID
	from      group.ID     // for opSucceed
	least     LogEnd       // likewise
	successor group.ID     // for opSucceed, opChooseAgain and opPlaceAgain
	record    group.Record // for opPlaceAgain
	source    group.Source // for opChoose
}

func (s step) encode() []byte {
	w := codec.Writer{byte(s.op)}
	w.Uint(uint64(s.number))
	w.Fixed(uint64(s.id))
	switch s.op {
	case opSucceed, opSucceedKeeping:
		w.Fixed(uint64(s.from))
		w.Fixed(uint64(s.successor))
		s.least.write(&w)
	case opChooseAgain, opChooseAgainKeeping:
		w.Fixed(uint64(s.successor))
	case opPlaceAgain:
		w.Fixed(uint64(s.successor))
		s.record.Encode(&w)
	case opChoose, opChooseRaising:
		writeSource(&w, s.source)
	}
	return w
}

func decodeStep(command []byte) (step, error) {
	r := codec.NewReader(command)
	s := step{op: op(r.Byte()), number: group.Number(r.Uint()), id: readID(&r)}
	switch s.op {
	case opSucceed, opSucceedKeeping:
		s.from, s.successor, s.least = readID(&r), readID(&r), readLogEnd(&r)
	case opChooseAgain, opChooseAgainKeeping:
		s.successor = readID(&r)
	case opPlaceAgain:
		s.successor, s.record = readID(&r), group.DecodeRecord(&r)
	case opChoose, opChooseRaising:
		s.source = readSource(&r)
	}
	return s, r.Err()
}

func (a LogEnd) write(w *codec.Writer) {
	w.Uint(a.Term)
	w.Uint(a.Position)
}

func readLogEnd(r *codec.Reader) LogEnd { return LogEnd{r.Uint(), r.Uint()} }

func writeSource(w *codec.Writer, s group.Source) {
	w.Byte(byte(s.Node))
	w.Uint(s.Last)
	w.Uint(s.LastTerm)
	w.Uint(s.Term)
	w.Fixed(s.Digest)
}

func readSource(r *codec.Reader) group.Source {
	return group.Source{Node: group.Node(r.Byte()), Last: r.Uint(), LastTerm: r.Uint(), Term: r.Uint(), Digest: r.Fixed()}
}

func (c creation) check() error {
	switch {
	case c.replicas != 1 && c.replicas != 3 && c.replicas != 5:
		return fmt.Errorf("%w: %d replicas, where there must be 1, 3 or 5", ErrInvalid, c.replicas)
	case c.replicas > len(c.sites):
		return fmt.Errorf("%w: %d replicas on %d store shards", ErrInvalid, c.replicas, len(c.sites))
	case c.nodesPerWorker < 1:
		return fmt.Errorf("%w: %d nodes a worker", ErrInvalid, c.nodesPerWorker)
	}
	for _, name := range c.names {
		if !listable(name) || group.BuiltIn(name) != group.BuiltIn(c.machine.Name) {
			return fmt.Errorf("%w: the name %.80q is not 1 to 64 letters, digits, _ or -", ErrInvalid, name)
		}
	}
	return nil
}

func (c creation) encode() []byte {
	w := codec.Writer{byte(opCreate)}
	if c.onlyNew {
		w[0] = byte(opCreateNew)
	}
	if c.crews > 0 {
		w[0] = byte(opEnter)
		w.Bool(c.onlyNew)
		w.Uint(uint64(c.crews))
	}
	if c.crews > 0 && c.databases > 0 {
		w[0] = byte(opEnterApart)
		w.Uint(uint64(c.databases))
	}
	w.Uint(uint64(c.replicas))
	w.Uint(uint64(c.nodesPerWorker))
	w.Uint(uint64(len(c.sites)))
	for _, s := range c.sites {
		w.Uint(uint64(s.zone))
		w.Uint(uint64(s.host))
		w.Bool(s.down)
	}
	w.Uint(uint64(c.after))
	c.machine.write(&w)
	w.Fixed(c.seed)
	for _, name := range c.names {
		w.String(name)
	}
	return w
}

func decodeCreation(command []byte) (creation, error) {
	r := codec.NewReader(command)
	var c creation
	switch op(r.Byte()) {
	case opCreate:
	case opCreateNew:
		c.onlyNew = true
	case opEnter:
		c.onlyNew, c.crews = r.Bool(), readInt(&r)
	case opEnterApart:
		c.onlyNew, c.crews, c.databases = r.Bool(), readInt(&r), readInt(&r)
	default:
		r.Fail()
	}
	c.replicas, c.nodesPerWorker = readInt(&r), readInt(&r)
	for range r.Count() {
		c.sites = append(c.sites, site{zone: readInt(&r), host: readInt(&r), down: r.Bool()})
	}
	c.after, c.machine, c.seed = group.Number(r.Uint()), readDeployment(&r), r.Fixed()
	for r.Len() > 0 {
		c.names = append(c.names, r.String())
	}
	if err := r.Err(); err != nil {
		return creation{}, err
	}
	return c, c.check()
}

func (h head) encode() []byte {
	var w codec.Writer
	w.Uint(uint64(h.revision))
	w.Uint(uint64(h.last))
	w.Uint(uint64(h.crew))
	writeInts(&w, h.shards)
	writeInts(&w, h.load)
	return w
}

func decodeHead(stored []byte) (head, error) {
	if len(stored) == 0 {
		return head{}, nil
	}
	r := codec.NewReader(stored)
	h := head{revision: Revision(r.Uint()), last: group.Number(r.Uint()), crew: group.Crew(r.Uint()), shards: readInts(&r), load: readInts(&r)}
	return h, r.Err()
}

// These bits of an entry's stage byte say what comes after its version.
const (
	setBack  = 0x08
	pruned   = 0x10
	moved    = 0x20
	crewed   = 0x40
	extended = 0x80
)

func (e Entry) write(w *codec.Writer) {
	stage := byte(e.Stage)
	if e.Floor != 0 || e.First != 0 {
		stage |= extended
	}
	if e.Crew != 0 {
		stage |= crewed
	}
	if e.Planned != 0 {
		stage |= moved
	}
	if len(e.Former) > 0 {
		stage |= pruned
	}
	if e.Era != 0 {
		stage |= setBack
	}
	w.Uint(uint64(e.Revision))
	w.Byte(stage)
	w.Fixed(uint64(e.ID))
	w.String(e.Name)
	w.Uint(uint64(e.Number))
	writeInts(w, e.Shards)
	w.String(e.Machine)
	w.Uint(uint64(e.Version))
	if stage&crewed != 0 {
		w.Uint(uint64(e.Crew))
		w.Uint(uint64(e.Moves))
	}
	if stage&extended != 0 {
		e.writeSuccessions(w)
	}
	if stage&moved != 0 {
		e.writeMoves(w)
	}
	if stage&pruned != 0 {
		w.Uint(uint64(len(e.Former)))
		for _, id := range e.Former {
			w.Fixed(uint64(id))
		}
	}
	if stage&setBack != 0 {
		w.Uint(e.Era)
	}
}

func (e Entry) writeSuccessions(w *codec.Writer) {
	w.Uint(e.Floor)
	w.Uint(uint64(e.First))
	w.Uint(uint64(e.From))
	e.Least.write(w)
	w.Bool(e.Source != nil)
	if e.Source != nil {
		writeSource(w, *e.Source)
	}
	w.Uint(uint64(len(e.Predecessors)))
	for _, p := range e.Predecessors {
		w.Fixed(uint64(p.ID))
		writeInts(w, p.Shards)
		w.Uint(uint64(p.Version))
		w.Int(p.EndedAt)
		w.Bool(p.Dropped)
	}
}

func readEntry(r *codec.Reader) Entry {
	revision, stage := Revision(r.Uint()), r.Byte()
	e := Entry{Revision: revision, Stage: Stage(stage &^ (setBack | pruned | moved | crewed | extended))}
	e.Group = group.Group{
		ID: readID(r), Name: r.String(), Number: group.Number(r.Uint()),
		Shards: readShards(r), Machine: r.String(), Version: uint32(r.Uint()),
	}
	if (e.Number == 0) != e.IsCatalog() || !listable(e.Name) && !e.IsCatalog() || e.Stage < Pending || e.Stage > Erased {
		r.Fail()
	}
	if stage&crewed != 0 {
		e.Crew, e.Moves = group.Crew(r.Uint()), uint32(r.Uint())
	}
	if stage&extended != 0 {
		e.readSuccessions(r)
	}
	if stage&moved != 0 {
		e.readMoves(r)
	}
	if stage&pruned != 0 {
		for range r.Count() {
			e.Former = append(e.Former, readID(r))
		}
	}
	if stage&setBack != 0 {
		e.Era = r.Uint()
	}
	return e
}

func (e *Entry) readSuccessions(r *codec.Reader) {
	e.Floor, e.First, e.From, e.Least = r.Uint(), group.ID(r.Uint()), group.ID(r.Uint()), readLogEnd(r)
	if r.Bool() {
		e.Source = new(readSource(r))
	}
	for range r.Count() {
		g := group.Group{ID: readID(r), Name: e.Name, Number: e.Number, Shards: readShards(r), Crew: e.Crew, Machine: e.Machine, Version: uint32(r.Uint())}
		e.Predecessors = append(e.Predecessors, Predecessor{Group: g, EndedAt: r.Int(), Dropped: r.Bool()})
	}
}

func readID(r *codec.Reader) group.ID {
	id := group.ID(r.Fixed())
	if id == 0 {
		r.Fail()
	}
	return id
}

// maxShard bounds the shard numbers that an entry may name.
const maxShard = group.MaxShard

func readShards(r *codec.Reader) []int {
	shards := readInts(r)
	if len(shards) < 1 || len(shards) > group.MaxNodes || slices.Max(shards) > maxShard {
		r.Fail()
	}
	return shards
}

func encodeEntries(entries ...Entry) []byte {
	var w codec.Writer
	for _, e := range entries {
		e.write(&w)
	}
	return w
}

func decodeEntries(data []byte) ([]Entry, error) {
	var entries []Entry
	r := codec.NewReader(data)
	for r.Len() > 0 {
		entries = append(entries, readEntry(&r))
	}
	return entries, r.Err()
}

func writeInts(w *codec.Writer, list []int) {
	w.Uint(uint64(len(list)))
	for _, v := range list {
		w.Uint(uint64(v))
	}
}

func readInts(r *codec.Reader) []int {
	list := make([]int, r.Count())
	for i := range list {
		list[i] = readInt(r)
	}
	return list
}

func readInt(r *codec.Reader) int { return int(min(r.Uint(), math.MaxInt32)) }
