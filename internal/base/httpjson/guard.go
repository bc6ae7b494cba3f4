package httpjson

import (
	"errors"
	"io"
	"net/http"

	"github.com/ferrybook/mayfly/internal/base/auth"
)

// SourceOf returns where a request says that it comes from.
func SourceOf(r *http.Request) auth.Source {
	return auth.Source{Host: r.Host, Origin: r.Header.Get("Origin"), Site: r.Header.Get("Sec-Fetch-Site")}
}

var crossOrigin http.CrossOriginProtection

// foreign reports whether a port has no token, and a request may be another site's. Only the port's own pages may change anything.
func foreign(s auth.Security, r *http.Request) bool {
	return s.Token == "" && (!SourceOf(r).Local() || crossOrigin.Check(r) != nil)
}

// serveBound serves a call under a grant. Once that is revoked a read ends, and a change whose body has yet to end is not begun.
func serveBound(grant *auth.Grant, next http.Handler, w http.ResponseWriter, r *http.Request) {
	ctx := r.Context()
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		var cancel func()
		ctx, cancel = grant.Bound(ctx)
		defer cancel()
	}
	r = r.WithContext(ctx)
	r.Body = boundBody{r.Body, grant}
	next.ServeHTTP(w, r)
}

var errRevoked = errors.New("the token has been revoked")

type boundBody struct {
	io.ReadCloser
	grant *auth.Grant
}

func (b boundBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if !b.grant.Valid() {
		return 0, errRevoked
	}
	return n, err
}
