package postgres

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

// A flipper flips one bit in the word "sale", while it is on.
type flipper struct {
	to io.Writer
	on *atomic.Bool
}

func (f flipper) Write(p []byte) (int, error) {
	if f.on.Load() {
		p = bytes.ReplaceAll(p, []byte("sale"), []byte("same"))
	}
	return f.to.Write(p)
}

// Bug TD3.
func TestACallThatIsChangedOnTheWayFails(t *testing.T) {
	t.Parallel()
	server, _, _ := Describe(pgtest.New(t).URL)
	proxy := golden.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer proxy.Close()
	var calls, answers atomic.Bool
	pass := func(to, from net.Conn, on *atomic.Bool) {
		io.Copy(flipper{to, on}, from)
		to.Close()
	}
	go func() {
		for near, err := proxy.Accept(); err == nil; near, err = proxy.Accept() {
			if far, err := net.Dial("tcp", server); err == nil {
				go pass(far, near, &calls)
				go pass(near, far, &answers)
			}
		}
	}()
	ctx, s := t.Context(), mustOpen(t, fmt.Sprintf("postgres://mayfly@%s/postgres?sslmode=disable", proxy.Addr()), "shard")
	c := mustClaim(t, s, 1)
	for _, key := range []string{"sale", "same"} {
		if err := s.Write(ctx, c, put(key)); err != nil {
			t.Fatal(err)
		}
	}
	all := store.Query{Partition: "p"}

	calls.Store(true)
	errs := map[string]error{"put": s.Write(ctx, c, put("sale 2"))}
	errs["delete"] = s.MultiWrite(ctx, []store.Write{{Claim: c, Batch: remove("sale")}})[0]
	_, errs["bid"] = s.Claim(ctx, store.Bid{Partition: "sale", Incarnation: 1})
	_, errs["query"] = s.Read(ctx, store.Query{Partition: "p", From: []byte("sale")})
	calls.Store(false)
	answers.Store(true)
	_, errs["page"] = s.Read(ctx, all)
	errs["page of several"] = s.MultiRead(ctx, []store.Query{all})[0].Err
	answers.Store(false)
	for what, err := range errs {
		if err == nil {
			t.Errorf("a changed %s was accepted", what)
		}
	}
	page, err := s.Read(ctx, all)
	if err != nil || s.Damage() != nil || len(page.Items) != 2 || string(page.Items[1].Key) != "same" {
		t.Errorf("afterwards it reads %q, %v, with the damage %v", page.Items, err, s.Damage())
	}
}

func TestAURLMayNameAModeOfTheDrivers(t *testing.T) {
	t.Parallel()
	s := mustOpen(t, pgtest.New(t).URL+"&default_query_exec_mode=exec", "shard")
	if _, err := s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1, Token: 1}); err != nil {
		t.Error(err)
	}
}
