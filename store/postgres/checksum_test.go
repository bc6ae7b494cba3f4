package postgres

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

// A flipper changes some text, while it is on.
type flipper struct {
	to            io.Writer
	on            *atomic.Bool
	sent, arrived string
}

func (f flipper) Write(p []byte) (int, error) {
	if f.on.Load() {
		p = bytes.ReplaceAll(p, []byte(f.sent), []byte(f.arrived))
	}
	return f.to.Write(p)
}

// behindFlippers opens a store whose link has a flipper in each direction, and returns their switches.
func behindFlippers(t *testing.T, sent, arrived string) (s *Store, calls, answers *atomic.Bool) {
	url, calls, answers := flippingProxy(t, sent, arrived)
	return mustOpen(t, url, "shard"), calls, answers
}

func flippingProxy(t *testing.T, sent, arrived string) (url string, calls, answers *atomic.Bool) {
	server, _, _ := Describe(pgtest.New(t).URL)
	proxy := golden.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { proxy.Close() })
	calls, answers = new(atomic.Bool), new(atomic.Bool)
	pass := func(to, from net.Conn, on *atomic.Bool) {
		io.Copy(flipper{to, on, sent, arrived}, from)
		to.Close()
	}
	go func() {
		for near, err := proxy.Accept(); err == nil; near, err = proxy.Accept() {
			if far, err := net.Dial("tcp", server); err == nil {
				go pass(far, near, calls)
				go pass(near, far, answers)
			}
		}
	}()
	return fmt.Sprintf("postgres://mayfly@%s/postgres?sslmode=disable", proxy.Addr()), calls, answers
}

// Bug TD3.
func TestACallThatIsChangedOnTheWayFails(t *testing.T) {
	t.Parallel()
	s, calls, answers := behindFlippers(t, "sale", "same") // one bit
	ctx := t.Context()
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

// Bug K182. Two bits flip so that TCP's checksum stays the same, and the keys change places with the values.
func TestAStatementThatIsChangedOnTheWayFails(t *testing.T) {
	t.Parallel()
	story := func(flips bool) error {
		s, calls, _ := behindFlippers(t, "write($1, $2, $3, $4, $5,", "write($1, $2, $3, $5, $4,")
		c := mustClaim(t, s, 1)
		calls.Store(flips)
		if err := s.Write(t.Context(), c, store.Batch{Puts: []store.Item{{Key: []byte("seat"), Value: []byte("sold")}}}); err != nil && flips {
			return nil
		}
		if items := golden.Must(s.Read(t.Context(), store.Query{Partition: "p"})).Items; len(items) != 1 || string(items[0].Key) != "seat" {
			return fmt.Errorf("the record has %q", items)
		}
		return nil
	}
	if err := story(false); err != nil {
		t.Fatal("on a sound link: ", err)
	}
	if err := story(true); err != nil {
		t.Error(err)
	}
}

// Bug K182. The function that makes every write would swap its keys and values.
func TestASchemaThatIsChangedOnTheWayIsNotInstalled(t *testing.T) {
	t.Parallel()
	url, calls, _ := flippingProxy(t, "put(k, v)", "put(v, k)")
	calls.Store(true)
	if s, err := Open(t.Context(), url, "shard"); err == nil {
		s.Close()
		t.Error("the changed functions are installed")
	} else if !strings.Contains(err.Error(), "changed on its way") {
		t.Error(err)
	}
	calls.Store(false)
	mustOpen(t, url, "shard")
}

// Bug VP9.
func TestAURLMayNameAModeOfTheDrivers(t *testing.T) {
	t.Parallel()
	url := pgtest.New(t).URL
	for n, parameter := range []string{
		"default_query_exec_mode=exec", "default_query_exec_mode=simple_protocol", "default_query_exec_mode=describe_exec",
		"default_query_exec_mode=cache_describe", "default_query_exec_mode=cache_describe&description_cache_capacity=0",
		"statement_cache_capacity=0", "statement_cache_capacity=1",
		"client_encoding=LATIN1", "bytea_output=escape", "standard_conforming_strings=off", "DateStyle=German", "extra_float_digits=-5",
	} {
		t.Run(parameter, func(t *testing.T) {
			s := mustOpen(t, url+"&"+parameter, fmt.Sprint("shard", n))
			claim, err := s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1, Token: 1})
			if err != nil {
				t.Fatal(err)
			}
			item := store.Item{Key: []byte("k"), Value: []byte("\x00\xff\\'é")}
			if err := s.Write(t.Context(), claim, store.Batch{Puts: []store.Item{item}}); err != nil {
				t.Fatal(err)
			}
			if page, err := s.Read(t.Context(), store.Query{Partition: "p"}); err != nil || len(page.Items) != 1 || !bytes.Equal(page.Items[0].Value, item.Value) {
				t.Errorf("%+v, %v", page.Items, err)
			}
		})
	}
}
