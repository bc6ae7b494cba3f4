package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// storageDelayMs draws one durable write's delay: lognormal, p50 10 ms, p99 80 ms.
func storageDelayMs() float64 {
	const z99 = 2.326348
	return 10 * math.Exp(rand.NormFloat64()*math.Log(8)/z99)
}

func sleepStorageDelay() {
	time.Sleep(time.Duration(storageDelayMs() * float64(time.Millisecond)))
}

// kthOf returns the k-th fastest of n parallel writes.
func kthOf(k, n int) float64 {
	d := make([]float64, n)
	for i := range d {
		d[i] = storageDelayMs()
	}
	slices.Sort(d)
	return d[k-1]
}

// printFloors prints the latency that the storage delay alone imposes.
func printFloors() {
	for _, f := range []struct {
		name string
		draw func() float64
	}{
		{"one write", storageDelayMs},
		{"3rd fastest of 5", func() float64 { return kthOf(3, 5) }},
		{"leader first, then 2nd of 4", func() float64 { return storageDelayMs() + kthOf(2, 4) }},
		{"leader alongside 2nd of 4", func() float64 { return max(storageDelayMs(), kthOf(2, 4)) }},
	} {
		s := make([]float64, 10_000_000)
		for i := range s {
			s[i] = f.draw()
		}
		slices.Sort(s)
		fmt.Printf("floor %-28s p50=%.1f p99=%.1f p99.9=%.1f ms\n",
			f.name, quantile(s, .5), quantile(s, .99), quantile(s, .999))
	}
}

func quantile(sorted []float64, q float64) float64 {
	if len(sorted) == 0 {
		return math.NaN()
	}
	return sorted[int(q*float64(len(sorted)-1))]
}
