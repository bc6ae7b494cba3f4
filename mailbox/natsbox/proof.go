package natsbox

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/mailbox"
)

// maxGreeting bounds all that a server says before the login.
const maxGreeting = 8 << 10

// challenge has a new connection's server prove that it is one of the cluster's own. It returns the
// server's name, and the greeting that came first, which the NATS client has yet to read.
func challenge(conn net.Conn, s auth.Security) (name string, greeting []byte, _ error) {
	conn.SetDeadline(time.Now().Add(giveUpAfter))
	word := rand.Text()
	if _, err := fmt.Fprint(conn, mailbox.Challenge, word, "\r\n"); err != nil {
		return "", nil, err
	}
	lines := bufio.NewReader(io.LimitReader(conn, maxGreeting))
	for {
		line, err := lines.ReadString('\n')
		if err != nil {
			return "", nil, err
		}
		if proof, ok := strings.CutPrefix(line, mailbox.Proof); ok {
			name, err := s.Proved(word, strings.TrimSuffix(proof, "\r\n"))
			rest, _ := lines.Peek(lines.Buffered())
			conn.SetDeadline(time.Time{})
			return name, append(greeting, rest...), err
		}
		greeting = append(greeting, line...)
	}
}
