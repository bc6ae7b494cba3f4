// Package httpjson is JSON over HTTP on a [auth.Security]: how the servers of a
// cluster are asked for their views and told what to do.
package httpjson

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/lan"
	"github.com/ferrybook/mayfly/internal/base/resolve"
	"github.com/ferrybook/mayfly/internal/base/strict"
	"github.com/ferrybook/mayfly/internal/base/wary"
)

// Bounds on the JSON that either side reads.
const (
	maxRequest = 16 << 20
	maxNoBody  = 1 << 10
	maxAnswer  = 256 << 20
)

// A Problem is an RFC 9457 problem document, and the error that a [Client]
// returns for one.
type Problem struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Code   string `json:"code"`
	Detail string `json:"detail,omitempty"`
	// Instance is the address of the very thing that the problem is about, where the call has not named that.
	Instance string `json:"instance,omitempty"`
}

func (p *Problem) Error() string {
	if p.Detail == "" {
		return fmt.Sprintf("%d %s", p.Status, p.Title)
	}
	return fmt.Sprintf("%s (%d %s)", p.Detail, p.Status, p.Code)
}

// Refuse answers with a problem document.
func Refuse(w http.ResponseWriter, status int, code, detail string) {
	Problem{Status: status, Code: code, Detail: detail}.Send(w)
}

// Send answers with the problem, under the title of its status.
func (p Problem) Send(w http.ResponseWriter) {
	p.Title = http.StatusText(p.Status)
	w.Header().Set("Content-Type", "application/problem+json")
	switch p.Status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(p.Status)
	json.NewEncoder(w).Encode(p)
}

// Answer answers with v as JSON.
func Answer(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(v)
}

// Decode reads the request's JSON into v, as [strict.Unmarshal] does. If it
// cannot, it refuses the request and returns false.
func Decode(w http.ResponseWriter, r *http.Request, v any) bool {
	return readBody(w, r, maxRequest, func(body []byte) error { return strict.Unmarshal(body, v) })
}

// NoBody is Decode for a call that takes no body.
func NoBody(w http.ResponseWriter, r *http.Request) bool {
	return readBody(w, r, maxNoBody, strict.NoBody)
}

func readBody(w http.ResponseWriter, r *http.Request, limit int64, parse func([]byte) error) bool {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	if over, ok := errors.AsType[*http.MaxBytesError](err); ok {
		limit = over.Limit // its port may have a lower one
	}
	if err == errRevoked {
		RefuseToken(w)
		return false
	} else if err != nil {
		err = fmt.Errorf("the body is over %d bytes, or did not arrive whole and in time", limit)
	} else {
		err = parse(body)
	}
	if err != nil {
		Refuse(w, http.StatusBadRequest, "bad_request", err.Error())
	}
	return err == nil
}

// Authorized reports whether a request bears the link's token or, if that has none, is no other site's.
func Authorized(s auth.Security, r *http.Request) bool { return s.Admits(Bearer(r)) && !foreign(s, r) }

// Bearer returns a request's token.
func Bearer(r *http.Request) string {
	token := r.Header.Get("Authorization")
	if scheme, rest, _ := strings.Cut(token, " "); strings.EqualFold(scheme, "Bearer") {
		token = rest
	}
	return token
}

// RefuseToken answers a request that is not authorized.
func RefuseToken(w http.ResponseWriter) {
	w.Header().Set("WWW-Authenticate", "Bearer")
	Refuse(w, http.StatusUnauthorized, "unauthorized", "the bearer token is missing or wrong")
}

const (
	instanceHeader = "Mayfly-Instance"
	machineHeader  = "Mayfly-Machine" // that a call is meant for, or that has refused it as another's
)

// Guard lets through only the requests that bear the link's token, and name no
// other protocol, instance or machine.
func Guard(s auth.Security, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		grant := s.Gate().Admit(Bearer(r))
		if grant == nil {
			RefuseToken(w)
			return
		}
		if foreign(s, r) {
			Refuse(w, http.StatusForbidden, "forbidden", auth.ErrForeign.Error())
			return
		}
		// People's tools name no protocol.
		if r.Header.Get(protocolHeader) != "" && !sameProtocol(w, r) {
			return
		}
		if theirs := r.Header.Get(instanceHeader); theirs != "" && s.Instance != "" && theirs != s.Instance {
			Refuse(w, http.StatusMisdirectedRequest, "other_instance", "this server belongs to another instance of the cluster")
			return
		}
		//guard:control-call-reaches-only-its-machine false
		if meant := r.Header.Get(machineHeader); meant != "" && s.Machine != "" && meant != s.Machine {
			w.Header().Set(machineHeader, s.Machine)
			Refuse(w, http.StatusMisdirectedRequest, "another_machine", "this is "+s.Machine)
			return
		}
		serveBound(grant, next, w, r)
	})
}

// A Client calls any server on one link. It is safe for concurrent use.
type Client struct {
	pools   *pools
	http    *http.Client // which goes by those
	scheme  string
	link    auth.Security
	model   *http.Transport // of its connections, before any challenge
	repeats bool            // see Polling
	whoever bool            // see Whoever
	fleet   bool            // see NewFleetClient
	ward    *ward           // nil unless the client is one of those
}

// NewClient returns a client that presents the link's token.
func NewClient(s auth.Security) (*Client, error) {
	cfg, err := s.ClientTLS()
	if err != nil {
		return nil, err
	}
	scheme := "http://"
	if cfg != nil {
		scheme = "https://"
	}
	transport := &http.Transport{DialContext: resolve.Dialer(new(net.Dialer)), TLSClientConfig: cfg, MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Minute}
	transport.TLSHandshakeTimeout = handshakePatience
	transport.DisableCompression = true // or it would unpack a body before that is checked
	return Client{scheme: scheme, link: s}.over(transport), nil
}

// over returns the client with connections of its own, which are made like model's.
func (c Client) over(model *http.Transport) *Client {
	c.model, c.pools = model, &pools{model: model.Clone(), ward: c.ward}
	if c.link.Challenges() {
		c.pools.model.DialContext = c.challenging(model.DialContext)
	}
	c.http = &http.Client{Transport: c.pools}
	return &c
}

// Polling returns a client on the same link, with connections of its own, for calls that are frequent and
// may be repeated. It repeats one whose idle connection turns out to be broken. And it gives up
// on a silent kernel after a time, where net/http would go on for minutes after the call has ended.
func (c *Client) Polling(patience time.Duration) *Client {
	transport := c.model.Clone()
	transport.DialContext = resolve.Dialer(&net.Dialer{Timeout: patience})
	polling := *c
	polling.repeats, polling.ward = true, newWard()
	return polling.over(transport)
}

// Polite returns a client on the same link, with connections of its own, for routine calls to which silence is a safe answer.
// While a server owes it a late answer, its calls wait for that. So it asks each the less, the slower that is.
// A server whose kernel is silent too may be gone or cut off, and is tried again after kernelPatience.
func (c *Client) Polite() *Client {
	transport := c.model.Clone()
	transport.DialContext = resolve.Dialer(lan.QuietDialer(kernelPatience))
	polite := *c
	polite.ward = nil
	made := polite.over(transport)
	made.pools.polite = true
	return made
}

// kernelPatience lets a lost packet be sent again.
const kernelPatience = 2 * time.Second

// Once returns a client on the same link that keeps no connection, for rare calls of very many servers.
func (c *Client) Once() *Client {
	transport := c.model.Clone()
	transport.DisableKeepAlives = true
	return c.over(transport)
}

// Whoever returns a client on the same link, for calls that any machine at an address may answer.
func (c *Client) Whoever() *Client {
	whoever := c.Once()
	whoever.whoever = true
	return whoever
}

// Wary returns a client on the same link for a command, whose user may have left out TLS. See [wary.Transport].
func (c *Client) Wary() *Client {
	careful := *c
	careful.http = &http.Client{Transport: &wary.Transport{Base: c.pools}}
	return &careful
}

// Close drops the client's idle connections.
func (c *Client) Close() {
	if c.pools.CloseIdleConnections(); c.ward != nil {
		c.ward.close()
	}
}

// Get is Do without a request body.
func (c *Client) Get(ctx context.Context, addr, path string, out any) error {
	return c.Do(ctx, http.MethodGet, addr, path, nil, out)
}

// Do sends in to the server at addr (host:port) and decodes its answer into out.
// Either may be nil. A refusal is a [*Problem].
func (c *Client) Do(ctx context.Context, method, addr, path string, in, out any) error {
	body, encoded := in.(json.RawMessage)
	if in != nil && !encoded {
		var err error
		if body, err = json.Marshal(in); err != nil {
			return err
		}
	}
	resp, err := c.Open(ctx, method, addr, path, body)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(http.MaxBytesReader(nil, resp.Body, maxAnswer))
	if err != nil {
		return fmt.Errorf("read the answer of %s: %w", addr, err)
	}
	if resp.StatusCode/100 != 2 {
		p := &Problem{Title: http.StatusText(resp.StatusCode), Status: resp.StatusCode}
		json.Unmarshal(answer, p) // the status says enough if this fails
		return p
	}
	if out == nil {
		return nil
	}
	return json.Unmarshal(answer, out)
}

// Open makes a call whose answer need not be JSON. The caller closes its body, and believes
// none of that until it has been read to the end.
func (c *Client) Open(ctx context.Context, method, addr, path string, body []byte) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.scheme+addr+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if c.link.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.link.Token)
	}
	if c.link.Instance != "" {
		req.Header.Set(instanceHeader, c.link.Instance)
	}
	if !c.whoever {
		req.Header.Set(machineHeader, req.URL.Hostname())
	}
	//guard:broken-connection-hides-no-machine-from-look false
	if c.repeats {
		req.Header["Idempotency-Key"] = nil // which tells net/http so, and is not sent
	}
	nameProtocol(req.Header)
	sumBody(req.Header, body)
	sumHead(req.Header, requestLine(req))
	resp, err := c.send(req)
	if err != nil {
		return nil, err
	}
	if err := c.check(addr, resp); err != nil {
		resp.Body.Close()
		return nil, err
	}
	resp.Body = newCheckedBody(addr, resp.Header, resp.Body)
	return resp, nil
}

// check returns an error unless an answer's head can be believed.
func (c *Client) check(addr string, resp *http.Response) error {
	if err := checkHead(addr, resp.Header, statusLine(resp.StatusCode)); err != nil {
		return err
	}
	if other := resp.Header.Get(machineHeader); other != "" {
		return errAnotherMachine(addr, other)
	}
	if !c.fleet {
		return nil
	}
	if resp.Header.Get(protocolHeader) == "" && slices.Contains(unreadable, resp.StatusCode) {
		return fmt.Errorf("%s %w (%s)", addr, ErrUnreadable, resp.Status)
	}
	return checkProtocol(addr, resp.Header)
}

// errAnotherMachine says no more of the machine that was meant than silence does.
func errAnotherMachine(addr, other string) error {
	return &net.OpError{Op: "dial", Net: "tcp", Err: fmt.Errorf("%s leads to another machine, %.80s", addr, other)}
}

// ErrUnreadable is a fleet client's error for a request that has not arrived as HTTP, so that the answer names no protocol.
var ErrUnreadable = errors.New("cannot read the request")

// unreadable has the statuses with which net/http itself answers such a request.
var unreadable = []int{http.StatusBadRequest, http.StatusNotImplemented, http.StatusHTTPVersionNotSupported}

func (c *Client) send(req *http.Request) (*http.Response, error) {
	//guard:hung-server-is-left-few-connections true
	if c.ward == nil {
		return c.http.Do(req)
	}
	if err := c.ward.await(req.Context(), req.URL.Host); err != nil {
		return nil, fmt.Errorf("%s hangs: %w", req.URL.Host, err)
	}
	resp, err := c.http.Do(req)
	if err == nil || req.Context().Err() == nil && !os.IsTimeout(err) {
		c.ward.acquit(req.URL.Host)
	}
	return resp, err
}
