package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

func Example() {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	c, err := client.New(client.Config{Gateways: []string{gatewayURL(ctx)}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	morning := c.Route("route-1").Sailing("morning")
	if _, err := morning.Open(ctx, 8); err != nil {
		log.Fatal(err)
	}
	b, err := morning.Hold(ctx, client.Hold{Seats: []int{3, 4}, Customer: "ada", TTL: 5 * time.Minute})
	if err != nil {
		log.Fatal(err)
	}
	if b, err = morning.Sell(ctx, b.Name); err != nil {
		log.Fatal(err)
	}
	fmt.Println(b.State, b.Seats)

	_, err = morning.Hold(ctx, client.Hold{Seats: []int{4}, Customer: "bob"})
	if errors.Is(err, client.ErrSeatTaken) {
		m, _ := morning.Seats(ctx)
		fmt.Println("pick another:", m.Map)
	}
	// Output:
	// sold [3 4]
	// pick another: ..SS....
}

// A key made from the order's number holds its seats once, however often the
// order is processed.
func ExampleWithKey() {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	c, _ := client.New(client.Config{Gateways: []string{gatewayURL(ctx)}})
	defer c.Close()
	morning := c.Route("route-1").Sailing("morning")
	morning.Open(ctx, 8)

	for range 2 {
		b, err := morning.Hold(ctx, client.Hold{Count: 2, Customer: "ada"}, client.WithKey("order-1138-hold"))
		fmt.Println(b.Seats, err)
	}
	// Output:
	// [1 2] <nil>
	// [1 2] <nil>
}

func ExampleRoute_Follow() {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	c, _ := client.New(client.Config{Gateways: []string{gatewayURL(ctx)}})
	defer c.Close()
	route := c.Route("route-1")
	go func() {
		route.Sailing("morning").Open(ctx, 1)
		route.Sailing("morning").Hold(ctx, client.Hold{Count: 1, Customer: "ada"})
		route.Sailing("morning").Hold(ctx, client.Hold{Count: 1, Customer: "bob"})
	}()

	for e, err := range route.Follow(ctx, 1) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(e.Op, e.Status, e.Seats)
		if e.Code == client.ErrSoldOut {
			break
		}
	}
	// Output:
	// open 201 []
	// hold 201 [1]
	// hold 409 []
}
