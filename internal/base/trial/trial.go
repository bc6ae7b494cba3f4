// Package trial holds the switches of designs that are being compared: see journal/quiet-crews.md.
package trial

import (
	"os"
	"strconv"
	"strings"
)

// They are set by MAYFLY_X, as in gather=1,linger=4.
var Gather, Linger, Provers, Look, Tick, Lazy = get("gather"), get("linger"), get("provers"), get("look"), get("tick"), get("lazy")

func get(name string) int {
	for s := range strings.SplitSeq(os.Getenv("MAYFLY_X"), ",") {
		if v, ok := strings.CutPrefix(s, name+"="); ok {
			n, _ := strconv.Atoi(v)
			return n
		}
	}
	return 0
}
