// Command bank is a whole worker program: accounts that pay each other, across groups.
//
//	go build -o bin/bank ./examples/bank
//	bin/mayfly init --data data
//	bin/mayfly up --worker bin/bank --routes 2
//	curl http://127.0.0.1:8080/v1/routes/route-1/scopes/ada/commands -H 'Idempotency-Key: 1' -d 'deposit 100'
//	curl http://127.0.0.1:8080/v1/routes/route-1/scopes/ada/commands -H 'Idempotency-Key: 2' -d 'pay 30 route-2 bob'
//
// Each account is a scope, and any query asks for its balance. A group's name must not be used twice.
package main

import (
	"fmt"
	"strings"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/mayflylambda"
)

func main() { mayflylambda.Main(bank{}) }

type bank struct{}

func (bank) Apply(tx mayfly.Tx, command []byte) []byte {
	if from, isMessage := tx.Sender(); isMessage {
		return reconcile(tx, from, command).statement()
	}
	if rest, isTimer := strings.CutPrefix(string(command), goOn); isTimer {
		group, from, _ := strings.Cut(rest, " ")
		compare(tx, group, from)
		return nil
	}
	var verb string
	var amount uint32
	var to mayfly.Address
	n, _ := fmt.Sscan(string(command), &verb, &amount, &to.Group, &to.Scope)
	switch {
	case verb == "deposit" && n == 2:
		credit(tx, int64(amount))
	case verb != "pay" || n != 4:
		return []byte("bad command")
	case balance(tx) < int64(amount):
		return []byte("not enough money")
	default:
		b := open(tx, to)
		b.paid += int64(amount)
		credit(tx, -int64(amount))
		b.save(tx)
		b.send(tx)
	}
	return []byte("done")
}

func (bank) Query(tx mayfly.Tx, _ []byte) []byte { return fmt.Append(nil, balance(tx)) }

// Replied takes back what an account that does not exist has never confirmed.
func (bank) Replied(tx mayfly.Tx, _ string, _ []byte, r mayfly.Reply) {
	if r.Err == nil {
		reconcile(tx, r.From, r.Answer)
		return
	}
	b := open(tx, r.From)
	credit(tx, b.paid-b.confirmed)
	b.paid = b.confirmed
	b.save(tx)
}

// Recheck compares books after a restore, so that no money is made or lost between two accounts.
func (bank) Recheck(tx mayfly.Tx, group string) { compare(tx, group, "") }

const goOn, mostMessages = "compare ", 64 // a timer's command, and what one command may send

// compare sends a statement of each book with a group, or with "" any, from a key on.
func compare(tx mayfly.Tx, group, from string) {
	prefix, sent := books, 0
	if group != "" {
		prefix += group + " "
	}
	for key := range tx.Scan(max(from, prefix)) {
		if !strings.HasPrefix(key, prefix) {
			return
		}
		if sent++; sent > mostMessages {
			tx.SetTimer(goOn+group, tx.Now(), []byte(goOn+group+" "+key))
			return
		}
		var with mayfly.Address
		with.Group, with.Scope, _ = strings.Cut(key[len(books):], " ")
		open(tx, with).send(tx)
	}
}

// A book is all that has passed between this account and another. Totals only rise, so they can be sent any number of times.
type book struct {
	with                      mayfly.Address
	paid, confirmed, received int64
}

const books = "book/" // after the only other key

func (b book) key() string { return books + b.with.Group + " " + b.with.Scope }

func open(tx mayfly.Tx, with mayfly.Address) book {
	b := book{with: with}
	stored, _ := tx.Get(b.key())
	fmt.Sscan(string(stored), &b.paid, &b.confirmed, &b.received)
	return b
}

func (b book) save(tx mayfly.Tx) { tx.Put(b.key(), fmt.Appendln(nil, b.paid, b.confirmed, b.received)) }
func (b book) statement() []byte { return fmt.Append(nil, b.paid, b.received) }
func (b book) send(tx mayfly.Tx) { tx.Send(b.with.Group, b.with, b.statement(), 0) }

// reconcile takes in another account's statement.
func reconcile(tx mayfly.Tx, with mayfly.Address, statement []byte) book {
	var theyPaid, theyReceived int64
	fmt.Sscan(string(statement), &theyPaid, &theyReceived)
	b := open(tx, with)
	credit(tx, max(theyPaid-b.received, 0)-max(theyReceived-b.paid, 0))
	b.received, b.paid, b.confirmed = max(b.received, theyPaid), max(b.paid, theyReceived), max(b.confirmed, theyReceived)
	b.save(tx)
	return b
}

func balance(tx mayfly.Tx) (sum int64) {
	stored, _ := tx.Get("balance")
	fmt.Sscan(string(stored), &sum)
	return sum
}

func credit(tx mayfly.Tx, amount int64) { tx.Put("balance", fmt.Append(nil, balance(tx)+amount)) }
