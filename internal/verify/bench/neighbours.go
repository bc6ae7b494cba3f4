package bench

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

const (
	// A batch job books on the quietest route, over connections of its own.
	batchSize  = 2000
	batchEvery = 2 * time.Second
	besideRate = 100 // writes a second by that route's other customers

	exporters = 300
	// readerCores is how many of them parse a page at once, so that they leave the generator time for the customers.
	readerCores = 2
)

// prepareNeighbours returns the steps that start the batch route's customers, and then their neighbours.
func (l *Load) prepareNeighbours() (before, during func(context.Context) error, err error) {
	if l.Part.Of > 1 {
		return nil, nil, errors.New("the neighbours have one generator")
	}
	r := l.routes[len(l.routes)-1]
	l.popularity.dropLast()
	before = func(context.Context) error {
		l.flow(l.dice(diceOfSale), l.Elapsed(), func(time.Duration) float64 { return besideRate }, func(due time.Duration) {
			l.arrive(arrival{due, r, series.Beside, 0})
		})
		return nil
	}
	during = func(context.Context) error {
		l.flows.Go(func() {
			for due := l.Elapsed(); Sleep(l.arriving, due-l.Elapsed()) == nil; due += batchEvery {
				for range batchSize {
					l.arrive(arrival{due, r, series.Batch, int(due / batchEvery)})
				}
			}
		})
		parsing := make(chan struct{}, readerCores)
		for i := range exporters {
			l.flows.Go(func() { l.readLogs(i, parsing) })
		}
		return nil
	}
	return before, during, nil
}

// readLogs reads one whole log after another, as fast as it is let. The checker holds each page to the log.
func (l *Load) readLogs(gateway int, parsing chan struct{}) {
	type page struct {
		status int
		body   []byte
	}
	pages := make(chan page, 1)
	for r, from := l.routes[0], uint64(0); l.arriving.Err() == nil; {
		if from == 0 {
			r, from = l.routes[rand.IntN(len(l.routes))], 1
		}
		p := history.Poll{Start: l.clock.Now(), From: from}
		request := httpclient.Request{Method: "GET", Path: "/v1/routes/" + r.name + "/log?limit=10000&from=" + strconv.FormatUint(from, 10)}
		l.pool.StartBulk(gateway, request, func(status int, body []byte, _ error) { pages <- page{status, bytes.Clone(body)} })
		got := <-pages
		if p.End, from = l.clock.Now(), 0; got.status != 200 {
			Sleep(l.arriving, retryAfter)
			continue
		}
		parsing <- struct{}{}
		parser := parsers.Get().(*history.Parser)
		entries, next, _ := parser.Log(got.body) // a page that cannot be read has a next of 0, which the checker objects to
		p.Next, p.Listing = next, history.ListingOf(entries)
		parsers.Put(parser)
		<-parsing
		r.recorder.Poll(p)
		if l.series.Exported(p.End.Sub(l.start), len(entries)); len(entries) > 0 {
			from = next
		}
	}
}
