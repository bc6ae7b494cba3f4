package api

import (
	"cmp"
	"errors"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/strict"
	"github.com/ferrybook/mayfly/internal/gateway"
)

// parse returns the valid command that a request makes for an op. It may point into the request.
func parse(op ledger.Op, r *gateway.Request) (scope string, c ledger.Command, _ error) {
	c, scope = ledger.Command{Op: op, Booking: r.PathValue("booking")}, ledger.Directory
	if op == ledger.ListSailings || op == ledger.ListBookings || op == ledger.ListJourneys {
		if err := parseList(&c, &r.Query); err != nil {
			return "", c, err
		}
	}
	if op == ledger.Retire || op == ledger.Cancel { // in the query, since a proxy may drop the body of a DELETE
		if c.IfEmpty = r.Query.Text("if_empty") == "true"; r.Query.Has("if_empty") && !c.IfEmpty {
			return "", c, errors.New("if_empty must be true, or left out")
		}
	}
	if op != ledger.ListSailings {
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

func parseList(c *ledger.Command, q *strict.Query) error {
	c.From, c.Customer, c.OnlyBroken = q.Text("from"), q.Text("customer"), q.Text("broken") == "true"
	c.Count = int(min(cmp.Or(q.Number("limit"), ledger.MaxListed), ledger.MaxListed))
	for s := ledger.Held; s <= ledger.Expired; s++ {
		if q.Text("state") == s.String() {
			c.State = s
		}
	}
	switch {
	case q.Has("state") && c.State == 0:
		return errors.New("state must be held, sold, released, refunded or expired")
	case q.Has("customer") && c.Customer == "": // it would list everybody's
		return errors.New("customer is empty")
	case q.Has("broken") && !c.OnlyBroken:
		return errors.New("broken must be true, or left out")
	}
	return nil
}

func parseBody(c *ledger.Command, body []byte) error {
	switch c.Op {
	case ledger.Open:
		var b timetableBody
		err := strict.Unmarshal(body, &b)
		b.give(c)
		return err
	case ledger.Alter:
		var b struct {
			timetableBody
			Selling *bool `json:"selling"`
		}
		err := strict.Unmarshal(body, &b)
		b.give(c)
		c.Selling = given(c, ledger.GivenSelling, b.Selling)
		if err == nil && c.Given == ledger.GivenPools && len(c.Pools) == 0 {
			return errors.New("pools is empty, so there is nothing to change: to close a pool, give it the size 0")
		}
		return err
	case ledger.Hold:
		return parseHold(c, body)
	case ledger.Amend:
		return parseAmend(c, body)
	case ledger.Extend, ledger.ExtendJourney:
		var b struct {
			TTL *int64 `json:"ttl_ms"`
		}
		err := strict.Optional(body, &b)
		c.TTL = ttlOrDefault(b.TTL)
		return err
	}
	return strict.NoBody(body)
}

// given returns a member that may be absent, and notes in c if it is not.
func given[T any](c *ledger.Command, member ledger.Members, value *T) (zero T) {
	if value == nil {
		return zero
	}
	c.Given |= member
	return *value
}

type timetableBody struct {
	Seats     *int         `json:"seats"`
	Pools     *amountsBody `json:"pools"`
	DepartsAt *int64       `json:"departs_at"`
	Details   *string      `json:"details"`
}

func (b *timetableBody) give(c *ledger.Command) {
	c.Capacity, c.DepartsAt = given(c, ledger.GivenSeats, b.Seats), given(c, ledger.GivenDeparture, b.DepartsAt)
	c.Details = given(c, ledger.GivenDetails, b.Details)
	c.Pools = given(c, ledger.GivenPools, b.Pools).amounts()
}

// An amountsBody has a number for each of some pools. A null counts as absent, and not as 0.
type amountsBody map[string]*int64

func (b amountsBody) amounts() ledger.Amounts {
	amounts := map[string]int64{}
	for pool, n := range b {
		if n != nil {
			amounts[pool] = *n
		}
	}
	return ledger.AmountsOf(amounts)
}

// A stockBody is what a hold, or one leg of a journey, asks for.
type stockBody struct {
	Seats []int       `json:"seats"`
	Count *int        `json:"count"`
	Take  amountsBody `json:"take"`
}

// count returns how many of the lowest seats are asked for, or what is wrong with the whole.
func (b *stockBody) count() (int, error) {
	switch takes := len(b.Take.amounts()) > 0; {
	case b.Seats != nil && b.Count != nil, b.Seats == nil && b.Count == nil && !takes:
		return 0, errors.New("give either seats or count")
	case b.Count != nil && *b.Count == 0 && takes:
		return 0, errors.New("count is 0: leave it out for a hold with no seats")
	case b.Count != nil:
		return *b.Count, nil
	case len(b.Seats) == 0 && !takes:
		return 0, errors.New("seats is empty")
	}
	return 0, nil
}

type holdBody struct {
	stockBody
	Customer string `json:"customer"`
	TTL      *int64 `json:"ttl_ms"`
	Details  string `json:"details"`
}

// readPlain reads the commonest body, to which its texts then point. It reports whether it could.
func (b *holdBody) readPlain(body []byte) bool {
	p := strict.NewPlain(body)
	for name, more := p.Next(); more; name, more = p.Next() {
		switch name {
		case "seats":
			b.Seats = p.Numbers()
		case "count":
			b.Count = new(p.Number())
		case "customer":
			b.Customer = p.Text()
		case "ttl_ms":
			b.TTL = new(int64(p.Number()))
		case "details":
			b.Details = p.Text()
		default:
			return false
		}
	}
	return p.Whole()
}

func parseHold(c *ledger.Command, body []byte) (err error) {
	var b holdBody
	if !b.readPlain(body) {
		general := new(holdBody)
		if err := strict.Unmarshal(body, general); err != nil {
			return err
		}
		b = *general
	}
	c.Seats, c.Take, c.Customer, c.TTL, c.Details = b.Seats, b.Take.amounts(), b.Customer, ttlOrDefault(b.TTL), b.Details
	c.Count, err = b.count()
	return err
}

func parseAmend(c *ledger.Command, body []byte) error {
	var b struct {
		Seats    *[]int       `json:"seats"`
		Take     *amountsBody `json:"take"`
		Details  *string      `json:"details"`
		Revision *int64       `json:"if_revision"`
	}
	err := strict.Unmarshal(body, &b)
	c.Seats, c.Take = given(c, ledger.GivenSeats, b.Seats), given(c, ledger.GivenPools, b.Take).amounts()
	c.Details, c.Revision = given(c, ledger.GivenDetails, b.Details), given(c, ledger.GivenRevision, b.Revision)
	return err
}

func ttlOrDefault(ttl *int64) int64 {
	if ttl == nil {
		return ledger.DefaultTTL
	}
	return *ttl
}
