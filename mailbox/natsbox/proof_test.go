package natsbox

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/mailserver"
)

// Bug K142. Another program has a stopped server's port.
func TestOnlyTheServerThatIsCalledIsSentTheToken(t *testing.T) {
	t.Parallel()
	ours := auth.Security{Token: "secret", Own: true}
	for name, c := range map[string]struct {
		prover auth.Security
		host   string
		sent   bool
	}{
		"the server":                 {ours, "host-1", true},
		"a relay to another machine": {ours, "host-2", false},
		"a guest":                    {ours.Guest(), "host-1", false},
	} {
		port := golden.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer port.Close()
		post := golden.Must(Dial(Config{Servers: []Server{{URL: port.Addr().String(), Host: "host-1"}}, Security: ours}))
		defer post.Close()
		post.Send(mailbox.Address{Name: "anyone"}, nil)
		socket := golden.Must(port.Accept())
		defer socket.Close()
		lines := bufio.NewReader(socket)
		fmt.Fprint(socket, "INFO {\"auth_required\":true}\r\n")
		said, _ := lines.ReadString('\n')
		word := strings.TrimSpace(strings.TrimPrefix(said, mailbox.Challenge))
		fmt.Fprint(socket, mailbox.Proof, c.prover.Prove(word, mailbox.ServerName(c.host)), "\r\n")
		login, _ := lines.ReadString('\n')
		if sent := strings.Contains(said+login, ours.Token); sent != c.sent {
			t.Errorf("%s is sent the token: %t", name, sent)
		}
	}
}

func TestAGuestsLetterIsKnownAsOne(t *testing.T) {
	t.Parallel()
	ours := auth.Security{Token: "secret", Own: true}
	server := golden.Must(mailserver.Start(mailserver.Config{Listen: "127.0.0.1:0", Security: ours}))
	defer server.Close()
	dial := func(cfg Config) *Post {
		cfg.Servers = []Server{{URL: server.Addr()}}
		post := golden.Must(Dial(cfg.In("1")))
		t.Cleanup(func() { post.Close() })
		return post
	}
	at, heard := mailbox.Address{Name: "worker"}, make(chan string, 1000)
	hear := func(letter []byte) { heard <- string(letter) }
	dial(Config{Security: ours, HearsGuest: func(_ string, letter []byte) bool { return string(letter) == "an allowed" }}).Listen(at, hear)
	dial(Config{Security: ours}).Listen(at, func(letter []byte) { hear(append(letter, " one, by a post that hears no guest,"...)) })
	marked, unmarked := dial(Config{Security: ours.Guest(), Guest: true}), dial(Config{Security: ours.Guest()})
	for rounds := 0; rounds < 20; { // in which both are connected
		unmarked.Send(at, []byte("an unmarked"))
		marked.Send(at, []byte("a barred"))
		marked.Send(at, []byte("an allowed"))
		if time.Sleep(10 * time.Millisecond); len(heard) > 0 && unmarked.Reached() {
			rounds++
		}
		for len(heard) > 0 {
			if letter := <-heard; letter != "an allowed" {
				t.Fatal(letter, "letter is heard")
			}
		}
	}
}
