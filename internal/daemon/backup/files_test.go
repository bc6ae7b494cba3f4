package backup

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// Bug XG7.
func TestTheLongestChainsAreReadWithinTheUsualLimitOnFiles(t *testing.T) {
	var was syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: was.Max}))
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		must(t, eachShard(t.Context(), []int{0, 1, 2, 3, 4}, Manifest{Name: "in a series"}.longestChain(), func(context.Context, int) error {
			for range maxChain {
				file, err := os.Open(os.DevNull)
				if err != nil {
					return err
				}
				defer file.Close()
			}
			time.Sleep(time.Second)
			return nil
		}))
	})
}
