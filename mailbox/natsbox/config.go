// Package natsbox carries mail over NATS, with a subject for each mailbox.
//
// The servers need not know of each other. Every lane is dealt three of them
// (deal.go). A listener subscribes on all three, and a sender uses one: the
// first that is not down, silent or slow (lane.go). Only the few processes that
// listen on every lane time the servers (server.go), and marks on their letters
// tell the rest. One of those that has lost all three calls the listeners to another (redirect.go).
// A subject names the server that it was posted to, so the servers
// may just as well be members of one NATS cluster: a letter is still heard once.
package natsbox

import (
	"errors"
	"fmt"
	"strings"

	"github.com/nats-io/nats.go"

	"github.com/ferrybook/mayfly/internal/base/auth"
)

// Config says how to reach the mailbox servers. Everyone who shares mail must
// have the same Prefix, and lists of Servers that differ by two at most, or by a recent [Post.SetServers].
type Config struct {
	Servers []Server `json:"servers"`
	// Prefix begins every subject, so that several installations can share a
	// NATS cluster. The default is "mayfly".
	Prefix string `json:"prefix,omitempty"`

	// Security holds the token and the CA. An existing cluster may want a user
	// and password instead, or the contents of a NATS credentials file.
	Security    auth.Security `json:"security,omitzero"`
	User        string        `json:"user,omitempty"`
	Password    string        `json:"password,omitempty"`
	Credentials string        `json:"credentials,omitempty"`

	// Guest says that Security is a library client's, whose letters are marked as such.
	Guest bool `json:"guest,omitempty"`
	// HearsGuest, if set, says which of those a listener with a name is given. Otherwise only another guest hears any.
	HearsGuest func(name string, letter []byte) bool `json:"-"`

	Faults Faults `json:"faults,omitzero"`
}

// A Server is one way in.
type Server struct {
	URL string `json:"url"` // host:port, or a nats:// or tls:// URL
	// Host names the server's machine. A lane's servers are kept apart by it, and by Zone.
	Host string `json:"host,omitempty"`
	Zone string `json:"zone,omitempty"` // of that machine, if the cluster has zones
}

// address returns the host:port by which a server is known, whatever its place in a list.
func (s Server) address() string {
	return s.URL[strings.LastIndexAny(strings.TrimRight(s.URL, "/"), "/@")+1:]
}

// Check returns an error if the configuration cannot work.
func (c Config) Check() error {
	if len(c.Servers) == 0 {
		return errors.New("natsbox: no servers")
	}
	for i, s := range c.Servers {
		if s.URL == "" {
			return fmt.Errorf("natsbox: server %d has no URL", i+1)
		}
	}
	for part := range strings.SplitSeq(c.prefix(), ".") {
		if !validName(part) {
			return fmt.Errorf("natsbox: %q is not a subject prefix", c.Prefix)
		}
	}
	return c.Faults.check()
}

// In returns the configuration for one instance of a cluster, which shares no
// subject with any other. All begin with one token, for the sake of NATS's permissions.
func (c Config) In(instance string) Config {
	c.Prefix = "mayfly.i" + instance
	return c
}

func (c Config) prefix() string {
	if c.Prefix == "" {
		return "mayfly"
	}
	return c.Prefix
}

// credentials returns the options that let a client in.
func (c Config) credentials() ([]nats.Option, error) {
	options := []nats.Option{nats.Token(c.Security.Token), nats.UserInfo(c.User, c.Password)}
	if c.Credentials != "" {
		options = append(options, nats.UserCredentialBytes([]byte(c.Credentials)))
	}
	tls, err := c.Security.ClientTLS()
	if tls != nil {
		options = append(options, nats.Secure(tls))
	}
	return options, err
}

// validName reports whether name is one plain token of a subject. Names arrive
// in mail, and one with a space or a wildcard would mean something else to NATS.
func validName(name string) bool {
	for _, c := range []byte(name) {
		if !('a' <= c && c <= 'z' || '0' <= c && c <= '9' || c == '-' || 'A' <= c && c <= 'Z' || c == '_') {
			return false
		}
	}
	return name != "" && len(name) <= 256
}
