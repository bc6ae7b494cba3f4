package natsbox

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/mailboxtest"
)

// Bug VP1. Those who reach the right server would never hear from this post, nor it from them.
func TestAnotherMachinesServerIsNotUsed(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 1, auth.Security{Machine: "ferry-0"})
	cfg.Servers[0].Host = "ferry-0"
	listen(t, dial(t, cfg), mailbox.Address{Name: "a"})

	cfg.Servers = []Server{{URL: cfg.Servers[0].URL, Host: "ferry-1"}}
	p := dial(t, cfg)
	mailboxtest.Listen(p, mailbox.Address{Name: "a"})
	await(t, p, 0, up, down)
	if time.Sleep(2 * maxRedial); p.Reached() {
		t.Error("ferry-0's server is taken for ferry-1's")
	}
}

// Bug VP2. The valve acknowledges all that the kernel sends, as a proxy does.
func TestADeadLineOnWhichAPostOnlyListensIsGivenUp(t *testing.T) {
	t.Parallel()
	direct, _ := servers(t, handSize, auth.Security{})
	cfg, v := behindValve(t, direct, handSize-1)
	p, at := dial(t, cfg), mailbox.Address{Name: "a"}
	listen(t, p, at)
	for began := time.Now(); len(ways(p)) > 1 && time.Since(began) < 10*time.Second; time.Sleep(10 * time.Millisecond) {
		p.Send(at, []byte("letter"))
	}
	v.frozen.Store(true)
	isUp := func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.servers[handSize-1].isUp()
	}
	for began := time.Now(); isUp(); time.Sleep(100 * time.Millisecond) {
		if p.Send(at, []byte("letter")); time.Since(began) > 5*rollCallEvery {
			t.Fatal("the line is still believed")
		}
	}
}
