package mayfly_test

import (
	"context"
	"fmt"
	"log"
	"strconv"
	"time"

	"github.com/ferrybook/mayfly"
)

// A counter hands out the numbers 1, 2, 3 and so on in each scope.
type counter struct{}

func (c counter) Apply(tx mayfly.Tx, _ []byte) []byte {
	last, _ := strconv.Atoi(string(c.Query(tx, nil)))
	next := []byte(strconv.Itoa(last + 1))
	tx.Put("last", next)
	return next
}

func (counter) Query(tx mayfly.Tx, _ []byte) []byte {
	last, _ := tx.Get("last")
	return last
}

// A worker program is a machine and a main of one line.
func Example() {
	mayfly.Main(counter{})
}

// Invoice numbers with no gaps and no repeats: the order's name is the ID, so
// the order gets the same number however often this is run.
func ExampleClient_Write() {
	c, err := mayfly.Dial("data")
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()

	if err := c.Create(ctx, "invoices"); err != nil {
		log.Fatal(err)
	}
	r, err := c.Write(ctx, "invoices", "2027", "order-4711", nil)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("invoice 2027-%s\n", r.Answer)
}
