package state

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestFormatOfEntries(t *testing.T) {
	g := golden.Open(t, "entries")
	const at = 1_800_000_000_000
	first := Command{Scope: "morning", ID: "order-7", Body: []byte("hold")}
	second := Command{Scope: "evening", ID: "order-8"}
	golden.Format[Batch]{Encode: Batch.Encode, Decode: DecodeBatch}.
		Pin(g, "a log entry", Batch{Stamp: at, Version: 6, Digest: 0x0102030405060708, Weight: 400, Commands: []Command{first, second}})
	golden.Format[Batch]{Encode: Batch.Encode, Decode: DecodeBatch}.Pin(g, "a log entry that notes the starts of leases", Batch{Stamp: at, Version: 6, NotesStarts: true})
	golden.Format[Batch]{Encode: Batch.Encode, Decode: DecodeBatch}.Pin(g, "a log entry with an anchor", Batch{
		Stamp: at, Version: 6, Digest: 0x0102030405060708, Weight: 400, Commands: []Command{first},
		Anchor: Anchor{Boot: 0xc1c2c3c4c5c6c7c9, Uptime: 70_000, Time: at}, ClockLeap: ClockLeap{From: at - 90_000, To: at},
	})
	golden.Format[Page]{Encode: Page.Encode, Decode: DecodePage}.Pin(g, "a page of history", Page{Next: 303, Decisions: []Decision{
		{Index: 300, At: at, Command: first, Status: Decided, Answer: []byte("held"), Quote: 200},
		{Index: 302, At: at + 1, Command: second, Status: OverLimit, Answer: []byte{byte(KeyLimit)}},
	}})

	roots := golden.Format[Root]{
		Encode: func(r Root) []byte {
			var w codec.Writer
			r.Encode(&w)
			return w
		},
		Decode: func(sample []byte) (Root, error) {
			r := codec.NewReader(sample)
			root := DecodeRoot(&r)
			return root, r.Err()
		},
	}
	roots.Pin(g, "a root", Root{LogIndex: 900, Term: 12, Manifest: TableID{Maker: 0xa1a2a3a4a5a6a7a8, Serial: 500, Pieces: 3}, Version: 6})
	roots.Pin(g, "a root with a sum", Root{LogIndex: 900, Term: 12, Version: 6, Sum: 0xb1b2b3b4})
	roots.Pin(g, "the empty root", Root{})

	statuses, limits := []Status{Decided, Reused, Retired, Trimmed, OverLimit, Failed, Overloaded}, []Limit{KeyLimit, ValueLimit, AnswerLimit, WrittenLimit}
	g.Cover(statuses, limits)
	var numbers golden.Table
	for i, name := range strings.Fields("decided reused retired trimmed over-limit failed overloaded") {
		numbers.Add(name, uint8(statuses[i]))
	}
	for i, name := range strings.Fields("key value answer written") {
		numbers.Add(name+" limit", uint8(limits[i]), []int{MaxKey, MaxValue, MaxAnswer, MaxWritten}[i])
	}
	g.Pin("statuses and limits", numbers.Bytes())

	var later golden.Table
	later.Add("behind", uint8(Behind))
	g.Cover(Behind)
	g.Pin("the status of a follower", later.Bytes())

	first.Expires, second.Due = at+60_000, at-3
	golden.Format[Batch]{Encode: Batch.Encode, Decode: DecodeBatch}.
		Pin(g, "a log entry with an ID that expires, and a timer", Batch{Stamp: at, Version: 6, Digest: 1, Weight: 400, Commands: []Command{first, second}})
	var timed golden.Table
	timed.Add("expired", uint8(Expired))
	timed.Add("timer limit", uint8(TimerLimit), MaxTimer)
	timed.Add("an ID that expires", first.Name())
	g.Cover(Expired, TimerLimit)
	g.Pin("the numbers of timers, and of IDs that expire", timed.Bytes())

	golden.Format[Batch]{Encode: Batch.Encode, Decode: DecodeBatch}.Pin(g, "a log entry with a leap while deadlines are pending", Batch{
		Version: 6, Anchor: Anchor{Boot: 9, Uptime: 70_000, Time: at}, ClockLeap: ClockLeap{From: at - 90_000, To: at, Until: at + 5000},
	})
	golden.Format[Batch]{Encode: Batch.Encode, Decode: DecodeBatch}.Pin(g, "a log entry whose time is in doubt", Batch{
		Stamp: at, Version: 6, Anchor: Anchor{Boot: 9, Uptime: 70_000, Time: at, Doubted: true},
	})
	golden.Format[Batch]{Encode: Batch.Encode, Decode: DecodeBatch}.Pin(g, "a log entry that inherits the pending deadlines", Batch{
		Stamp: at, Version: 6, Anchor: Anchor{Boot: 9, Uptime: 70_000, Time: at}, Inherits: true,
	})

	from := Address{Group: "route-2", ID: 0xb1b2b3b4b5b6b7b8, Scope: "noon"}
	first.Envelope, second.Due, second.Envelope = &Envelope{Kind: Message, From: from, Era: 1 << 50, Version: 6}, 0, &Envelope{Kind: Settlement}
	golden.Format[Batch]{Encode: Batch.Encode, Decode: DecodeBatch}.Pin(g, "a log entry with a message, a settlement and an era", Batch{
		Stamp: at, Version: 6, Digest: 1, Commands: []Command{first, second, {ID: "era", Envelope: &Envelope{Kind: NewEra}}},
	})
	golden.Format[Response]{
		Encode: func(p Response) []byte {
			var w codec.Writer
			p.Encode(&w)
			return w
		},
		Decode: func(sample []byte) (Response, error) {
			r := codec.NewReader(sample)
			return DecodeResponse(&r), r.Err()
		},
	}.Pin(g, "a response", Response{From: from, Status: Gone, Answer: []byte("no")})
	var posted golden.Table
	posted.Add("waiting", uint8(Waiting))
	posted.Add("message limit", uint8(MessageLimit), MaxGroup)
	posted.Add("sent limit", uint8(SentLimit), MaxSent)
	posted.Add("reply limit", uint8(ReplyLimit), MaxReply)
	g.Cover(Waiting, MessageLimit, SentLimit, ReplyLimit)
	g.Pin("the numbers of messages", posted.Bytes())
}
