// Package apitest calls the booking API in tests, and holds every answer to the OpenAPI document.
package apitest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/ferrybook/mayfly/ferrybook/api/openapi"
)

// NewClient returns a client of HTTP/1.1, or of HTTP/2 without TLS.
func NewClient(t testing.TB, http2 bool) *http.Client {
	var p http.Protocols
	p.SetHTTP1(!http2)
	p.SetUnencryptedHTTP2(http2)
	c := &http.Client{Transport: &http.Transport{Protocols: &p, MaxIdleConnsPerHost: 1000}}
	t.Cleanup(c.CloseIdleConnections)
	return c
}

// Document returns the OpenAPI document.
var Document = sync.OnceValue(func() *openapi3.T {
	doc, err := openapi3.NewLoader().LoadFromData(openapi.JSON)
	if err == nil {
		err = doc.Validate(context.Background())
	}
	if err != nil {
		panic(err)
	}
	return doc
})

// pathItem returns the part of the document that describes a request, or nil.
func pathItem(req *http.Request) *openapi3.PathItem {
	fits := func(want, got string) bool { return want == got || strings.HasPrefix(want, "{") && got != "" }
	for path, item := range Document().Paths.Map() {
		if slices.EqualFunc(strings.Split(path, "/"), strings.Split(req.URL.EscapedPath(), "/"), fits) && item.Operations()[req.Method] != nil {
			return item
		}
	}
	return nil
}

// Conform checks an answer against the OpenAPI document, and the request too if
// it succeeded with a body.
func Conform(t testing.TB, req *http.Request, sent string, status int, header http.Header, body []byte) {
	t.Helper()
	item := pathItem(req)
	if item == nil {
		var v any
		json.Unmarshal(body, &v)
		err := Document().Components.Schemas["Problem"].Value.VisitJSON(v)
		if err != nil || header.Get("Content-Type") != "application/problem+json" {
			t.Errorf("%s %s: %s is not a problem document: %v", req.Method, req.URL, body, err)
		}
		return
	}
	route := &routers.Route{Spec: Document(), PathItem: item, Method: req.Method, Operation: item.GetOperation(req.Method)}
	in := &openapi3filter.RequestValidationInput{Request: req, Route: route}
	err := openapi3filter.ValidateResponse(context.Background(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: in, Status: status, Header: header, Body: io.NopCloser(bytes.NewReader(body)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	})
	if want := route.Operation.RequestBody; err == nil && status < 300 && want != nil && sent != "" {
		req.Body = io.NopCloser(strings.NewReader(strings.TrimPrefix(sent, "\ufeff"))) // the validator takes no byte-order mark
		req.Header.Set("Content-Type", "application/json")
		err = openapi3filter.ValidateRequestBody(context.Background(), in, want.Value)
	}
	if err != nil {
		t.Errorf("%s %s: %d %s departs from openapi.json: %v", req.Method, req.URL, status, body, err)
	}
}

// A Caller makes requests, and checks every answer against the document.
type Caller struct {
	t             testing.TB
	Client        *http.Client
	Base          string
	Authorization string
}

// NewCaller returns a caller of the gateway at addr.
func NewCaller(t testing.TB, addr string, http2 bool) *Caller {
	return &Caller{t: t, Client: NewClient(t, http2), Base: "http://" + addr}
}

// Call sends "METHOD PATH KEY BODY", where the last two are optional. A path that
// does not start with a slash is under route r.
func (c *Caller) Call(line string) (status int, header http.Header, body []byte) {
	c.t.Helper()
	words := append(strings.SplitN(line, " ", 4), "", "")
	path := words[1]
	if !strings.HasPrefix(path, "/") {
		path = "/v1/routes/r/" + path
	}
	req, _ := http.NewRequest(words[0], c.Base+path, strings.NewReader(words[3]))
	if words[2] != "" {
		req.Header.Set("Idempotency-Key", words[2])
	}
	if c.Authorization != "" {
		req.Header.Set("Authorization", c.Authorization)
	}
	resp, err := c.Client.Do(req)
	if err != nil {
		c.t.Errorf("%.200s: %v", line, err)
		return 0, nil, nil
	}
	defer resp.Body.Close()
	body, _ = io.ReadAll(resp.Body)
	Conform(c.t, req, words[3], resp.StatusCode, resp.Header, body)
	return resp.StatusCode, resp.Header, body
}

// Expect calls, and requires a status and a problem's code.
func (c *Caller) Expect(line string, status int, code string) http.Header {
	c.t.Helper()
	got, header, body := c.Call(line)
	if got != status || code != "" && !bytes.Contains(body, fmt.Appendf(nil, `"code":%q`, code)) {
		c.t.Errorf("%.200s\n got %d %s\nwant %d %s", line, got, body, status, code)
	}
	return header
}
