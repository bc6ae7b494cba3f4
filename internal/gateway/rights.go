package gateway

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/auth"
)

// guarded reports whether callers need a token.
func (g *Gateway) guarded() bool { return g.security.Token != "" }

// admit returns what the bearer of an Authorization header may do, or nil.
func (g *Gateway) admit(authorization string) *auth.Grant {
	scheme, token, _ := strings.Cut(authorization, " ")
	if g.guarded() && !strings.EqualFold(scheme, "Bearer") {
		return nil
	}
	return g.gate.Admit(token)
}

// permitted reports whether an exchange's token has the right that its endpoint needs, over what its path names.
func (x *exchange) permitted() bool {
	switch e := x.endpoint; {
	case e.Open:
		return true
	case x.route != "":
		return x.grant.Allows(e.Needs, x.route)
	case e.rest:
		return x.grant.Allows(e.Needs, x.restOfPath())
	default: // it names no one thing, or does so with a bad escape
		return x.grant.AllowsUnder(e.Needs, "") || e.Lists && x.grant.Has(e.Needs)
	}
}

// Forbidden returns the refusal of a call for which a token lacks a right.
func Forbidden(g *auth.Grant, lacks auth.Right, over string) error {
	return &Problem{Status: http.StatusForbidden, Code: "forbidden", Detail: fmt.Sprintf("the token named %s lacks the right %q for %s", g.Name, lacks, over)}
}

// GrantOf returns the rights of the caller to whom an [Endpoint.Serve] is to write.
func GrantOf(w http.ResponseWriter) *auth.Grant { return w.(*response).exchange.grant }
