//go:build ignore

// Command ways times the two Go clients for ways.sh, and checks every answer. It uses only what
// 0.2.0 had, so that it can be built against any release.
//
//	ways client GATEWAY RATE SECONDS    books through ferrybook/client
//	ways library DATA RATE SECONDS      calls examples/kv through mayfly.Client
//	ways away LISTEN SERVER ROUND-TRIP  stands before a server, and puts it that far away
//
// Customers come at random, and a wait runs from when a call was due. At a rate of 0 there is one
// customer at a time.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log"
	random "math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/ferrybook/client"
)

const (
	routes = 20
	seats  = 2000
	warmup = time.Second
)

// A customer makes two writes and a read, and reports each as it is answered.
type customer func(ctx context.Context, route string, wrote, read func())

func main() {
	if os.Args[1] == "away" {
		away(os.Args[2], os.Args[3], must(time.ParseDuration(os.Args[4])))
	}
	rate := must(strconv.ParseFloat(os.Args[3], 64))
	length := time.Duration(must(strconv.Atoi(os.Args[4]))) * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), length+30*time.Second)
	defer cancel()
	if os.Args[1] == "client" {
		run(ctx, booker(ctx, os.Args[2]), rate, length)
	} else {
		run(ctx, putter(os.Args[2]), rate, length)
	}
}

func run(ctx context.Context, c customer, rate float64, length time.Duration) {
	var (
		mu            sync.Mutex
		writes, reads []time.Duration
		all           sync.WaitGroup
	)
	zipf := random.NewZipf(random.New(random.NewPCG(random.Uint64(), 0)), 1.1, 1, routes-1)
	from := time.Now().Add(warmup)
	serve := func(due time.Time, route uint64) {
		note := func(waits *[]time.Duration) {
			now := time.Now()
			mu.Lock()
			defer mu.Unlock()
			if due.After(from) {
				*waits = append(*waits, now.Sub(due))
			}
			due = now
		}
		c(ctx, fmt.Sprint("route-", route+1), func() { note(&writes) }, func() { note(&reads) })
	}
	for due := time.Now(); due.Before(from.Add(length)); {
		if rate == 0 {
			serve(due, zipf.Uint64())
			due = time.Now()
			continue
		}
		time.Sleep(time.Until(due))
		at, route := due, zipf.Uint64()
		all.Go(func() { serve(at, route) })
		due = due.Add(time.Duration(random.ExpFloat64() * 2 / rate * float64(time.Second)))
	}
	all.Wait()
	fmt.Println(quantile(writes, 0.5), quantile(writes, 0.99), quantile(reads, 0.5))
}

func quantile(waits []time.Duration, q float64) string {
	slices.Sort(waits)
	return fmt.Sprintf("%.1f", waits[int(q*float64(len(waits)))].Seconds()*1000)
}

// booker holds a seat, buys it, and reads the booking.
func booker(ctx context.Context, gateway string) customer {
	c := must(client.New(client.Config{Gateways: []string{gateway}}))
	var (
		mu     sync.Mutex
		taken  = map[string]int{}
		prefix = rand.Text()
	)
	sailing := func(route string, n int) client.Sailing { return c.Route(route).Sailing(fmt.Sprint(prefix, n)) }
	var opening sync.WaitGroup
	for i := range routes * 4 {
		opening.Go(func() { must(sailing(fmt.Sprint("route-", i/4+1), i%4).Open(ctx, seats)) })
	}
	opening.Wait()
	return func(ctx context.Context, route string, wrote, read func()) {
		mu.Lock()
		n := taken[route]
		taken[route]++
		mu.Unlock()
		s, hold := sailing(route, n%4), client.Hold{Seats: []int{n/4 + 1}, Customer: rand.Text(), Details: details()}
		check := func(b client.Booking, state client.State) {
			if b.State != state || b.Customer != hold.Customer || b.Details != hold.Details || !slices.Equal(b.Seats, hold.Seats) {
				log.Fatalf("wrong answer: %+v is not %s for %+v", b, state, hold)
			}
		}
		held := must(s.Hold(ctx, hold))
		wrote()
		check(held, "held")
		check(must(s.Sell(ctx, held.Name)), "sold")
		wrote()
		check(must(s.Booking(ctx, held.Name)), "sold")
		read()
	}
}

// putter creates a key, swaps its value, and reads it.
func putter(data string) customer {
	c := must(mayfly.Dial(data))
	return func(ctx context.Context, route string, wrote, read func()) {
		var got struct {
			Error, Value string
			Version      uint64
		}
		key, value := rand.Text(), ""
		scope := key[:1]
		for range 2 {
			value = details()
			r := must(c.Write(ctx, route, scope, "", fmt.Appendf(nil, `{"op":"put","key":%q,"value":%q,"if_version":%d}`, key, value, got.Version)))
			wrote()
			if json.Unmarshal(r.Answer, &got) != nil || got.Error != "" || got.Version != r.Index {
				log.Fatalf("wrong answer to a put at %d: %s", r.Index, r.Answer)
			}
		}
		version := got.Version
		r := must(c.Read(ctx, route, scope, fmt.Appendf(nil, `{"op":"get","key":%q}`, key)))
		read()
		if json.Unmarshal(r.Answer, &got) != nil || got.Version != version || got.Value != value {
			log.Fatalf("wrong answer to a get of version %d: %s", version, r.Answer)
		}
	}
}

func details() string {
	var text strings.Builder
	for range random.IntN(20) {
		text.WriteString(rand.Text())
	}
	return text.String()
}

func away(listen, server string, roundTrip time.Duration) {
	l := must(net.Listen("tcp", listen))
	for {
		near, far := must(l.Accept()), must(net.Dial("tcp", server))
		go delay(far, near, roundTrip/2)
		go delay(near, far, roundTrip/2)
	}
}

func delay(to, from net.Conn, by time.Duration) {
	type packet struct {
		due  time.Time
		data []byte
	}
	packets := make(chan packet, 4096)
	go func() {
		defer to.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	defer close(packets)
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		packets <- packet{time.Now().Add(by), slices.Clone(buffer[:n])}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
