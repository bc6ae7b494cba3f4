package streamapi

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/streams"
)

// A Listing is one page of the list of streams.
type Listing struct {
	Streams []Listed `json:"streams"`
	Next    string   `json:"next,omitempty"` // what to give as after, if there may be more
}

// Listed is a stream in a [Listing].
type Listed struct {
	Path        string `json:"path"`
	ContentType string `json:"content_type"`
	FirstOffset string `json:"first_offset"`
	NextOffset  string `json:"next_offset"`
	Bytes       uint64 `json:"bytes"`
	Closed      bool   `json:"closed"`
	TTL         *int64 `json:"ttl,omitempty"` // seconds
	ExpiresAt   string `json:"expires_at,omitempty"`
}

func (x exchange) parseList() (streams.Query, error) {
	q := streams.Query{Kind: streams.List, Limit: streams.MaxListed}
	params, err := x.parameters("prefix", "after", "limit")
	if err != nil {
		return q, err
	}
	for name, values := range params {
		switch value := values[0]; {
		case len(value) > streams.MaxPath || !utf8.ValidString(value):
			return q, badRequest("a parameter is at most %d bytes of UTF-8", streams.MaxPath)
		case name == "prefix":
			q.Path = value
		case name == "after":
			q.After = value
		case name == "limit":
			if q.Limit, err = strconv.ParseUint(value, 10, 64); err != nil || q.Limit < 1 || q.Limit > streams.MaxListed {
				return q, badRequest("limit must be from 1 to %d", streams.MaxListed)
			}
		default:
			return q, badRequest("there is no parameter %.40q, only prefix, after and limit", name)
		}
	}
	return q, nil
}

// list merges the groups' lists, as far as all of them reach.
func (x exchange) list() error {
	q, err := x.parseList()
	if err != nil {
		return err
	}
	//guard:listing-stays-within-tokens-prefix false
	if !x.grant.AllowsUnder(auth.StreamRead, q.Path) {
		return gateway.Forbidden(x.grant, auth.StreamRead, "all of this list: give a prefix that it may read")
	}
	ctx, cancel := x.context()
	defer cancel()
	var answers [streams.Groups]streams.Answer
	var asking errgroup.Group
	for i := range answers {
		asking.Go(func() (err error) {
			answers[i], _, err = x.groups[i].ask(ctx, q)
			return err
		})
	}
	if err := asking.Wait(); err != nil && err != errNoGroup {
		return err
	}
	var entries []streams.Entry
	var listing Listing
	for _, a := range answers {
		if entries = append(entries, a.Entries...); a.Reached != "" && (listing.Next == "" || a.Reached < listing.Next) {
			listing.Next = a.Reached
		}
	}
	slices.SortFunc(entries, func(a, b streams.Entry) int { return strings.Compare(a.Path, b.Path) })
	for i, e := range entries {
		if listing.Next != "" && e.Path > listing.Next {
			break
		}
		if i == int(q.Limit) {
			listing.Next = entries[i-1].Path
			break
		}
		listing.Streams = append(listing.Streams, listed(e))
	}
	x.set("Content-Type", jsonType)
	x.set("Cache-Control", "no-store")
	body, _ := json.Marshal(listing, jsontext.AllowInvalidUTF8(true)) // a header need not be UTF-8
	x.w.WriteHeader(http.StatusOK)
	x.w.Write(append(body, '\n'))
	return nil
}

func listed(e streams.Entry) Listed {
	h := e.Head
	l := Listed{
		Path: e.Path, ContentType: h.ContentType, FirstOffset: h.Place(h.First).String(), NextOffset: h.Place(h.Tail).String(),
		Bytes: h.Tail.Position - h.First.Position, Closed: h.Closed,
	}
	switch h.Expiry.Kind {
	case streams.Sliding:
		l.TTL = new(h.Expiry.Millis / 1000)
	case streams.Fixed:
		l.ExpiresAt = timeOf(h.Expiry)
	}
	return l
}
