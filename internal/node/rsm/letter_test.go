package rsm_test

import (
	"crypto/rand"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/rsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A sender is the script, but for a command that begins with >. It sends the rest, and under that name, to a scope and a group of that name.
type sender struct{ script }

func (m sender) Apply(tx state.Tx, command []byte) []byte {
	if command[0] != '>' {
		return m.script.Apply(tx, command)
	}
	text := string(command[1:])
	tx.Send(text, state.Address{Group: text, Scope: text}, command, 0)
	return nil
}

func (n *node) letters() (page []rsm.Letter) {
	n.retry("the outbox", func() (ok bool) { page, _, ok = n.state.Letters(rsm.LetterID{}); return ok })
	return page
}

func TestLettersAndRepliesOutliveTheHistoryAndGoWithTheirScope(t *testing.T) {
	t.Parallel()
	for _, expires := range []int64{0, epoch + month} {
		n := loneLeader(t, func(w *world) { w.retention, w.machine = time.Minute, sender{} })
		for i := range 300 { // so that no merge erases it by chance
			n.do(fmt.Sprint(i), "1", ">"+n.noise(60))
		}
		message, reply := rand.Text(), rand.Text()
		c := state.Command{Scope: "s", ID: "1", Expires: expires, Body: []byte(">" + message)}
		first := n.run(c)[0]
		n.unattended(5 * time.Minute) // the history is trimmed
		n.reopen()
		letters := n.letters()
		if rows := n.state.Outbox().Rows; rows != 301 || len(letters) != 301 {
			t.Fatalf("a new leader counts %d letters, and finds %d", rows, len(letters))
		}
		last, response := letters[300], state.Response{From: letters[300].To, Status: state.Decided, Answer: []byte(reply)}
		if o := n.run(last.Settlement(response), last.Settlement(response)); o[0].Status != state.Decided || o[1].Status != state.Expired {
			t.Fatalf("a reply that is logged twice gives %+v", o)
		}
		n.unattended(5 * time.Minute)
		n.reopen()
		var kept state.Response
		n.retry("the reply", func() (ok bool) { kept, _, ok = n.state.KeptReply(c, last.ID); return ok })
		if again := n.run(c)[0]; again.Sent != 1 || again.Index != first.Index || !reflect.DeepEqual(kept, response) || !n.holds(reply) {
			t.Fatalf("a retry gets %+v and %+v", again, kept)
		}
		n.do("s", "2", "retire")
		if n.unattended(15 * time.Minute); n.holds(message) || n.holds(reply) || len(n.letters()) != 300 {
			t.Errorf("the record has the message: %t, the reply: %t, and %d other letters", n.holds(message), n.holds(reply), len(n.letters()))
		}
	}
}

func TestAGroupThatSendsNothingLogsNoEra(t *testing.T) {
	n := running(t, sender{})
	n.do("s", "1", "put k v")
	n.do("s", "2", "retire")
	if _, due := n.state.NextEra(state.Eras{Era: 5}); due || n.state.OwesEra() || !reflect.ValueOf(n.state.Outbox()).IsZero() {
		t.Errorf("its outbox is %+v", n.state.Outbox())
	}
}
