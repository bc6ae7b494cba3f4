package gateway

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// tagged reports whether the call is a read whose answer has an ETag.
func (c *call) tagged() bool { return c.endpoint.Method == http.MethodGet }

// renderRead renders a read's outcome with its ETag. Callers who have shared a read share this work too.
func (g *Gateway) renderRead(c *call, o state.Outcome, out *Reply) error {
	if len(o.Answer) == 0 {
		return out.renderTagged(c, o)
	}
	m := &g.savedTails[uint64(c.to.ID)%uint64(len(g.savedTails))]
	m.Lock()
	defer m.Unlock()
	again := m.answer == &o.Answer[0] && m.index == o.Index && m.endpoint == c.endpoint
	if again && m.reply.status != 0 {
		out.copy(&m.reply)
		return nil
	}
	m.answer, m.index, m.endpoint, m.reply.status = &o.Answer[0], o.Index, c.endpoint, 0
	err := out.renderTagged(c, o)
	if again && err == nil { // and no sooner, since most reads have one caller
		m.reply.copy(out)
	}
	return err
}

// A saved tail is the latest read of some routes. The group client gives the same bytes to all who share a read, and to nobody else.
type savedTail struct {
	sync.Mutex
	answer   *byte
	index    uint64
	endpoint *Endpoint
	reply    Reply
}

// renderTagged gives a good answer an ETag. That is a hash of all but its index and time, which
// every write on the route moves. So it is weak, and stays the same for as long as what was read does.
func (r *Reply) renderTagged(c *call, o state.Outcome) error {
	if err := c.render(r, c.command, o); err != nil || r.status != http.StatusOK {
		return err
	}
	rest := r.json[r.placed:]
	if place := r.json[min(1, r.placed):r.placed]; len(place) > 0 && bytes.Contains(rest, place) { // each item of a list has them too
		rest = bytes.ReplaceAll(rest, place, nil)
	}
	sum := sha256.Sum256(rest)
	tag := base64.RawURLEncoding.AppendEncode(append(make([]byte, 0, 32), `W/"`...), sum[:15])
	r.tag = r.keep(string(append(tag, '"')))
	r.Header("etag", r.tag)
	return nil
}

// spare makes the answer a 304, if the client has named its ETag. The route has been read all the same.
func (r *Reply) spare(ifNoneMatch string, o state.Outcome) {
	if r.tag == "" || ifNoneMatch != "*" && !strings.Contains(ifNoneMatch, r.tag[len("W/"):]) {
		return
	}
	r.status, r.json = http.StatusNotModified, r.json[:0]
	r.Header("mayfly-index", strconv.FormatUint(o.Index, 10))
	r.Header("mayfly-at", strconv.FormatInt(o.At, 10))
}
