package httpjson

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// Bug K142. Another program has a stopped machine's port.
func TestOnlyTheMachineThatIsCalledIsSentTheToken(t *testing.T) {
	link := func(token, machine string) auth.Security {
		return auth.Security{Token: token, Own: true, Machine: machine}
	}
	for name, c := range map[string]struct {
		server auth.Security
		sent   bool
	}{
		"the machine":                    {link("secret", "127.0.0.1"), true},
		"a lone machine":                 {link("secret", ""), true},
		"a relay to another machine":     {link("secret", "host-2"), false},
		"a stranger":                     {link("guess", "127.0.0.1"), false},
		"a stranger that gives no proof": {auth.Security{}, false},
	} {
		var sent atomic.Bool
		port := httptest.NewServer(checked(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			sent.CompareAndSwap(false, Bearer(r) != "")
			nameProtocol(w.Header())
			proving(c.server, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))(w, r)
		})))
		defer port.Close()
		client, err := NewClient(link("secret", ""))
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		for _, caller := range []*Client{client, client.Once(), client.Polling(handshakePatience)} {
			if err := caller.Get(t.Context(), port.Listener.Addr().String(), "/", nil); sent.Load() != c.sent || (err == nil) != c.sent {
				t.Errorf("%s is sent the token: %t, and the call ends with %v", name, sent.Load(), err)
			}
		}
		if c.server.Machine == "host-2" { // a caller that names no machine cannot tell a relay from a load balancer
			var leak error
			if client.Whoever().Get(t.Context(), port.Listener.Addr().String(), "/", nil); sent.Load() {
				leak = errors.New("a relay is sent the token")
			}
			knownissue.Expect(t, "K142", "is sent the token", leak)
		}
	}
}
