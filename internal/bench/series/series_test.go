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
		r.Sent(Writes, due, due)
		if i >= 5 {
			r.Decided(Writes, due, due+time.Duration(i-4)*time.Millisecond, true, false)
		}
		r.Sent(Writes, due, due)
		r.Refused(Writes, due)
	}
	data, err := json.Marshal(r.Close())
	var seconds []Period
	if err != nil || json.Unmarshal(data, &seconds) != nil {
		t.Fatal(err)
	}
	writes := Sum(seconds, 0, 10).Streams[Writes]
	for q, want := range map[float64]Millis{0.5: 500, 0.99: 990, 0.995: 995, 0.996: Forever, 1: Forever} {
		if got := writes.Quantile(q); got < want || got > 1.01*want {
			t.Errorf("quantile %v is %v, want %v rounded up", q, got, want)
		}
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
