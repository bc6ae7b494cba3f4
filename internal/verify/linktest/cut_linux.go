package linktest

import (
	"fmt"
	"io"
	"net"
)

// Packets are dropped as they arrive, since a sender would be told of a drop on their way out.
const rules = `table ip cuts {
	counter dropped {}
	set listeners { type inet_service; }
	set connections { type inet_service . inet_service; }
	set unacknowledged { type inet_service; }
	chain input {
		type filter hook input priority 0
		tcp dport @listeners counter name dropped drop
		tcp dport . tcp sport @connections counter name dropped drop
		tcp dport @unacknowledged tcp flags & psh != 0 counter name dropped drop
	}
}`

func (n *Network) change(commands ...string) {
	n.cut.Store(true)
	if _, err := nft(commands...); err != nil {
		n.t.Error(err)
	}
}

func portOf(a net.Addr) int { return a.(*net.TCPAddr).Port }

func deafen(socket io.Closer) string {
	if c, ok := socket.(net.Conn); ok {
		return fmt.Sprintf("add element ip cuts connections { %d . %d }", portOf(c.LocalAddr()), portOf(c.RemoteAddr()))
	}
	return fmt.Sprintf("add element ip cuts listeners { %d }", portOf(socket.(net.Listener).Addr()))
}

// Deafen makes TCP connections and listeners drop all that arrives, all at once, as if their machine had lost power.
func (n *Network) Deafen(sockets ...io.Closer) {
	var commands []string
	for _, s := range sockets {
		commands = append(commands, deafen(s))
	}
	n.change(commands...)
}

// CutFirst returns the address of a proxy for a server. Its first connection goes deaf, before
// or after the client's first bytes have been acknowledged. The others work.
func (n *Network) CutFirst(server string, acknowledged bool) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { l.Close() })
	n.cut.Store(true)
	noData := fmt.Sprintf("element ip cuts unacknowledged { %d }", portOf(l.Addr()))
	if !acknowledged {
		n.change("add " + noData) // the client may write before its port is known
	}
	go func() {
		for first := true; ; first = false {
			near, err := l.Accept()
			if err != nil {
				return
			}
			defer near.Close()
			if first && !acknowledged {
				n.change(deafen(near), "delete "+noData)
			}
			far, err := net.Dial("tcp", server)
			if err != nil {
				continue
			}
			defer far.Close()
			go io.Copy(near, far)
			if first && acknowledged {
				near.Read(make([]byte, 1))
				n.Deafen(near)
			} else {
				go io.Copy(far, near)
			}
		}
	}()
	return l.Addr().String()
}
