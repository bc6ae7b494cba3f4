// Package auth holds the credentials of one kind of connection: to the shards,
// to the mailbox servers, to a launcher, and so on. Each kind has its own, so
// whoever learns one cannot open the others.
//
// The worker imports this package, so it stays clear of net/http; see httpjson.
package auth

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/base/listener"
	"github.com/ferrybook/mayfly/internal/base/resolve"
)

// Security is what one end of a link needs. The zero value is an open link in
// the clear, which a server accepts on loopback only.
type Security struct {
	Token string `json:"token,omitempty"` // what a client must present
	// Tokens, if set, has a line for each token that a server admits, with its rights. Otherwise Token has them all.
	Tokens string `json:"tokens,omitempty"`

	// Own says that the link is one of the cluster's own, whose servers prove that they have Token: see [Security.Prove].
	Own bool `json:"own,omitempty"`

	// TLS is on for a client that has CA and a server that has Cert. All PEM.
	CA   string `json:"ca,omitempty"`
	Cert string `json:"cert,omitempty"`
	Key  string `json:"key,omitempty"`
	// Name is what the server's certificate must name. Empty means the host
	// that is dialled.
	Name string `json:"name,omitempty"`

	// The operator's files, where the tokens or Cert and Key came from any. What is
	// saved in them takes their place within two seconds.
	TokenFile string `json:"token_file,omitempty"`
	CertFile  string `json:"cert_file,omitempty"`
	KeyFile   string `json:"key_file,omitempty"`

	// Instance is the running cluster that this end belongs to. A copy of a cluster
	// has its token too, so an HTTP server turns away a client that names another.
	Instance string `json:"instance,omitempty"`
	// Machine is the host name of a server that is on one of several machines. Addresses pass from one to
	// another, so a server turns away what is meant for another name.
	Machine string `json:"machine,omitempty"`
}

// Client returns the part that a client needs: everything but the server's key and name.
func (s Security) Client() Security {
	s.Cert, s.Key, s.Machine = "", "", ""
	return s
}

// String keeps secrets out of anything formatted.
func (s Security) String() string {
	return fmt.Sprintf("auth.Security{token: %t, tls: %t}", s.Token != "", s.CA != "" || s.Cert != "")
}

// Admits reports whether a client that presents token may come in, with whatever rights.
func (s Security) Admits(token string) bool { return s.Gate().Admit(token) != nil }

// ClientTLS returns a client's configuration, or nil if the link is in the clear.
func (s Security) ClientTLS() (*tls.Config, error) {
	if s.CA == "" {
		return nil, nil
	}
	if s.CertFile != "" {
		// The operator's certificate names the public host, and anyone may have signed it. So
		// the usual checks give way to a stricter one: the server must have this very certificate.
		return &tls.Config{MinVersion: tls.VersionTLS12, InsecureSkipVerify: true, VerifyConnection: func(c tls.ConnectionState) error {
			if !c.PeerCertificates[0].Equal(s.certificate().Leaf) {
				return fmt.Errorf("link: the server's certificate is not the one in %s", s.CertFile)
			}
			return nil
		}}, nil
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(s.CA)) {
		return nil, errors.New("link: the CA holds no certificate")
	}
	return &tls.Config{RootCAs: roots, ServerName: s.Name, MinVersion: tls.VersionTLS12}, nil
}

// ServerTLS returns a server's configuration, or nil if the link is in the clear.
func (s Security) ServerTLS() (*tls.Config, error) {
	if s.Cert == "" {
		return nil, nil
	}
	pair, err := tls.X509KeyPair([]byte(s.Cert), []byte(s.Key))
	if err != nil {
		return nil, fmt.Errorf("link: %w", err)
	}
	if s.CertFile != "" {
		s.certificate() // from now on
		current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &s.certificate().Certificate, nil }
		return &tls.Config{GetCertificate: current, MinVersion: tls.VersionTLS12}, nil
	}
	return &tls.Config{Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS12}, nil
}

// ErrExposed means that a server without a token was to listen beyond loopback.
var ErrExposed = errors.New("refusing to listen beyond loopback without a token")

// CheckListen returns an error unless a server may listen at addr (host:port).
func (s Security) CheckListen(addr string) error {
	host, _, err := net.SplitHostPort(addr)
	if err != nil {
		return err
	}
	if s.Token == "" && !Loopback(host) {
		return fmt.Errorf("%s: %w", addr, ErrExposed)
	}
	return nil
}

// Loopback reports whether only this machine can reach host.
func Loopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

// Listen listens at addr, if CheckListen allows it, with TLS if that is on.
// protocols are offered in the TLS handshake. Checking the token is left to the
// protocol above.
//
// A port that `up` owns for this server is in use until the server asks to share
// it. The kernel still refuses that if the port is another user's, or not offered.
func (s Security) Listen(addr string, protocols ...string) (net.Listener, error) {
	l, err := s.listen(net.ListenConfig{}, addr, protocols)
	if errors.Is(err, syscall.EADDRINUSE) {
		return s.ListenShared(addr, protocols...)
	}
	return l, err
}

// ListenShared is Listen for a port that several processes of one user listen at.
// The kernel deals its connections out among them.
func (s Security) ListenShared(addr string, protocols ...string) (net.Listener, error) {
	return s.listen(net.ListenConfig{Control: reusePort}, addr, protocols)
}

func reusePort(_, _ string, socket syscall.RawConn) error {
	var refused error
	err := socket.Control(func(fd uintptr) { refused = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	return errors.Join(err, refused)
}

func (s Security) listen(how net.ListenConfig, addr string, protocols []string) (net.Listener, error) {
	if err := s.CheckListen(addr); err != nil {
		return nil, err
	}
	cfg, err := s.ServerTLS()
	if err != nil {
		return nil, err
	}
	l, err := how.Listen(context.Background(), "tcp", addr)
	if err != nil || cfg == nil {
		return l, err
	}
	cfg.NextProtos = protocols
	return TLSListener{l, cfg}, nil
}

// A TLSListener is what Listen returns with TLS. Unlike the library's, it lets a server put a listener of its own beneath.
type TLSListener struct {
	net.Listener
	Config *tls.Config
}

func (l TLSListener) Accept() (net.Conn, error) {
	return tls.NewListener(l.Listener, l.Config).Accept()
}

// Patience returns how long a client should give a server that has accepted its connection to answer for the
// first time, where it would give usual in the clear. A TLS handshake costs the server as much as dozens
// of calls. If a starved server's clients gave up and began again, it would never get to anything else.
// A proof is cheap, and gets no longer: a proxy may hold the connection open for a machine that is gone.
func (s Security) Patience(usual time.Duration) time.Duration {
	if s.CA == "" {
		return usual
	}
	return max(usual, listener.AuthTimeout)
}

// Dial connects to addr, with TLS if that is on. protocols are offered in the
// TLS handshake. Presenting the token is left to the protocol above.
func (s Security) Dial(ctx context.Context, addr string, protocols ...string) (net.Conn, error) {
	return s.DialWith(ctx, new(net.Dialer), addr, protocols...)
}

// DialWith is Dial with a dialer, whose timeout does not cover the handshake.
func (s Security) DialWith(ctx context.Context, d *net.Dialer, addr string, protocols ...string) (net.Conn, error) {
	cfg, err := s.ClientTLS()
	if err != nil {
		return nil, err
	}
	conn, err := resolve.Dialer(d)(ctx, "tcp", addr)
	if err != nil || cfg == nil {
		return conn, err
	}
	host, _, _ := net.SplitHostPort(addr)
	cfg.NextProtos, cfg.ServerName = protocols, cmp.Or(cfg.ServerName, host)
	secured := tls.Client(conn, cfg)
	if err := secured.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return secured, nil
}
