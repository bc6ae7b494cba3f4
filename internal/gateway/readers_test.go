package gateway

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
)

// An oddRequest is sent byte for byte, with no client's checks.
type oddRequest struct {
	line   string   // a method and a target
	fields []string // each a name in lower case, a colon and a value
	body   string
}

func odd(line, body string, fields ...string) oddRequest { return oddRequest{line, fields, body} }

// with adds a header, unless the request has one of that name.
func (r oddRequest) with(name, value string) oddRequest {
	if !slices.ContainsFunc(r.fields, func(f string) bool { return strings.HasPrefix(f, name+":") }) {
		r.fields = append([]string{name + ":" + value}, r.fields...)
	}
	return r
}

// comparableAnswer returns all of an answer that does not depend on the time, or on how it is framed.
func comparableAnswer(status int, h http.Header, body []byte) string {
	if id := h.Get("X-Request-Id"); id != "" && !strings.Contains(id, "mine") {
		h.Set("X-Request-Id", "made")
	}
	for _, name := range []string{"Date", "Server-Timing", "Mayfly-At"} {
		if h[name] != nil {
			h[name] = nil
		}
	}
	if h.Del("Connection"); h.Get("Content-Length") == strconv.Itoa(len(body)) {
		h.Del("Content-Length")
	}
	return fmt.Sprintf("%d %s %v", status, bytes.TrimSpace(body), h)
}

func (r oddRequest) byHTTP1(conn net.Conn) string {
	go io.WriteString(conn, r.line+" HTTP/1.1\r\n"+strings.Join(r.fields, "\r\n")+"\r\n\r\n"+r.body)
	for answers := bufio.NewReader(conn); ; {
		resp, err := http.ReadResponse(answers, &http.Request{Method: strings.Fields(r.line)[0]})
		if err != nil {
			return err.Error()
		}
		if body, _ := io.ReadAll(resp.Body); resp.StatusCode >= 200 {
			return comparableAnswer(resp.StatusCode, resp.Header, body)
		}
	}
}

func (r oddRequest) byHTTP2(conn net.Conn) string {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	method, target, _ := strings.Cut(r.line, " ")
	encoder.WriteField(hpack.HeaderField{Name: ":method", Value: method})
	encoder.WriteField(hpack.HeaderField{Name: ":scheme", Value: "http"})
	encoder.WriteField(hpack.HeaderField{Name: ":path", Value: target})
	host := slices.IndexFunc(r.fields, func(f string) bool { return strings.HasPrefix(f, "host:") })
	encoder.WriteField(hpack.HeaderField{Name: ":authority", Value: r.fields[host][len("host:"):]})
	for i, f := range r.fields {
		if name, value, _ := strings.Cut(f, ":"); i != host {
			encoder.WriteField(hpack.HeaderField{Name: name, Value: value})
		}
	}
	sent := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(sent, conn)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
	framer.WriteWindowUpdate(0, 1<<20)
	framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true})
	for part := range slices.Chunk([]byte(r.body), 16<<10) {
		framer.WriteData(1, false, part)
	}
	framer.WriteData(1, true, nil)
	go sent.WriteTo(conn)
	status, header, body := 0, http.Header{}, []byte(nil)
	for ended := false; !ended; {
		f, err := framer.ReadFrame()
		if err != nil {
			return err.Error()
		}
		switch f := f.(type) {
		case *http2.MetaHeadersFrame:
			status, _ = strconv.Atoi(f.PseudoValue("status"))
			for _, field := range f.RegularFields() {
				header.Add(field.Name, field.Value)
			}
			ended = f.StreamEnded()
		case *http2.DataFrame:
			body, ended = append(body, f.Data()...), f.StreamEnded()
		case *http2.RSTStreamFrame:
			return f.ErrCode.String()
		}
	}
	return comparableAnswer(status, header, body)
}

func oddRequests() (all []oddRequest) {
	const sailing, fresh, seats = "/v1/routes/r/sailings/s", "/v1/routes/r/sailings/new", `{"seats":5}`
	for _, method := range []string{"GET", "HEAD", "PUT", "POST", "DELETE", "OPTIONS", "PATCH", "get", "G(T"} {
		for _, target := range []string{sailing, fresh, "/readyz", "/openapi.json", "/v1/routes/r/log", "/v1/echo/a", "/nothing"} {
			all = append(all, odd(method+" "+target, ""), odd(method+" "+target, seats))
		}
	}
	for _, base := range []string{sailing, "/v1/echo/a", "/v1/routes/r/log", "/readyz"} {
		for _, end := range []string{
			"/", "//", "/.", "/../s", "?", "??", "?x", "?from=1&from=2", "?from=%31", "?from=%zz", "?a;b", "?a=b c", "?u=http://h/", "#f", "?from=1#f",
			"%", "%zz", "%00", "%2Fb|c", "%25", "%2f", "|", `\`, `"`, "{}", ";p", "é", "%C3%A9", "\xff", " b", "\tb", "+", ":", "*",
		} {
			all = append(all, odd("GET "+base+end, ""))
		}
		all = append(all, odd("GET /"+base, ""), odd("GET "+base[1:], ""), odd("GET /%76"+base[2:], ""))
	}
	all = append(all, odd("OPTIONS *", ""), odd("GET /v1/routes/%72/sailings/%73", ""))
	for _, fields := range [][]string{
		{"idempotency-key:"}, {"idempotency-key: k "}, {"idempotency-key:\tk\t"}, {"idempotency-key:k", "idempotency-key:k"}, {"idempotency-key:é"}, {"idempotency-key:a b"},
		{"authorization:"}, {"authorization:bearer secret"}, {"authorization: Bearer  secret "}, {"authorization:Bearer\tsecret"}, {"authorization:Bearer wrong"},
		{"authorization:Bearer secret", "authorization:Bearer wrong"}, {"authorization:Bearer wrong", "authorization:Bearer secret"}, {"authorization:", "authorization:Bearer secret"},
		{"host:other.test"}, {"host:LOCALHOST:80"}, {"host:[::1]:80"}, {"host:"}, {"host:a b"}, {"host:u@localhost"},
		{"origin:http://other.test"}, {"origin:null"}, {"origin:"}, {"origin: http://localhost "},
		{"origin:http://other.test", "origin:http://localhost"}, {"origin:http://localhost", "origin:http://other.test"}, {"origin:", "origin:http://other.test"},
		{"sec-fetch-site:cross-site"}, {"sec-fetch-site:cross-site "}, {"sec-fetch-site:cross-site", "sec-fetch-site:none"},
		{"x-request-id:mine"}, {"x-request-id: mine "}, {"x-request-id:mine-1", "x-request-id:mine-2"}, {"x-request-id:mine é"}, {"x-request-id:" + strings.Repeat("mine", 50)},
		{"if-none-match:*"}, {"if-none-match:* "}, {"if-none-match:"}, {`if-none-match:"a"`, "if-none-match:*"}, {"if-match:*"}, {"if-match:"}, {"if-unmodified-since:x"}, {"if-modified-since:x"},
		{"accept:text/event-stream;q=0"}, {"accept:text/html", "accept:*/*"}, {"accept-encoding:gzip"}, {"range:bytes=0-1"}, {"last-event-id:x"},
		{"expect:100-continue"}, {"expect:100-Continue"}, {"expect:more"}, {"te:trailers"}, {"trailer:x"}, {"content-type:"}, {"content-encoding:gzip"},
		{"cookie:a=b", "cookie:c=d"}, {"x:"}, {"x:\xff"}, {"x_y:z"}, {"x:" + strings.Repeat("y", 7000)}, {"x:" + strings.Repeat("y", 9000)},
	} {
		all = append(all, odd("GET "+sailing, "", fields...), odd("PUT "+fresh, seats, fields...), odd("PUT /v1/echo/a", seats, fields...), odd("HEAD /readyz", "", fields...))
	}
	for _, body := range []string{"\ufeff" + seats, seats + "\r\n", "\xff", seats + strings.Repeat(" ", maxBody-len(seats)), seats + strings.Repeat(" ", maxBody)} {
		all = append(all, odd("PUT "+fresh, body), odd("PUT /v1/echo/a", body), odd("PUT /nothing", body), odd("PUT "+fresh, body, "authorization:Bearer wrong"))
	}
	const events = "accept:text/event-stream"
	return append(all, odd("GET /v1/routes/r/log", "", events, "last-event-id:x", "last-event-id:1"), odd("GET "+fresh, "", "accept:text/html", events))
}

// A request is read by the plain path, by net/http or by the HTTP/2 server, and that must make no difference.
func TestAllThreeReadersOfHTTPAnswerAlike(t *testing.T) {
	t.Parallel()
	echo := func(_ *Gateway, w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("Content-Type", "text/plain")
		fmt.Fprintf(w, "%q %d", []any{r.Host, r.PathValue("name"), r.URL.Path, r.URL.RawQuery, r.Header["Idempotency-Key"], r.Header["Content-Type"]}, len(body))
	}
	endpoints := slices.Clone(Bookings)
	for _, method := range []string{"GET", "PUT"} {
		endpoints = append(endpoints, Endpoint{Name: "echo" + method, Method: method, Path: "/v1/echo/{name...}", Serve: echo, ForPages: true})
	}
	answer := func(token string, send func(net.Conn) string, netHTTP bool) (text string) {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			backend := backendOf(ledgertest.New("r"))
			direct(New(Bookings, backend, auth.Security{}, Limits{}), "PUT", "r/sailings/s", "open", `{"seats":5}`)
			g := New(endpoints, backend, auth.Security{Token: token}, Limits{})
			ours, theirs := net.Pipe()
			defer ours.Close()
			if c := g.newConn(theirs, g.connections.Admit(theirs)); netHTTP {
				go g.serveHTTP1(c)
			} else {
				go g.serveConn(t.Context(), c)
			}
			ours.SetDeadline(time.Now().Add(time.Minute))
			text = send(ours)
		})
		return text
	}
	statuses := map[string]bool{}
	for _, token := range []string{"", "secret"} {
		for _, sent := range oddRequests() {
			r := sent.with("idempotency-key", "k").with("authorization", "Bearer secret").with("host", "localhost").with("content-length", strconv.Itoa(len(sent.body)))
			want := answer(token, r.byHTTP1, true)
			statuses[want[:3]] = true
			for reader, got := range map[string]string{"the plain path": answer(token, r.byHTTP1, false), "HTTP/2": answer(token, r.byHTTP2, false)} {
				if got != want {
					t.Errorf("%.60q with the token %q:\nby %s: %.500s\nby net/http: %.500s", sent, token, reader, got, want)
				}
			}
		}
	}
	for _, status := range strings.Fields("200 201 304 400 401 403 404 405 409 413") {
		if !statuses[status] {
			t.Errorf("no request got %s", status)
		}
	}
}
