package wire

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

func framed[T any](appendFrame func(*T, []byte) []byte, parse func(*T, []byte) error) golden.Format[T] {
	return golden.Format[T]{
		Encode: func(v T) []byte { return appendFrame(&v, nil) },
		Decode: func(sample []byte) (v T, err error) {
			body, err := ReadBody(bytes.NewReader(sample), MaxAnswer)
			if err == nil {
				err = parse(&v, body)
			}
			return v, err
		},
	}
}

func TestFormatOfFrames(t *testing.T) {
	g := golden.Open(t, "frames")
	g.Unwritten("wire.WriteFrame.Critical")
	g.Unwritten("store.Batch.Critical")
	g.Unwritten("store.Query.Critical")
	g.Unwritten("store.Bid.Boot")
	framed((*Hello).Append, func(h *Hello, body []byte) (err error) {
		*h, err = ParseHello(body)
		return err
	}).Pin(g, "a hello", Hello{Token: "token", Cluster: "cluster", Instance: "instance", Shard: 130, Challenge: "challenge"})

	const partition, boot = "route-1/2", 0x0102030405060708
	items := []store.Item{{Key: []byte("key"), Value: []byte("value")}, {Key: []byte("empty")}}
	calls := framed((*Call).Append, (*Call).Parse)
	calls.Pin(g, "a claim", Call{Number: 300, Op: Claim, Bid: store.Bid{Partition: partition, Incarnation: 9, Token: 0xa1a2a3a4a5a6a7a8}})
	calls.Pin(g, "a write", Call{
		Number: 301, Op: Write, Clock: 1_800_000_000_000, Critical: true, Claim: store.Claim{Partition: partition, Boot: boot, Incarnation: 9},
		Batch: store.Batch{Puts: items, Deletes: [][]byte{[]byte("gone")}, Fleeting: 1},
	})
	calls.Pin(g, "a read of the last item", Call{Number: 302, Op: Read, Query: store.Query{Partition: partition, From: []byte("a"), To: []byte("z"), Last: true, Prefix: 40}})
	calls.Pin(g, "a read of keys", Call{Number: 303, Op: Read, Query: store.Query{Partition: partition, KeysOnly: true, MaxBytes: 4000}})
	calls.Pin(g, "frames", Call{Number: 305, Op: WriteFrames, Frames: []WriteFrame{NewWriteFrame(77, []store.Write{
		{Claim: store.Claim{Partition: partition, Boot: boot, Incarnation: 9}, Batch: store.Batch{Puts: items, Deletes: [][]byte{[]byte("gone")}}},
		{Claim: store.Claim{Partition: "route-2/2", Boot: boot, Incarnation: 4}},
	})}})
	calls.Pin(g, "a frame without its body", Call{Number: 310, Op: WriteFrames, Frames: []WriteFrame{{Number: 77, Parts: 2, Changes: true}}})
	calls.Pin(g, "a multi-read", Call{Number: 306, Op: MultiRead, Queries: []store.Query{{Partition: partition, Last: true}, {Partition: "route-2/2"}}})
	calls.Pin(g, "a session", Call{Number: 307, Op: Resume, Session: 0xb1b2b3b4b5b6b7b8, Opens: true})
	calls.Pin(g, "a question of the time", Call{Number: 309, Op: Time})

	answers := framed((*Answer).Append, (*Answer).Parse)
	answers.Pin(g, "written", Answer{Number: 301})
	answers.Pin(g, "a page", Answer{Number: 302, Page: store.Page{Boot: boot, Incarnation: 9, Items: items, More: true}})
	for _, verdict := range verdicts[1:] {
		answers.Pin(g, verdict.Error(), Answer{Number: 303, Err: verdict})
	}
	answers.Pin(g, "an unknown outcome", Answer{Number: 304, Err: errors.New("disk on fire")})
	answers.Pin(g, "the parts of a multi-call", Answer{Number: 305, Parts: []store.Result{
		{}, {Page: store.Page{Boot: boot, Incarnation: 9, Items: items}}, {Err: store.ErrFenced}, {Err: store.ErrLeftOut},
	}})
	answers.Pin(g, "the verdicts of frames", Answer{Number: 306, Verdicts: []store.Verdicts{nil, {nil, store.ErrFenced}}})
	answers.Pin(g, "a session's last call", Answer{Number: 307, Mark: 0xc1c2c3c4})
	answers.Pin(g, "a proof", Answer{Proof: "proof"})
	answers.Pin(g, "an answer that is held", Answer{Number: 308, Held: true})
	answers.Pin(g, "the time", Answer{Number: 309, Time: store.Time{Wall: 1_800_000_000_000, Machine: "db1"}})
	answers.Pin(g, "written on a disk that is low", Answer{Number: 310, Room: store.Low})
	answers.Pin(g, "another instance", Answer{Err: &OtherInstanceError{Running: "instance"}})
}
