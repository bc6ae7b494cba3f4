package workload

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/ferrybook/mayfly/internal/verify/check/history"
)

var created = history.Answer{Status: 201}

func stocked(cfg Config) *Shop {
	s := New(cfg)
	for _, o := range s.Stock() {
		s.Heard(o, created, "", 0)
	}
	return s
}

func TestAHeavyDaysBookings(t *testing.T) {
	const holds = 20_000
	var (
		s                  = stocked(Config{Seed: 1, Heavy: true})
		all                []byte
		empty, full, large int
	)
	for range holds {
		var body struct {
			Seats   []int
			Count   int
			Details string
		}
		if err := json.Unmarshal(s.Hold(0).body, &body); err != nil {
			t.Fatal(err)
		}
		party := len(body.Seats) + body.Count
		switch {
		case party < 1 || party > 50 || len(body.Details) > MaxDetails:
			t.Fatalf("the API would refuse %+v", body)
		case party >= 10:
			large++
		case body.Details == "":
			empty++
		case len(body.Details) == MaxDetails:
			full++
		}
		all = append(all, body.Details...)
	}
	if mean := len(all) / holds; mean < 245 || mean > 255 || empty == 0 || full == 0 || large < holds/100 || large > holds/25 {
		t.Errorf("details average %d bytes; %d are empty and %d full; %d parties are large", mean, empty, full, large)
	}
	packer, _ := zstd.NewWriter(nil)
	block := all[:64<<10]
	shrinks := float64(len(block)) / float64(len(packer.EncodeAll(block, nil)))
	t.Logf("zstd shrinks details %.1f times", shrinks)
	if shrinks < 1.5 || shrinks > 3 {
		t.Error("want from 1.5 to 3")
	}
}

func TestOldCallsRangeOverTheWholePast(t *testing.T) {
	const each = 300 // inherited, grown and sold in the run
	s := stocked(Config{Seed: 1})
	s.Inherit([]string{"past"})
	s.Recall([]history.Booked{{Sailing: []byte("another run's"), Booking: []byte("x")}})
	open := s.OpenPast()
	for i := range each {
		s.Recall([]history.Booked{{Sailing: []byte("past"), Booking: fmt.Append(nil, "inherited-", i)}})
		s.Heard(s.HoldPast(open).Sell(fmt.Sprint("grown-", i)), created, "", 0)
		s.Heard(s.Hold(0).Sell(fmt.Sprint("new-", i)), created, "", 0)
	}
	bookings := s.Holdings().PastBookings
	if want := 3*each - len(s.refunds); bookings != want {
		t.Fatalf("the past has %d bookings, want %d", bookings, want)
	}
	calls := map[string]int{}
	for range 100 * bookings {
		calls[s.OldRead().booking]++
		calls[s.OldWrite().booking]++
	}
	for booking, n := range calls {
		if n < 130 || n > 270 || len(calls) != bookings {
			t.Fatalf("%d bookings were called on, and %s %d times", len(calls), booking, n)
		}
	}
}
