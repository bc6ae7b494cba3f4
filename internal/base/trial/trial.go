// Package trial switches between settings by the clock, so that one run compares them all.
package trial

import (
	"os"
	"strconv"
	"strings"
	"time"
)

var sets = func() (sets []map[string]int) {
	for set := range strings.SplitSeq(os.Getenv("MAYFLY_X"), ";") {
		m := map[string]int{}
		for pair := range strings.SplitSeq(set, ",") {
			k, v, _ := strings.Cut(pair, "=")
			m[k], _ = strconv.Atoi(v)
		}
		sets = append(sets, m)
	}
	return sets
}()

// N returns a setting. Each set of MAYFLY_X has three seconds in its turn.
func N(name string) int { return sets[time.Now().Unix()/3%int64(len(sets))][name] }

// Micros returns one that is a time.
func Micros(name string) time.Duration { return time.Duration(N(name)) * time.Microsecond }
