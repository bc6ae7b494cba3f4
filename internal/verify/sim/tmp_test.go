package sim

import (
	"fmt"
	"os"
	"testing"
)

func TestTmpLong(t *testing.T) {
	for seed := range uint64(256) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := besideABadMachine(t, seed, seed%16 >= 12, losesLong); err != nil {
				fmt.Fprintln(os.Stderr, seed, err)
			}
		})
	}
}
