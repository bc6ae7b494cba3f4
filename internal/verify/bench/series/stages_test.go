package series

import (
	"encoding/json"
	"math"
	"testing"
	"time"
)

func TestTheSlowestWritesHaveStagesOfTheirOwn(t *testing.T) {
	r := NewRecorder()
	for i := range 1000 {
		due := time.Duration(i) * 2 * time.Millisecond
		wait, header := 15*time.Millisecond, "total;dur=14.0,mail;dur=2.0,store;dur=12.0"
		if i%100 == 0 {
			wait, header = 300*time.Millisecond, "total;dur=295.0,election;dur=280.0,store;dur=15.0"
		}
		r.Decided(Call{Stream: Writes, Due: due, Admitted: due, Stages: ParseStages(header)}, due+wait)
	}
	r.Decided(Call{Stream: Writes}, time.Minute) // its answer's header was not read
	saved, err := json.Marshal(r.Close())
	if err != nil {
		t.Fatal(err)
	}
	var seconds []Period
	if err := json.Unmarshal(saved, &seconds); err != nil {
		t.Fatal(err)
	}
	sum := Sum(seconds, 0, len(seconds))
	for _, c := range []struct {
		low, high float64
		want      Stages
	}{
		{0.45, 0.55, Stages{0: 1, 4: 2, 7: 12}},
		{0.99, 1, Stages{0: 5, 2: 280, 7: 15}},
		{0.98, 1, Stages{0: 3, 2: 140, 4: 1, 7: 13.5}},
	} {
		got := sum.WriteStages.Between(c.low, c.high)
		for i := range got {
			if math.Abs(float64(got[i]-c.want[i])) > 0.01 {
				t.Errorf("from %v to %v, %s took %v ms, want %v", c.low, c.high, StageNames[i], got[i], c.want[i])
			}
		}
	}
}
