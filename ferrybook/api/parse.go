package api

import (
	"cmp"
	"errors"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/strict"
	"github.com/ferrybook/mayfly/internal/gateway"
)

// parse returns the valid command that a request makes for an op.
func parse(op ledger.Op, r *gateway.Request) (scope string, c ledger.Command, _ error) {
	c, scope = ledger.Command{Op: op, Booking: r.PathValue("booking")}, ledger.Directory
	if op == ledger.ListSailings {
		c.From = r.Query.Text("from")
		c.Count = int(min(cmp.Or(r.Query.Number("limit"), ledger.MaxListed), ledger.MaxListed))
	} else {
		scope = r.PathValue("sailing")
		if err := ledger.CheckName("sailing", scope); err != nil {
			return "", c, err
		}
	}
	if err := parseBody(&c, r.Body); err != nil {
		return "", c, err
	}
	return scope, c, c.Validate()
}

func parseBody(c *ledger.Command, body []byte) error {
	switch c.Op {
	case ledger.Open:
		var b struct {
			Seats int `json:"seats"`
		}
		err := strict.Unmarshal(body, &b)
		c.Capacity = b.Seats
		return err
	case ledger.Hold:
		return parseHold(c, body)
	case ledger.Extend:
		var b struct {
			TTL *int64 `json:"ttl_ms"`
		}
		err := strict.Optional(body, &b)
		c.TTL = ttlOrDefault(b.TTL)
		return err
	}
	return strict.NoBody(body)
}

func parseHold(c *ledger.Command, body []byte) error {
	var b struct {
		Seats    []int  `json:"seats"`
		Count    *int   `json:"count"`
		Customer string `json:"customer"`
		TTL      *int64 `json:"ttl_ms"`
		Details  string `json:"details"`
	}
	if err := strict.Unmarshal(body, &b); err != nil {
		return err
	}
	switch {
	case (b.Seats == nil) == (b.Count == nil):
		return errors.New("give either seats or count")
	case b.Count != nil:
		c.Count = *b.Count
	case len(b.Seats) == 0:
		return errors.New("seats is empty")
	}
	c.Seats, c.Customer, c.TTL, c.Details = b.Seats, b.Customer, ttlOrDefault(b.TTL), b.Details
	return nil
}

func ttlOrDefault(ttl *int64) int64 {
	if ttl == nil {
		return ledger.DefaultTTL
	}
	return *ttl
}
