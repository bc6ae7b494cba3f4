package wire

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/store"
)

var items = []store.Item{{Key: []byte("k"), Value: []byte("v")}}

func FuzzCall(f *testing.F) {
	for _, c := range []Call{
		{Number: 1, Op: Claim, Bid: store.Bid{Partition: "p", Incarnation: 2, Token: 3}},
		{Number: 2, Op: Write, Claim: store.Claim{Partition: "p", Boot: 4, Incarnation: 2}, Batch: store.Batch{Puts: items, Deletes: [][]byte{{1}}}},
		{Number: 3, Op: Read, Query: store.Query{Partition: "p", From: []byte("a"), To: []byte("b"), Last: true, MaxBytes: -1}},
	} {
		f.Add(c.Append(nil)[Header:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var c, again Call
		if c.Parse(body) != nil {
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
		f.Add(a.Append(nil)[Header:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var a, again Answer
		if a.Parse(body) != nil {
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
	hello := Hello{Token: "token"}.Append(nil)[Header:]
	hello[1+len(magic)]++
	_, refusal := ParseHello(hello)
	var got Answer
	if err := got.Parse((&Answer{Err: refusal}).Append(nil)[Header:]); err != nil {
		t.Fatal(err)
	}
	want := protocol.MismatchError{Peer: "the shard", Theirs: protocol.Number, Ours: protocol.Number + 1}
	if told, ok := errors.AsType[*protocol.MismatchError](got.Err); !ok || *told != want {
		t.Fatal("the caller is told:", got.Err)
	}
}
