// Command locks is a whole worker program: a lock service with leases.
//
//	go build -o bin/locks ./examples/locks
//	bin/mayfly init --data data
//	bin/mayfly up --worker bin/locks --routes 0
//	go run ./examples/locks/try data
//	curl http://127.0.0.1:8080/v1/routes/office/scopes/door/commands -H 'Idempotency-Key: 1' -d 'acquire ada 60000'
//
// Each lock is a scope. The commands are "acquire OWNER MILLISECONDS" and
// "release OWNER", and any query asks who holds it.
package main

import (
	"fmt"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/mayflylambda"
)

func main() { mayflylambda.Main(locks{}) }

type locks struct{}

// Version 2 stores when a lease began, so that no leap of the clock shortens it.
func (locks) Versions() (oldest, newest int) { return 1, 2 }

func (locks) Apply(tx mayfly.Tx, command []byte) []byte {
	var verb, owner string
	var lease uint32
	fmt.Sscan(string(command), &verb, &owner, &lease)
	switch holder := holder(tx); {
	case holder != "" && holder != owner:
		return []byte("held by " + holder)
	case verb == "acquire" && lease > 0:
		stored := fmt.Appendln(nil, owner, tx.Deadline(tx.Now()+int64(lease)))
		if tx.Version() >= 2 {
			stored = fmt.Appendln(stored, tx.Now())
		}
		tx.Put("lease", stored)
		// The index only grows, so what the lock guards can turn old owners away.
		return fmt.Append(nil, "acquired with token ", tx.Index())
	case verb == "release":
		tx.Delete("lease")
		return []byte("released")
	}
	return []byte("bad command")
}

func (locks) Query(tx mayfly.Tx, _ []byte) []byte {
	if holder := holder(tx); holder != "" {
		return []byte("held by " + holder)
	}
	return []byte("free")
}

// holder returns the owner of a lease that has not run out, if there is one.
func holder(tx mayfly.Tx) (owner string) {
	var expires, since int64
	lease, _ := tx.Get("lease")
	fmt.Sscan(string(lease), &owner, &expires, &since) // what is missing stays zero
	ends := tx.Deadline(expires)
	if tx.Version() >= 2 {
		ends = tx.DeadlineSince(since, expires)
	}
	if tx.Reached(ends) {
		return ""
	}
	return owner
}
