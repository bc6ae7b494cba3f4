package series

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// StageNames are the parts of a wait. All but the first are those of the gateway's Server-Timing header.
// "client" is the rest: the generator's lateness, the way to the gateway and back, and earlier tries.
var StageNames = [...]string{"client", "gateway", "election", "queue", "mail", "state", "entry", "store"}

// Stages has the milliseconds of each.
type Stages [len(StageNames)]float32

// ParseStages reads a Server-Timing header.
func ParseStages(header string) (s Stages) {
	for span := range strings.SplitSeq(header, ",") {
		name, value, _ := strings.Cut(span, ";dur=")
		if i := slices.Index(StageNames[:], name); i > 0 {
			ms, _ := strconv.ParseFloat(value, 32)
			s[i] = float32(ms)
		}
	}
	return s
}

// Total adds them up.
func (s Stages) Total() (total Millis) {
	for _, ms := range s {
		total += Millis(ms)
	}
	return total
}

// A Breakdown adds up the stages of calls that waited about as long, so that it can say where the slowest spent their time.
type Breakdown map[int]*band

type band struct {
	Calls int    `json:"calls"`
	Sum   Stages `json:"sum"`
}

const bandsPerDoubling = 8

func (b *Breakdown) record(wait time.Duration, s Stages) {
	s[0] = float32(max(In(wait)-s.Total(), 0))
	b.addBand(int(bandsPerDoubling*math.Log2(float64(1+max(wait.Microseconds(), 0)))), &band{1, s})
}

func (b *Breakdown) addBand(key int, o *band) {
	if *b == nil {
		*b = Breakdown{}
	}
	sum := (*b)[key]
	if sum == nil {
		sum = new(band)
		(*b)[key] = sum
	}
	sum.Calls += o.Calls
	for i, ms := range o.Sum {
		sum.Sum[i] += ms
	}
}

func (b *Breakdown) add(o Breakdown) {
	for key, band := range o {
		b.addBand(key, band)
	}
}

// Between returns the mean stages of the calls whose waits lie between two quantiles.
func (b Breakdown) Between(low, high float64) (mean Stages) {
	var all, before float64
	for _, band := range b {
		all += float64(band.Calls)
	}
	for _, key := range slices.Sorted(maps.Keys(b)) {
		calls := float64(b[key].Calls)
		within := max(min(before+calls, high*all)-max(before, low*all), 0)
		for i, ms := range b[key].Sum {
			mean[i] += ms * float32(within/calls/((high-low)*all))
		}
		before += calls
	}
	return mean
}
