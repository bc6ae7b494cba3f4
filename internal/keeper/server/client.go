package server

import (
	"context"
	"net/http"
	"net/url"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/keeper"
)

// A Client calls keepers, by their addresses. It is safe for concurrent use.
type Client struct{ http *httpjson.Client }

// NewClient returns a client of the keepers that c reaches.
func NewClient(c *httpjson.Client) Client { return Client{c} }

// Summary returns [keeper.Keeper.Summary].
func (c Client) Summary(ctx context.Context, addr string) (s keeper.Summary, err error) {
	err = c.http.Get(ctx, addr, "/v1/summary", &s)
	return s, err
}

// View returns [keeper.Keeper.View]: of one group, or of all if name is empty.
func (c Client) View(ctx context.Context, addr, name string) (v keeper.View, err error) {
	err = c.http.Get(ctx, addr, "/v1/view?group="+url.QueryEscape(name), &v)
	return v, err
}

// Poke has the keeper read the catalog now, and not within the second.
func (c Client) Poke(ctx context.Context, addr string) error {
	return c.http.Do(ctx, http.MethodPost, addr, "/v1/poke", nil, nil)
}
