package httpjson

import (
	"bufio"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/listener"
)

// proofPath, with a challenge after it, is the first call on each connection of the cluster's own: see [auth.Security.Prove].
const proofPath = "/v1/proof/"

// challengeOf returns the challenge, if a request has one that the link answers.
func challengeOf(s auth.Security, r *http.Request) (challenge string, ok bool) {
	challenge, ok = strings.CutPrefix(r.URL.Path, proofPath)
	return challenge, ok && s.Own
}

// proving answers challenges, and passes on all else.
func proving(s auth.Security, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if challenge, ok := challengeOf(s, r); ok {
			io.WriteString(w, s.Prove(challenge, s.Machine))
		} else {
			next.ServeHTTP(w, r)
		}
	}
}

type dialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// challenging returns a dial whose connections lead to a server that has proved itself.
func (c *Client) challenging(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		conn.SetDeadline(time.Now().Add(handshakePatience))
		if err := c.challenge(conn, addr); err != nil {
			conn.Close()
			return nil, err
		}
		return conn, conn.SetDeadline(time.Time{})
	}
}

// handshakePatience is how long a server has for its proof, or for TLS. It has hung up by then. A starved one
// would get to nothing else, if its callers gave up sooner and began again.
const handshakePatience = listener.AuthTimeout

func (c *Client) challenge(conn net.Conn, addr string) error {
	challenge := rand.Text()
	asker := Client{scheme: c.scheme, whoever: true, fleet: true, http: &http.Client{Transport: oneConn{conn}}}
	resp, err := asker.Open(context.Background(), http.MethodGet, addr, proofPath+challenge, nil)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	proof, err := io.ReadAll(io.LimitReader(resp.Body, auth.MaxProof))
	if err != nil {
		return err
	}
	machine, err := c.link.Proved(challenge, string(proof))
	if err != nil { // which is what it would have said of the token
		return &Problem{Title: http.StatusText(http.StatusUnauthorized), Status: http.StatusUnauthorized, Code: "unauthorized", Detail: err.Error()}
	}
	//guard:proof-is-good-only-for-its-machine false
	if meant, _, _ := net.SplitHostPort(addr); !c.whoever && machine != "" && machine != meant {
		return errAnotherMachine(addr, machine)
	}
	return nil
}

// oneConn makes a call on a connection. A server says no more than its answer, so nothing is left in the buffer.
type oneConn struct{ net.Conn }

func (c oneConn) RoundTrip(req *http.Request) (*http.Response, error) {
	if err := req.Write(c.Conn); err != nil {
		return nil, err
	}
	return http.ReadResponse(bufio.NewReader(io.LimitReader(c.Conn, listener.MaxHeader)), req)
}
