package listener

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// listens matches the ways to take connections, by hand or through a library.
var listens = regexp.MustCompile(`\b(net|tls|syscall|unix)\.(Listen([A-Z]\w*)?|Accept4?)\b|\.Accept(TCP)?\(\)|ListenAndServe|httpjson\.NewServer\(|` +
	`\b(http|fasthttp|http2|h2)\.(Server\{|Serve(TLS)?\()|new\(\w*http2?\.Server\)|\b(nats|server|httptest|grpc)\.New\w*Server\(`)

// A server that is added here must keep to this package's limits, and be known
// to e2e.TestEveryPortLimitsStrangers. Most can use httpjson.Serve instead.
var mayListen = map[string]string{
	"internal/base/auth/auth.go":             "makes the sockets",
	"internal/base/listener/pool.go":         "accepts for the gateway, the shards and the mailbox servers",
	"internal/base/httpjson/server.go":       "admits each connection to a Pool",
	"internal/gateway/http1.go":              "is given connections by a Pool",
	"internal/gateway/http2.go":              "is given connections by a Pool",
	"mailbox/mailserver/mailserver.go":       "is given connections by a Pool",
	"internal/base/datagram/datagram.go":     "takes no connections, and keeps nothing of a stranger's datagram",
	"internal/verify/inprocess/inprocess.go": "gives its socket to a gateway, which has a Pool",
	"internal/base/port/port.go":             "only tries a port, and accepts nothing",
	"internal/base/poller/poller.go":         "wraps the gateway's listener, from which only its Pool accepts",
	"scripts/ways/main.go":                   "is no server of the product: it delays a benchmark's link to PostgreSQL",
}

func TestNoServerBypassesTheLimits(t *testing.T) {
	project, found := os.DirFS("../../.."), map[string]bool{}
	err := fs.WalkDir(project, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (name == "peers" || strings.HasSuffix(name, "test")):
			return fs.SkipDir // another module, or what only tests stand on
		case path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		source, err := fs.ReadFile(project, name)
		use := listens.Find(source)
		found[name] = use != nil
		if use != nil && mayListen[name] == "" {
			t.Errorf("%s has %s, and so may take connections outside the limits", name, use)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for name := range mayListen {
		if !found[name] {
			t.Errorf("%s no longer listens, or the pattern has gone blind", name)
		}
	}
}
