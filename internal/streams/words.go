package streams

import (
	"hash/fnv"
	"strconv"
	"strings"
)

// Name is the machine's name. Scope is the only scope that it uses.
const (
	Name  = "$streams"
	Scope = "s"
)

// Groups is how many groups the streams are spread over. It is part of the stored format.
const Groups = 8

// GroupOf returns the number of the group that has the stream with a path, from 0.
func GroupOf(path string) int {
	h := fnv.New64a()
	h.Write([]byte(path))
	return int(h.Sum64() * 0x9e3779b97f4a7c15 >> 32 % Groups) // the product spreads a last byte into the high bits
}

// GroupNames returns the groups' names in the catalog, by number.
func GroupNames() []string {
	names := make([]string, Groups)
	for i := range names {
		names[i] = Name + "-" + strconv.Itoa(i+1)
	}
	return names
}

// Limits. Those in bytes keep every call within the limits of a Tx.
const (
	MaxAppend = 2_000_000 // bytes in one append: a command may write 2 MiB
	MaxPath   = 512       // bytes
	MaxLabel  = 255       // bytes in a content type, a Stream-Seq, a producer's ID or a key
	MaxOps    = 256       // in one command
	MaxDepth  = 64        // forks of forks
	MaxListed = 1000      // streams in one answer
)

// An ID names one life of a stream within its group. It is never 0, and never used again.
type ID uint64

// An Expiry says when a stream ends. The zero Expiry is never.
type Expiry struct {
	Kind   ExpiryKind
	Millis int64 // the length of Sliding, or the Unix time of Fixed
}

// An ExpiryKind is a way to expire.
type ExpiryKind uint8

const (
	Sliding ExpiryKind = iota + 1 // after so long with no read or write
	Fixed                         // at a time
)

// A Head is all that is known of a stream without reading it.
type Head struct {
	ID          ID
	ContentType string
	First, Tail Offset // what can be read lies between them
	Closed      bool
	Expiry      Expiry
	Deadline    int64     // when it ends unless it is renewed, or 0
	Seq         string    // the last Stream-Seq
	Forked      bool      // it has an Origin
	Base        Offset    // where its own bytes begin
	Forks       uint64    // how many have pinned it
	Deleted     bool      // it is kept only for those
	Life        Life      // marks the offsets that it gives out
	Unshared    bool      // it is known never to have been pinned
	Inherited   []Stretch // marks the offsets up to Base too, in order. Only forks that version 3 has made have any
	Watched     bool      // the group's watch counts it
	Outages     int64     // the watch's, as far as Deadline allows for them
}

// A Stretch is those of a fork's inherited offsets that have one Kin.
type Stretch struct {
	Kin  Kin
	Upto uint64
}

// IsPlainText reports whether the stream's events are text that an append may split within a character.
// Such an event ends before that character, so the stream has offsets within its appends.
func (h *Head) IsPlainText() bool { return strings.HasPrefix(MediaType(h.ContentType), "text/") }

// An Origin says where a fork came from.
type Origin struct {
	Source string
	Token  uint64 // names the fork's claim, and its pin on the source
	At     Offset // as it was asked for
	Sub    uint64 // likewise: how many bytes or messages it takes beyond At
	// Segments are its inherited bytes, in order. They are not copied.
	Segments  []Segment
	SourceID  ID
	AtFirst   bool       // it was asked for at the first offset that the source keeps
	Ancestors []Ancestor // the oldest first
}

// An Ancestor is a stream whose offsets are good in a fork too, up to a position.
type Ancestor struct {
	Life Life
	Upto uint64
}

// Remains are what a stream has given up, and a fork may still read: see remains.go.
type Remains struct {
	ID     ID
	Before uint64 // the position up to which it is trimmed, or 0 if it has ended
	Due    int64  // when they are next to be judged
}

// A Segment is a stretch of bytes that a stream has stored itself.
type Segment struct {
	Group    uint64
	ID       ID
	From, To Offset
}

// A Producer numbers its appends, so that it can repeat them.
type Producer struct {
	ID         string
	Epoch, Seq uint64
}

// An Upload is the bytes of an append that is too large for one command. They are staged in parts.
type Upload struct {
	Token uint64
	Parts uint64 // how many there are, or for Stage the number of this one
}

// A Verb says what an Op does.
type Verb uint8

const (
	Create  Verb = iota + 1 // makes a stream, or finds that it is as asked
	Append                  // adds Data, and may close the stream
	Delete                  // ends a stream
	Trim                    // gives up the bytes before At
	Renew                   // puts off a sliding expiry, on behalf of a read
	Expire                  // a timer's: frees a stream whose time has come
	Stage                   // stores one part of an upload
	Discard                 // a timer's: frees an upload that was never used
	Claim                   // the first step of a fork: see fork.go
	Pin                     // the second, on the source. The third is Create
	Unpin                   // undoes a Pin
	Settle                  // drops a claim whose source is not pinned
	Doubt                   // a timer's: asks for a check that a source's forks are still there; see heirs.go
	Vouch                   // says that they are
	Free                    // says that no fork needs some remains
	Keep                    // says that one may
	Remind                  // a timer's: keeps the group awake while it has chores
	Pause                   // refuses pins while a backup begins: see pause.go
	Resume                  // undoes a Pause
	Trace                   // ends a command with its Trail
	Beat                    // a timer's: shows that the group serves; see watch.go
	Greet                   // shows that a gateway reaches the group
)

// An Op is one change to one stream. A command is a list of them, which take effect in order.
type Op struct {
	Verb        Verb
	Path        string
	ID          ID // the life of the stream that the sender has looked at. Only Trim and Pin need one
	ContentType string
	Data        []byte // of a JSON stream: each message on a line of its own
	Upload      Upload // in place of Data
	Close       bool
	Expiry      Expiry
	Seq         string
	Producer    Producer
	Key         string // a creation, an append or a deletion is carried out once for each key
	HasAt       bool
	At          Offset // for Append and Delete, the tail that is expected; for Trim and Pin, where; for a fork, its Base
	First       Offset // for a fork, the source's
	Origin      Origin
	Life        Life  // for Append and Delete, that of At
	Due         int64 // for Expire: when its timer was to fire
	Remains     Remains
	Trail       Trail
	Kin         Kin // goes with Life
}

// A Verdict says what became of an op or a query. With any but the first two, nothing has changed.
type Verdict uint8

const (
	Done         Verdict = iota + 1
	Claimed              // the name is free, and the fork may go on
	Repeated             // it had been done already
	Missing              // there is no such stream
	Gone                 // it is deleted, and kept for its forks
	Differs              // it exists, and is not as asked
	Closed               // it takes no more
	WrongType            // it has another content type
	Moved                // its tail is not where it was expected
	LateSeq              // Stream-Seq has not risen
	StaleEpoch           // the producer has a later epoch
	NewEpochLate         // an epoch does not begin at 0
	Gap                  // the producer's earlier appends are missing
	KeyReused            // the key was first used for another append
	NoSuchOffset         // this life of the stream has never given it out
	Trimmed              // the bytes at the offset are given up
	TooDeep              // the fork would inherit from too many streams
	Lapsed               // the upload or claim has been given up, since it took too long
	Malformed            // no gateway sends this
	Paused               // a backup is beginning, so the pin must wait
	Twinned              // another run of the sender has been heard: see trail.go
	Ended                // the stream that a creation with this key has made or found is no more
)

// A Result answers an Op.
type Result struct {
	Verdict     Verdict
	ID          ID
	ContentType string
	From, Tail  Offset // before and after
	Closed      bool
	Epoch, Seq  uint64    // the producer's last; with Gap, Seq is the one that is expected
	Segments    []Segment // for Pin: what the fork inherits
	Lapses      bool      // a claim has lapsed, and should be swept up
	Life        Life
	Ancestors   []Ancestor // for Pin: the fork's
	Kin         Kin        // that of Tail
}

// A QueryKind says what a Query asks for.
type QueryKind uint8

const (
	Stat       QueryKind = iota + 1 // a stream's head
	Read                            // its head, and bytes from an offset
	Fetch                           // bytes of a segment
	List                            // the streams whose paths begin with Path
	Lapses                          // the claims that have lapsed
	Doubts                          // some pins of one source that is in doubt
	Heirs                           // Done if a stream here needs the one at Path, with Segment's group and ID, or may come to; else Missing
	DueRemains                      // some remains that are to be judged
	Inherited                       // those of the Remains, of Segment's group, that a stream here needs
	Chores                          // Done if there are lapses, doubts or remains that are due; else Missing
	Peek                            // 1 to Limit bytes from any position, of the stream at Path or else of Segment, and the offset after them
	Unheard                         // Done if the group wants a Greet, Repeated if it will soon, and Missing if it has no TTL
)

// A Cut says where a relative's offset may lie within an append: a fork can be made between any two bytes or messages.
type Cut uint8

const (
	betweenBytes Cut = iota + 1
	betweenMessages
)

// A Query is one read.
type Query struct {
	Kind    QueryKind
	Path    string
	HasFrom bool
	From    Offset  // without it, Read begins at the stream's First
	Within  bool    // for Fetch: From is where an answer that was not Whole ended
	One     bool    // only the next append is wanted
	Segment Segment // for Fetch
	After   string  // for List
	Limit   uint64  // likewise
	Life    Life    // for Read, that of From
	Remains []Remains
	Text    bool // for Fetch: the stream [Head.IsPlainText]
	Kin     Kin  // goes with Life
	Cut     Cut  // for Fetch
}

// An Answer answers a Query.
type Answer struct {
	Verdict    Verdict
	Head       Head
	Renew      bool // a read must be followed by a Renew
	From, Next Offset
	Data       []byte
	// Rest, if it has an ID, is where to Fetch from Next on. Data is then empty, or ends within an append.
	Rest    Segment
	Within  bool
	Entries []Entry // for List, Lapses and Doubts
	Reached string  // for List: the last path that was looked at, if there may be more
	Remains []Remains
}

// An Entry is a stream in a list, or a claim or a pin with its source's path.
type Entry struct {
	Path  string
	Head  Head
	Token uint64
}

// MediaType returns the part of a content type that is compared.
func MediaType(contentType string) string {
	media, _, _ := strings.Cut(contentType, ";")
	return strings.ToLower(strings.TrimSpace(media))
}
