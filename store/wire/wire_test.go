package wire

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/store"
)

var items = []store.Item{{Key: []byte("k"), Value: []byte("v")}}

// held returns what a message holds, and seal makes a body of that. A fuzzer would never get past the checksum.
func held(message []byte) []byte { return message[Header : len(message)-codec.SealSize] }
func seal(held []byte) []byte    { return codec.Seal(bytes.Clone(held), sealVersion, nil) }

func FuzzCall(f *testing.F) {
	for _, c := range []Call{
		{Number: 1, Op: Claim, Bid: store.Bid{Partition: "p", Incarnation: 2, Token: 3}},
		{Number: 2, Op: Write, Claim: store.Claim{Partition: "p", Boot: 4, Incarnation: 2}, Batch: store.Batch{Puts: items, Deletes: [][]byte{{1}}}},
		{Number: 3, Op: Read, Query: store.Query{Partition: "p", From: []byte("a"), To: []byte("b"), Last: true, MaxBytes: -1}},
	} {
		f.Add(held(c.Append(nil)))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var c, again Call
		if c.Parse(seal(body)) != nil {
			return
		}
		if err := again.Parse(c.Append(nil)[Header:]); err != nil || fmt.Sprint(c) != fmt.Sprint(again) || NumberOf(body) != c.Number {
			t.Fatalf("%+v came back as %+v, %v", c, again, err)
		}
	})
}

func FuzzAnswer(f *testing.F) {
	for _, a := range []Answer{
		{Number: 1},
		{Number: 2, Err: store.ErrFenced},
		{Number: 3, Err: errors.New("disk full")},
		{Number: 4, Page: store.Page{Boot: 1, Incarnation: 2, Items: items, More: true}},
	} {
		f.Add(held(a.Append(nil)))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var a, again Answer
		if a.Parse(seal(body)) != nil {
			return
		}
		if err := again.Parse(a.Append(nil)[Header:]); err != nil || fmt.Sprint(a) != fmt.Sprint(again) {
			t.Fatalf("%+v came back as %+v, %v", a, again, err)
		}
	})
}

func FuzzHello(f *testing.F) {
	f.Add(Hello{Token: "token", Cluster: "c", Instance: "i", Shard: 3}.Append(nil))
	f.Add([]byte("GET / HTTP/1.1\r\n"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if body, err := ReadBody(bytes.NewReader(stream), MaxHello); err == nil {
			ParseHello(body)
		}
	})
}

func TestOtherVersionIsRefused(t *testing.T) {
	hello := held(Hello{Token: "token"}.Append(nil))
	hello[1+len(magic)]++
	_, refusal := ParseHello(seal(hello))
	var got Answer
	if err := got.Parse((&Answer{Err: refusal}).Append(nil)[Header:]); err != nil {
		t.Fatal(err)
	}
	want := protocol.MismatchError{Peer: "the shard", Theirs: protocol.Number, Ours: protocol.Number + 1}
	if told, ok := errors.AsType[*protocol.MismatchError](got.Err); !ok || *told != want {
		t.Fatal("the caller is told:", got.Err)
	}
}

func TestAProtocolWithoutSealsIsNamed(t *testing.T) {
	hello := held(Hello{Token: "token"}.Append(nil))
	hello[1+len(magic)] = 3
	_, ofCaller := ParseHello(hello)
	var ofShard Answer
	if err := ofShard.Parse([]byte{0, otherProtocol, 3, protocol.Number}); err != nil {
		t.Fatal(err)
	}
	for _, err := range []error{ofCaller, ofShard.Err} {
		if told, ok := errors.AsType[*protocol.MismatchError](err); !ok || told.Theirs != 3 || told.Ours != protocol.Number {
			t.Error("the refusal is:", err)
		}
	}
}

// Bugs XG1, XG8 and PR7.
func TestNoFlippedBitPasses(t *testing.T) {
	claim := store.Claim{Partition: "p", Boot: 4, Incarnation: 2}
	frame := NewWriteFrame(7, []store.Write{{Claim: claim, Batch: store.Batch{Puts: items, Deletes: [][]byte{{1}}}}})
	hello := func(body []byte) error { _, err := ParseHello(body); return err }
	call, answer := new(Call).Parse, new(Answer).Parse
	for name, c := range map[string]struct {
		append func([]byte) []byte
		parse  func([]byte) error
	}{
		"a hello":   {Hello{Token: "token", Cluster: "c", Instance: "i", Shard: 3}.Append, hello},
		"a bid":     {(&Call{Number: 1, Op: Claim, Bid: store.Bid{Partition: "p", Incarnation: 2, Token: 3}}).Append, call},
		"a frame":   {(&Call{Number: 2, Op: WriteFrames, Frames: []WriteFrame{frame}}).Append, call},
		"a query":   {(&Call{Number: 3, Op: Read, Query: store.Query{Partition: "p", From: []byte("w"), Last: true}}).Append, call},
		"a page":    {(&Answer{Number: 3, Page: store.Page{Boot: 1, Incarnation: 2, Items: items, More: true}}).Append, answer},
		"verdicts":  {(&Answer{Number: 2, Verdicts: []store.Verdicts{{store.ErrFenced}}}).Append, answer},
		"a success": {(&Answer{Number: 1}).Append, answer},
		"a refusal": {(&Answer{Err: &OtherInstanceError{Running: "i"}}).Append, answer},
	} {
		read := func(stream []byte) error {
			body, err := ReadBody(bytes.NewReader(stream), MaxHello)
			if err != nil {
				return err
			}
			return c.parse(body)
		}
		size, stream := len(c.append(nil)), []byte(nil)
		for len(stream) < 2*MaxHello { // so that a length which has grown finds its bytes
			stream = c.append(stream)
		}
		if err := read(stream[size:]); err != nil {
			t.Fatalf("%s does not arrive: %v", name, err)
		}
		for bit := range 8 * size {
			flipped := bytes.Clone(stream)
			flipped[bit/8] ^= 1 << (bit % 8)
			if err := read(flipped); err == nil || errors.As(err, new(*protocol.MismatchError)) {
				t.Errorf("%s is believed with bit %d flipped: %v", name, bit, err)
				break
			}
		}
	}
}
