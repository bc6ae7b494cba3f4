// Package datagram carries small questions and their answers between a cluster's machines, over UDP.
//
// It is for questions that are asked very often, or of very many. There is no connection to make, to keep,
// or to go stale. A datagram may be lost or come twice, and a firewall may drop them all, so whoever needs
// an answer must have another way to ask.
//
// Each datagram is encrypted and signed with a key that only one link's programs have, in one instance and
// protocol. Any other gets no answer, and holds no memory. A question is sealed for one machine's name too,
// so a machine that has taken another's address cannot answer in its place.
package datagram

import (
	"cmp"
	"context"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/protocol"
)

// MaxSize is the most that a question or an answer may hold. It fits an ordinary network's packet.
const MaxSize = 1400 - overhead

const (
	nonceSize = chacha20poly1305.NonceSizeX
	overhead  = nonceSize + chacha20poly1305.Overhead
)

// A key seals the datagrams that go one way. Its nonces are long enough to be drawn at random for ever.
type key struct{ aead cipher.AEAD }

func keys(s auth.Security) (ofQuestions, ofAnswers key) {
	derive := func(way string) key {
		// These fail only for a key of the wrong size.
		secret, _ := hkdf.Key(sha256.New, []byte(s.Token), nil, fmt.Sprint("mayfly datagram ", protocol.Number, " ", s.Instance, " ", way), chacha20poly1305.KeySize)
		aead, _ := chacha20poly1305.NewX(secret)
		return key{aead}
	}
	return derive("question"), derive("answer")
}

// seal takes the name of the machine that is to open a question, and nil for an answer.
func (k key) seal(buffer *packet, message, to []byte) []byte {
	nonce := buffer[:nonceSize]
	rand.Read(nonce)
	//guard:datagram-is-for-one-machine message, to) => message, nil)
	return k.aead.Seal(nonce, nonce, message, to)
}

func (k key) open(sealed, to []byte) (message []byte, ok bool) {
	if len(sealed) < overhead {
		return nil, false
	}
	//guard:datagram-is-for-one-machine :], to) => :], nil)
	message, err := k.aead.Open(sealed[nonceSize:nonceSize], sealed[:nonceSize], sealed[nonceSize:], to)
	return message, err == nil
}

type packet [MaxSize + overhead]byte

// A Server answers questions at one port.
type Server struct {
	conn net.PacketConn
	link auth.Security
	name []byte
}

// Listen returns a server at addr (host:port). It is asked by the link's Machine, or else by that host.
func Listen(addr string, link auth.Security) (*Server, error) {
	conn, err := net.ListenPacket("udp", addr)
	host, _, _ := net.SplitHostPort(addr)
	return &Server{conn, link, []byte(cmp.Or(link.Machine, host))}, err
}

// Serve answers questions, one at a time, until ctx is done. It then closes the port. answer may return nil for none.
func (s *Server) Serve(ctx context.Context, answer func(question []byte) []byte) {
	s.ServeAskers(ctx, func(question []byte, _ Asker) []byte { return answer(question) })
}

// An Asker is where a question came from.
type Asker struct {
	socket  syscall.RawConn
	answers key
	at      address
}

// Answer sends an answer that was not ready at once. Any goroutine may call it.
func (a Asker) Answer(reply []byte) {
	a.socket.Control(func(fd uintptr) { sendTo(int(fd), a.answers.seal(new(packet), reply, nil), &a.at) })
}

// ServeAskers is Serve for one who gives some answers later.
func (s *Server) ServeAskers(ctx context.Context, answer func(question []byte, from Asker) []byte) {
	defer s.conn.Close()
	defer context.AfterFunc(ctx, func() { s.conn.Close() })()
	socket, err := s.conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return
	}
	questions, answers := keys(s.link)
	var in, out packet
	var from address
	socket.Read(func(fd uintptr) (done bool) {
		for ctx.Err() == nil {
			n, err := receiveFrom(int(fd), in[:], &from)
			if err == syscall.EAGAIN {
				return false
			}
			//guard:datagram-needs-links-key ; ok => ; ok || err == nil
			if question, ok := questions.open(in[:n], s.name); ok {
				if reply := answer(question, Asker{socket, answers, from}); reply != nil {
					sendTo(int(fd), answers.seal(&out, reply, nil), &from)
				}
			}
		}
		return true
	})
}
