// Package streamapi serves the machine of package streams as the Durable Streams protocol.
//
// A request is parsed in request.go and carried out in write.go, fork.go, read.go, live.go or list.go. Those reach
// the stream's group through group.go, where appends share commands, and feed.go, where readers share its history.
// Nothing that an answer depends on is kept here.
package streamapi

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/streams"
	"github.com/ferrybook/mayfly/internal/streams/upkeep"
)

// Prefix begins the URL of every stream. ListPath is that of their list.
const (
	Prefix   = "/v1/stream/"
	ListPath = "/v1/streams"
)

// patience is the longest that a call waits for its groups.
const patience = 9700 * time.Millisecond

// A cluster is the groups, by name. Calls on one that does not exist fail with errNoGroup.
type cluster interface {
	Do(ctx context.Context, group string, r mail.Request) (state.Outcome, error)
	// Tail returns the decisions from an index on, or an empty page after a wait.
	Tail(ctx context.Context, group string, from uint64, wait time.Duration) (state.Page, error)
	// Create makes all the groups, unless they exist.
	Create(ctx context.Context) error
}

// A server is one gateway's side of the streams.
type server struct {
	cluster cluster
	groups  [streams.Groups]group
	long    longAppends
	upkeep  upkeep.Groups
	sender  uint64 // of its trails
	resumed func() // is told that the process has been, from an image of its memory
}

func newServer(c cluster, sender uint64, resumed func()) *server {
	s := &server{cluster: c, sender: sender, resumed: resumed, long: longAppends{room: semaphore.NewWeighted(maxLong), held: map[longKey]*longAppend{}}}
	s.upkeep.Call = c.Do
	for i, name := range streams.GroupNames() {
		s.groups[i].init(s, name)
	}
	return s
}

func (s *server) groupOf(path string) *group { return &s.groups[streams.GroupOf(path)] }

// An exchange is a request for the stream with a path, and its answer.
type exchange struct {
	*server
	w     http.ResponseWriter
	r     *http.Request
	path  string
	grant *auth.Grant  // the gateway has checked it for path
	holds **longAppend // see complete
}

// calls lists what is served.
var calls = []struct {
	name, method, path string
	serve              func(exchange) error
}{
	{"stream_append", http.MethodPost, streamPath, exchange.append},
	{"stream_read", http.MethodGet, streamPath, exchange.get},
	{"stream_head", http.MethodHead, streamPath, exchange.head},
	{"stream_create", http.MethodPut, streamPath, exchange.create},
	{"stream_trim", http.MethodPatch, streamPath, exchange.trim},
	{"stream_delete", http.MethodDelete, streamPath, exchange.delete},
	{"stream_preflight", http.MethodOptions, streamPath, exchange.preflight},
	{"stream_list", http.MethodGet, ListPath, exchange.list},
	{"stream_list_preflight", http.MethodOptions, ListPath, exchange.preflight},
}

const streamPath = Prefix + "{path...}"

func (s *server) serve(call func(exchange) error, grant *auth.Grant, w http.ResponseWriter, r *http.Request) {
	x := exchange{s, w, r, r.PathValue("path"), grant, new(*longAppend)}
	defer x.letGo()
	w.Header()["X-Content-Type-Options"] = noSniff
	var err error
	if r.URL.Path != ListPath && r.Method != http.MethodOptions {
		err = checkPath(x.path)
	}
	if err == nil {
		err = call(x)
	}
	if err != nil {
		gateway.Refuse(w, problemOf(err))
	}
}

var noSniff = []string{"nosniff"}

// set sets a header, whose name is in canonical form.
func (x exchange) set(name, value string) { x.w.Header()[name] = []string{value} }

// context ends when the call has waited long enough. It goes on though its client seems to
// have left: one that has only closed its sending side still waits for the answer.
func (x exchange) context() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(x.r.Context()), patience)
}

func (x exchange) preflight() error {
	x.set("Access-Control-Allow-Methods", "GET, HEAD, POST, PUT, PATCH, DELETE")
	x.set("Access-Control-Allow-Headers", "Authorization, *") // the star does not stand for that one
	x.set("Access-Control-Max-Age", "7200")
	x.w.WriteHeader(http.StatusNoContent)
	return nil
}
