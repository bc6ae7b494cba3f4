package node

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

func TestWhichCuedTimesLetAWriteGoOn(t *testing.T) {
	const wall, nonce = 1_800_000_000_000, 77
	l := loop.New(1)
	l.Turn(time.Hour, wall)
	b := clockWait{clock: &clock{loop: l, group: group.Catalog, self: 1, host: 1}}
	for n := group.Node(2); n <= 3; n++ {
		b.note(&mail.CuedTime{Nonce: nonce, From: n, Host: uint32(n), Wall: wall})
	}
	if b.borneOut(nonce) {
		t.Error("the write goes on, though the leader has no time to bear out")
	}
	for n := group.Node(2); n <= 5; n++ {
		b.clock.hear(&mail.Peer{From: n, Host: uint32(n), Wall: wall, Echo: l.Now()})
	}
	if !b.borneOut(nonce) {
		t.Error("the write waits")
	}
	if b.borneOut(nonce + maxCued) {
		t.Error("another write goes on")
	}
	if b.note(&mail.CuedTime{Nonce: nonce, From: 3, Host: 2, Wall: wall}); b.borneOut(nonce) {
		t.Error("two machines let the write go on")
	}
}
