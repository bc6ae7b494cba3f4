// Package catalog lists a cluster's groups: each one's ID, name and number, its state
// machine, the shards that hold its nodes' records, and the crew that runs them.
//
// The list is the state of [group.Catalog], so it is as durable as any booking. Each change
// gives an [Entry] a higher [Revision], and no entry is ever removed. So a [Client] asks only
// for what has changed since it last asked, and every shard can hold a copy ([Copies]) for
// the times when the catalog does not answer. Whoever meets two entries keeps the newer.
//
// Within one cluster the catalog only advances. So every copy and every client's memory is a past
// state of it, and none is ever written back. A catalog that is lost or restored is replaced by that
// of a new cluster, which is founded from the copies ([Client.Found]).
package catalog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	scope = "groups"
	// scopeProgram has no state. A query of it is answered from the leader's program.
	scopeProgram = "program"

	keyHead        = "head"
	keyMachines    = "machines" // the Deployments
	keyFounded     = "founded"  // the founding's floor
	keyEra         = "era"      // the last that a succession has begun
	keyPacking     = "packing"
	prefixCrew     = "crew/"     // the rosters
	prefixDeleted  = "deleted/"  // has the name been deleted? Only for opCreateNew, whose sender checks the older deletions
	prefixEnded    = "ended/"    // the number of the name's last route that opDelete has ended
	prefixKey      = "key/"      // see applyOnce
	prefixName     = "name/"     // is the name taken?
	prefixNumber   = "number/"   // the key of each group's entry
	prefixRevision = "revision/" // the entries, in the order of their last change, after all other keys

	queryPacking = "\x00" + keyPacking // any other query is a stretch
	queryHead    = "\x00" + keyHead

	pageSize = 4096 // entries
)

// pageIsFull reports whether an answer ends here, although more entries may have changed.
func pageIsFull(entries, bytes int) bool { return entries >= pageSize || bytes >= state.MaxAnswer/2 }

// foundedVersion is that of a catalog which says and does nothing until it has been founded.
const foundedVersion = 2

// unfounded is its answer until then. Nothing else begins with a zero byte.
const unfounded = "\x00"

// founding returns the floor with which the catalog was founded, and whether it has been.
func founding(tx state.Tx) (floor uint64, founded bool) {
	if tx.Version() < foundedVersion {
		return 0, true
	}
	stored, founded := tx.Get(keyFounded)
	r := codec.NewReader(stored)
	return r.Uint(), founded
}

func numberKey(n group.Number) string {
	return string(binary.BigEndian.AppendUint32([]byte(prefixNumber), uint32(n)))
}

func revisionKey(r Revision) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefixRevision), uint64(r)))
}

// Machine is the state machine of [group.Catalog].
type Machine struct {
	// Carried is the other machines of the worker's program. No command depends on it.
	Carried state.Program
}

// Include returns the program with the catalog's machine added.
func Include(p state.Program) state.Program {
	g := group.Catalog
	return append(slices.Clip(p), state.Release{Machine: Machine{p}, Name: g.Machine, Oldest: g.Version, Newest: foundedVersion})
}

// Apply answers with nothing, or with the reason for a refusal.
func (Machine) Apply(tx state.Tx, command []byte) []byte {
	if err := apply(tx, command); err != nil {
		return []byte(err.Error())
	}
	return nil
}

func apply(tx state.Tx, command []byte) error {
	stored, _ := tx.Get(keyHead)
	h, err := decodeHead(stored)
	if err != nil {
		return err
	}
	r := codec.NewReader(command)
	kind := op(r.Byte())
	floor, founded := founding(tx)
	switch founds := kind == opImport || kind == opFound; {
	//guard:open-catalog-is-not-founded-again false
	case founds && founded:
		return nil
		//guard:unfounded-catalog-changes-nothing false
	case !founds && !founded:
		return errors.New(unfounded)
	}
	c := change{tx, &h, floor, kind == opAdvanceSuccessors}
	switch kind {
	case opCreate, opCreateNew, opEnter, opEnterApart:
		err = c.create(command)
	case opEnterWithin:
		err = c.createWithin(command)
	case opRepack:
		err = c.repack(command)
	case opImport:
		err = c.eachEntry(command, c.adopt)
	case opFound:
		err = c.found(command)
	case opSucceed, opChoose, opChooseRaising, opChooseAgain, opDrop, opUnlist, opPlaceAgain, opSucceedKeeping, opChooseAgainKeeping, opDelete, opUnlistNoting:
		err = c.takeStep(command)
	case opBeginMove, opCancelMove, opSwitchMove, opFinishMove, opForget, opSwitchFrom:
		err = c.takeMoves(command)
	case opAdvance, opAdvanceSuccessors:
		err = c.eachEntry(command, c.advance)
	case opReinstate:
		err = c.eachEntry(command, c.reinstate)
	case opOnce:
		return applyOnce(tx, command)
	case opMembers:
		return applyMembers(tx, command)
	case opUpgrade:
		return applyUpgrade(tx, command)
	default:
		return errors.New("unknown command")
	}
	tx.Put(keyHead, h.encode())
	return err
}

// A change is one command's work on the list.
type change struct {
	tx    state.Tx
	head  *head
	floor uint64 // the founding's
	eras  bool   // it numbers them, as stored logs did not
}

// create enters those of a creation's names that are free, as pending groups under the
// next numbers.
func (c change) create(command []byte) error {
	cr, err := decodeCreation(command)
	if err != nil {
		return err
	}
	//guard:draining-shard-gets-no-new-group closedShards(c.tx) => nil
	if err := cr.close(closedShards(c.tx)); err != nil {
		return err
	}
	machine, err := deploy(c.tx, cr.machine)
	if err != nil {
		return err
	}
	c.head.last = max(c.head.last, cr.after)
	c.head.survey(cr.sites)
	seats := c.seating(cr)
	for _, name := range cr.names {
		//guard:late-creation-spares-deleted-name cr.onlyNew => false
		if c.taken(name) || cr.onlyNew && c.wasDeleted(name) {
			continue
		}
		//guard:late-creation-does-not-outlive-deletion false
		if c.lastEnded(name) > cr.after { // the name has had a whole life since the sender looked
			continue
		}
		n := c.head.last + 1
		crew, shards := seats.seat(name, n)
		g := group.Group{ID: newID(cr.seed, n), Name: name, Number: n, Shards: shards, Crew: crew, Machine: machine.Name, Version: machine.Version}
		c.replace(Entry{}, Entry{Group: g, Stage: Pending})
	}
	return nil
}

// newID returns the ID of a group that a creation makes.
func newID(seed uint64, n group.Number) group.ID {
	return group.ID(max(scramble(seed+uint64(n)), 1))
}

// eachEntry calls do for each entry in a command, with the catalog's own of that number.
func (c change) eachEntry(command []byte, do func(listed, given Entry) error) error {
	entries, err := decodeEntries(command[1:])
	if err != nil {
		return err
	}
	for _, given := range entries {
		listed, err := c.entry(given.Number)
		if err != nil {
			return err
		}
		if err := do(listed, given); err != nil {
			return err
		}
	}
	return nil
}

// advance takes a group on to a later stage. The given floor, unless 0, is an index that its name may have reached.
func (c change) advance(listed, given Entry) error {
	//guard:stale-entry-does-not-undo-deletion listed.Stage >= given.Stage => listed.Stage == given.Stage
	if listed.ID != given.ID || listed.Stage >= given.Stage {
		return nil
	}
	e := listed
	e.Stage, e.Floor = given.Stage, max(listed.Floor, given.Floor)
	e.cancelMove()
	switch {
	case e.Stage == Live && e.From != 0 && e.Source == nil:
		return errors.New("the successor's log has not been chosen")
	case e.Stage == Live && (e.Floor != 0 || e.From != 0 || c.floor != 0):
		//guard:successor-has-higher-floor e.Floor
		e.Floor = state.Floor(state.Date(c.tx.Now(), state.TimeAbove(max(e.Floor, c.floor))))
		//guard:accepted-loss-begins-era false
		if e.From != 0 && c.eras {
			e.Era = c.beginEra(e.Floor)
		}
	case e.Stage == Erased:
		e.From, e.Least, e.Source, e.Predecessors = 0, LogEnd{}, nil, nil
	}
	if !e.holdsName() && e.Floor != 0 { // stored logs have deletions with no floor, and the digests of what those wrote
		c.tx.Put(prefixDeleted+e.Name, []byte{1})
	}
	c.replace(listed, e)
	return nil
}

// beginEra returns a number above every earlier era's, given a floor that is above the founding's.
func (c change) beginEra(floor uint64) uint64 {
	stored, _ := c.tx.Get(keyEra)
	last, _ := binary.Uvarint(stored)
	//guard:each-era-is-above-the-last max(floor, last+1) => max(floor, last-last)
	era := max(floor, last+1)
	c.tx.Put(keyEra, binary.AppendUvarint(nil, era))
	return era
}

// adopt enters an entry of the cluster from which this one is being founded.
func (c change) adopt(listed, given Entry) error {
	if !c.nameIsAnothers(listed, given) {
		c.replace(listed, given)
	}
	return nil
}

// found opens the catalog.
func (c change) found(command []byte) error {
	r := codec.NewReader(command[1:])
	var floor codec.Writer
	floor.Uint(r.Uint())
	machines := r.Bytes()
	if _, err := decodeDeployments(machines); err != nil || r.Err() != nil {
		return errors.Join(err, r.Err())
	}
	if len(machines) > 0 {
		c.tx.Put(keyMachines, machines)
	}
	c.tx.Put(keyFounded, floor)
	return nil
}

func (c change) nameIsAnothers(listed, given Entry) bool {
	return given.holdsName() && c.taken(given.Name) && !(listed.holdsName() && listed.Name == given.Name)
}

func (c change) wasDeleted(name string) bool {
	_, deleted := c.tx.Get(prefixDeleted + name)
	return deleted
}

// delete begins the deletion of a route, whichever of its groups is the present one.
func (c change) delete(listed Entry, route group.ID) error {
	if listed.RouteID() != route || listed.Stage >= Deleting {
		return nil
	}
	var w codec.Writer
	w.Uint(uint64(listed.Number))
	c.tx.Put(prefixEnded+listed.Name, w)
	for _, p := range listed.Predecessors {
		listed.giveUp(p.ID)
	}
	return c.advance(listed, Entry{Group: listed.Group, Stage: Deleting})
}

func (c change) lastEnded(name string) group.Number {
	stored, _ := c.tx.Get(prefixEnded + name)
	r := codec.NewReader(stored)
	return group.Number(r.Uint())
}

// reinstate replays opReinstate.
func (c change) reinstate(listed, given Entry) error {
	if listed.Revision >= given.Revision || c.nameIsAnothers(listed, given) {
		return nil
	}
	if _, err := deploy(c.tx, Deployment{given.Machine, given.Version}); err != nil {
		return err
	}
	given.Stage = max(given.Stage, Live)
	c.replace(listed, given)
	return nil
}

func (c change) taken(name string) bool {
	_, taken := c.tx.Get(prefixName + name)
	return taken
}

// entry returns the entry of the route with a number, or the zero Entry.
func (c change) entry(n group.Number) (Entry, error) {
	if n == group.Catalog.Number {
		return Entry{}, nil
	}
	return c.stored(n)
}

// stored is entry, but also for the catalog's own.
func (c change) stored(n group.Number) (Entry, error) {
	key, ok := c.tx.Get(numberKey(n))
	if !ok {
		return Entry{}, nil
	}
	stored, _ := c.tx.Get(string(key))
	r := codec.NewReader(stored)
	return readEntry(&r), r.Err()
}

// replace stores an entry under the next revision, in place of an old one or the zero Entry.
//
// A revision is at least the time in microseconds, and above the one that the entry came with. So a
// new cluster's entries overrule its origin's in the copies, and a founding can tell how late it is.
func (c change) replace(old, e Entry) {
	h := c.head
	//guard:revisions-rise-across-founding h.revision + 1
	h.revision = max(h.revision+1, e.Revision+1, Revision(c.tx.Now())*1000)
	h.last = max(h.last, e.Number)
	e.Revision = h.revision

	if old.Revision != 0 {
		c.tx.Delete(revisionKey(old.Revision))
	}
	if old.holdsName() {
		c.tx.Delete(prefixName + old.Name)
		h.count(old.Shards, -1)
	}
	if e.holdsName() {
		c.tx.Put(prefixName+e.Name, []byte{1})
		h.count(e.Shards, +1)
	}
	c.countPlace(old, e)
	key := revisionKey(e.Revision)
	c.tx.Put(numberKey(e.Number), []byte(key))
	c.tx.Put(key, encodeEntries(e))
}

// Query answers with a page of the entries that have changed since the revision in the query, and up to any second one,
// oldest change first. Only the last page is not full. An empty query asks for
// the Deployments.
func (m Machine) Query(tx state.Tx, query []byte) []byte {
	if tx.Scope() == scopeProgram {
		return describe(m.Carried)
	}
	//guard:unfounded-catalog-denies-no-name !founded => !founded && false
	if _, founded := founding(tx); !founded {
		return []byte(unfounded)
	}
	if len(query) == 0 {
		stored, _ := tx.Get(keyMachines)
		return stored
	}
	if known, ok := bytes.CutPrefix(query, []byte(queryMembers)); ok {
		return answerMembers(tx, known)
	}
	if string(query) == queryPacking || string(query) == queryHead {
		stored, _ := tx.Get(string(query[1:]))
		return stored
	}
	r := codec.NewReader(query)
	var page []byte
	entries, first, last := 0, revisionKey(Revision(r.Uint())+1), revisionKey(math.MaxUint64)
	if r.Len() > 0 {
		last = revisionKey(Revision(r.Uint()))
	}
	for key, stored := range tx.Scan(first) {
		if key > last {
			break
		}
		page = append(page, stored...)
		entries++
		if pageIsFull(entries, len(page)) {
			break
		}
	}
	return page
}
