// Package model is an abstract model of one group whose disks go back in time and whose
// records move between shards, with two ways to search it.
//
// Elections, rejoining, moving and the confirmation of reads are those of package node.
//
// The model keeps only what the safety argument needs, and gives the adversary the rest:
//
//   - A step is one fenced write or one read, so the store's contract is taken on trust.
//   - There is no mail. Whatever has been sent may arrive at any time, at any record of the
//     node that it was for, and a record may be asked to store any higher term.
//   - A campaign outlives its worker, so every candidate and leader may be a zombie.
//   - A worker may be started with any placement that has ever named its record.
//   - A leader adds one entry, and a follower takes its log whole. Pre-votes, timers and
//     accepted losses are left out. But a disk from before such a loss may turn
//     up, with a log that the group never had, in any term.
//   - A snapshot is only a prefix of a log, and may end at any entry. A suspect keeps its own
//     whenever its log and the witness's share an entry.
package model

import "math/bits"

// A Model is a protocol, and the bounds within which it is searched.
type Model struct {
	Without Rule // the rules that are taken out; 0 for the real protocol

	Nodes     int // 3 or 5
	Terms     int // at most 50
	Campaigns int // at most 4
	Faults    int // restarts, rollbacks and losses
	Moves     int // at most 5

	// Strays has a random schedule draw disks from before an accepted loss, in place of some empty ones.
	Strays bool
	// SavedTails lets a rejoin take the log of any leader there has been, which is more than any saved tail could offer.
	SavedTails bool
	// Catalog says that the group has no registry to ask, since it is the registry.
	Catalog bool
}

const (
	maxNodes     = 5
	maxCampaigns = 4
	maxMoves     = 5
	maxRecords   = maxNodes + maxMoves
)

// A Rule is one that the protocol cannot do without, or a set of them.
type Rule uint32

// The rules of rejoining.
const (
	SuspectsDoNotVote        Rule = 1 << iota
	SuspectsDoNotAcknowledge      // an entry
	SuspectsConfirmNoRead         // with their stored terms
	WitnessesAreTrusted           // unless every record is one
	EveryRecordWillDo             // as a witness set, when too few are trusted
	EpochsAreUnchanged            // between the two reads of every record
	LostMajorityStops             // every record will not do if most are known to be lost
	TermIsRaised                  // above any that the first read showed
	WitnessesShowTheTerm          // in the second read
	LogIsCopied                   // from the best witness
	LogIsFromSecondRead           // and not from the first
	LostLogsAreNotTaken           // from a witness, nor kept by the record itself
	LostSnapshotsAreNotKept       // under a witness's log
	VotesAreConfirmed             // by reading their epochs, once a majority has arrived
	OwnVoteIsConfirmed            // among them
	OnlyAMinorityRollsBack        // unseen; this one is assumed, and cannot be enforced

	// The rules of moving.

	TermNamesPlacement         // so a record that has entered one takes part in no earlier one
	PlacementRaisesTerm        // as a record enters it, so that logs can be compared without their generations
	OnlyPlacedRecordsCount     // a record enters no placement that lacks it
	ReadsUseTermsPlacement     // and not the one in the worker's orders
	NewRecordRejoins           // and is not trusted as a copy of the old one
	NewRecordIsNoWitness       // until it has inherited
	OldRecordIsClosed          // before it is inherited
	InheritedRecordIsNoWitness // though any other that is closed counts as empty
	OnlyWholeRecordsVouch      // an heir is its own trusted witness only if it and the old record are whole
	RegistryIsAsked            // by every rejoin, at any time in its record's epoch, whether its placement is the newest
	CatalogElectsFirst         // or a majority is seen to stay in its placement, before its new record rejoins
	RetiredSeedsCount          // towards the losses of the catalog's old placements; this one is assumed too

	allRules    Rule = 1<<iota - 1
	movingRules      = allRules &^ (TermNamesPlacement - 1)
)

func (m *Model) has(r Rule) bool { return m.Without&r == 0 }

func (m *Model) quorum() int { return m.Nodes/2 + 1 }

// A generation numbers a group's placements, from 0.
type generation uint8

// A term's hundreds are the generation of its placement, and the rest is Raft's term: its count.
type term uint16

const termsPerGeneration = 100

func (t term) generation() generation { return generation(t / termsPerGeneration) }
func (t term) count() int             { return int(t % termsPerGeneration) }
func (g generation) firstTerm() term  { return term(g) * termsPerGeneration }

// A log has a bit for each term that has an entry in it. So the greater of two
// logs is the more up to date.
type log uint64

func (l log) with(t term) log   { return l | 1<<t.count() }
func (l log) holds(t term) bool { return l.with(t) == l }

// follow returns other, but with l's own entries up to the last that the two share.
func (l log) follow(other log) log {
	prefix := log(1)<<bits.Len64(uint64(l&other)) - 1
	return l&prefix | other&^prefix
}

// A set holds records or nodes.
type set uint16

func (s set) with(i uint8) set    { return s | 1<<i }
func (s set) without(i uint8) set { return s &^ (1 << i) }
func (s set) has(i uint8) bool    { return s.with(i) == s }
func (s set) size() int           { return bits.OnesCount16(uint16(s)) }

// all yields the members in order.
func (s set) all(yield func(uint8) bool) {
	for s != 0 && yield(uint8(bits.TrailingZeros16(uint16(s)))) {
		s &= s - 1
	}
}

// A record is what one shard holds for one node, and how far its worker has come in rejoining.
type record struct {
	log      log
	term     term
	vote     set // of at most one node
	node     uint8
	born     generation
	replaces set  // of at most one record: see wal.HardState
	permit   set  // of the generation that the registry has named, in this epoch
	whole    bool // it was trusted when it was closed, or is a new record; and its shard has not restarted since
	voucher  set  // the record that it has inherited from
	closed   bool
	trusted  bool
	lost     bool // and known to be: empty, damaged or behind
	harmed   bool // it has lost something, seen or unseen; no rule may look at this
	rejoin   rejoin
}

func isTrusted(r *record) bool { return r.trusted }
func isLost(r *record) bool    { return r.lost }

// A state is the whole world. It is a value, so a search can copy and compare it.
type state struct {
	records   [maxRecords]record // the first five are the nodes' first; each move adds one
	campaigns [maxCampaigns]campaign

	// The registry lists the placements. It is linearizable, and never goes back.
	placements [maxMoves + 1]set
	newest     generation
	joining    set // new records that have never been trusted
	needed     set // the records that those have replaced

	faults    uint8
	violation Violation
}

// A Violation is a broken promise.
type Violation uint8

const (
	None           Violation = iota
	TwoLeaders               // in one term
	LostWrite                // a leader lacks an entry that an earlier term commits, or the next one may
	StaleRead                // a leader confirms a read that began after a later term's commit
	TwoLiveRecords           // a new record is trusted, and a placement from before it can still elect
	Stuck                    // the faults have stopped, and a record can never rejoin
	MixedLog                 // a suspect's own snapshot has left it with another log than the one that it took
)

func (v Violation) String() string {
	return [...]string{"no violation", "two leaders", "a lost write", "a stale read", "two live records", "a stuck group", "a mixed log"}[v]
}

func (m *Model) start() (s state) {
	for n := range uint8(m.Nodes) {
		s.records[n] = record{node: n, trusted: true}
		s.placements[0] = s.placements[0].with(n)
	}
	return s
}

// existing returns every record that there has ever been.
func (s *state) existing() (records set) {
	for _, placement := range s.placements {
		records |= placement
	}
	return records
}

// nodesOf returns the nodes in whose names the records speak.
func (s *state) nodesOf(records set) (nodes set) {
	for r := range records.all {
		nodes = nodes.with(s.records[r].node)
	}
	return nodes
}

// those returns the records that pass a test.
func (s *state) those(records set, test func(*record) bool) (passed set) {
	for r := range records.all {
		if test(&s.records[r]) {
			passed = passed.with(r)
		}
	}
	return passed
}
