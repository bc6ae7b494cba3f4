package streamapi

import (
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/streams"
)

// TD5. The image of the gateway's memory is taken when it has read an append, and has yet to send it.
func TestAResumedGatewayAppendsNothingAgain(t *testing.T) {
	for _, data := range []string{"once;", pattern(maxInline + 1)} {
		inRig(t, func(r *rig) {
			r.want(201, "PUT", "a", "")
			post := func(s *server, data string) error {
				_, err := exchange{server: s, r: httptest.NewRequest("POST", "/", nil)}.write(&streams.Op{Verb: streams.Append, Path: "a", ContentType: "text/plain", Data: []byte(data)})
				return err
			}
			first, ended := r.newServer(), false
			if err := post(first, "before;"); err != nil {
				r.t.Fatal(err)
			}
			image := newServer(r, first.sender, func() { ended = true })
			from, to := &first.groupOf("a").trail, &image.groupOf("a").trail
			to.sent, to.reached, to.ended = from.sent, from.reached, slices.Clone(from.ended)
			if err := post(first, data); err != nil {
				r.t.Fatal(err)
			}
			if post(image, data) == nil || !ended {
				r.t.Error("the resumed gateway goes on")
			}
			r.holds("a", "-1", "before;"+data)
		})
	}
}

// Bug K164.
func TestAResumedGatewayBringsBackNoDeletedStream(t *testing.T) {
	for _, c := range []struct{ body, source string }{{"short", ""}, {pattern(maxInline + 1), ""}, {"own", Prefix + "source"}} {
		inRig(t, func(r *rig) {
			r.want(201, "PUT", "source", "")
			put := func(s *server) {
				request := httptest.NewRequest("PUT", Prefix+"a", strings.NewReader(c.body))
				if request.SetPathValue("path", "a"); c.source != "" {
					request.Header.Set(headerForkedFrom, c.source)
				}
				s.serve(exchange.create, r.grant, httptest.NewRecorder(), request)
			}
			first := r.newServer()
			put(first)
			r.want(204, "DELETE", "a", "")
			put(newServer(r, first.sender, func() {}))
			r.want(404, "HEAD", "a", "")
		})
	}
}

func TestTheLongestTrailFitsBesideTheLongestOp(t *testing.T) {
	trail := trail{sent: 1 << 40}
	for n := range 2 * streams.MaxTrail {
		links := trail.extend()
		trail.end(links[len(links)-1], n == 0)
	}
	var links []streams.Link
	for range window + maxWaiting/maxInline {
		links = trail.extend()
	}
	trace := (&streams.Op{Verb: streams.Trace, Trail: streams.Trail{Sender: 1 << 63, Links: links}}).AppendTo(nil)
	if _, err := streams.DecodeOps(trace); err != nil || len(trace) > streams.MaxTrailBytes {
		t.Errorf("a trail has %d links in %d bytes: %v", len(links), len(trace), err)
	}
	label := strings.Repeat("x", streams.MaxLabel)
	op := streams.Op{Path: strings.Repeat("x", streams.MaxPath), ContentType: label, Seq: label, Key: label, Producer: streams.Producer{ID: label}, Data: make([]byte, maxInline)}
	const numbers = 256
	if size := len(op.AppendTo(nil)) + numbers; size+streams.MaxTrailBytes > state.MaxBody {
		t.Errorf("an op of %d bytes would never leave its queue", size)
	}
}
