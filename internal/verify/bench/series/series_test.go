package series

import (
	"encoding/json"
	"testing"
	"time"
)

func TestUnansweredCallsWaitForEver(t *testing.T) {
	r := NewRecorder()
	for i := range 1000 {
		due := time.Duration(i) * 3 * time.Millisecond
		r.Due(Writes, due)
		if i >= 5 {
			r.Decided(Call{Stream: Writes, Due: due, Admitted: due, OK: true}, due+time.Duration(i-4)*time.Millisecond)
		}
		r.Due(Writes, due)
		r.Refused(Writes, due)
	}
	data, err := json.Marshal(r.Close())
	var seconds []Period
	if err != nil || json.Unmarshal(data, &seconds) != nil {
		t.Fatal(err)
	}
	writes := Sum(seconds, 0, 10).Streams[Writes]
	for q, want := range map[float64]Millis{0.5: 500, 0.99: 990, 0.995: 995, 0.996: Forever, 1: Forever} {
		if got := writes.AdmittedQuantile(q); got < want || got > 1.01*want {
			t.Errorf("quantile %v is %v, want %v rounded up", q, got, want)
		}
	}
	if half, more := writes.Quantile(0.495), writes.Quantile(0.5); half < 990 || half > 1000 || more != Forever {
		t.Errorf("with half the calls refused, quantile 0.495 is %v and the median is %v", half, more)
	}
	if writes.Unanswered() != 5 || writes.Done != 995 {
		t.Errorf("%+v", writes)
	}
}

func TestForeverSurvivesJSON(t *testing.T) {
	data, _ := json.Marshal([]Millis{1.5, Forever})
	var got [2]Millis
	if json.Unmarshal(data, &got); got != [2]Millis{1.5, Forever} {
		t.Errorf("%s came back as %v", data, got)
	}
}

func TestGapCountsInEverySecondThatItTouches(t *testing.T) {
	r := NewRecorder()
	r.Gap("route-1", 1500*time.Millisecond, 4200*time.Millisecond)
	r.HoldGap("route-2", 4900*time.Millisecond, 5100*time.Millisecond)
	seconds := r.Close()
	for i, want := range [][2]Millis{{0, 0}, {2700, 0}, {2700, 0}, {2700, 0}, {2700, 200}, {0, 200}} {
		if s := seconds[i]; s.Gap.Length != want[0] || s.HoldGap.Length != want[1] {
			t.Errorf("second %d has the gaps %v and %v, want %v", i, s.Gap, s.HoldGap, want)
		}
	}
}
