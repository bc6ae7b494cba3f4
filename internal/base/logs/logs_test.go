package logs

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestALineIsOutWhenWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		w := &writer{to: &out}
		for _, want := range []string{"a\n", "a\na\n"} {
			if fmt.Fprintln(w, "a"); out.String() != want {
				t.Errorf("%q", &out)
			}
		}
	})
}

func TestALogThatIsNotReadCostsOneWaitAndSaysWhatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines, size = 1000, 1024
		unread, pipe := io.Pipe()
		w, began := &writer{to: pipe}, time.Now()
		for i := range lines {
			fmt.Fprintf(w, "%0*d\n", size-1, i)
		}
		if waited := time.Since(began); waited > patience {
			t.Errorf("the writer waited %v", waited)
		}

		var out strings.Builder
		go io.Copy(&out, unread)
		synctest.Wait()
		pipe.Close()
		got, kept := strings.Split(strings.TrimSpace(out.String()), "\n"), 1+maxBacklog/size
		for i, line := range got[:kept] {
			if line != fmt.Sprintf("%0*d", size-1, i) {
				t.Fatalf("line %d is %s", i, strings.TrimLeft(line, "0"))
			}
		}
		if len(got) != kept+1 || !strings.HasSuffix(got[kept], fmt.Sprint("lines=", lines-kept)) {
			t.Errorf("after %d lines come %.200q", kept, got[kept:])
		}
	})
}

// A slowLog takes so long over each line.
type slowLog struct {
	each  time.Duration
	lines atomic.Int64
}

func (l *slowLog) Write(line []byte) (int, error) {
	time.Sleep(l.each)
	l.lines.Add(1)
	return len(line), nil
}

// Its process may end as soon as Write returns.
func TestALineIsWaitedForBesideAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out := &slowLog{each: time.Millisecond}
		w := &writer{to: out}
		go fmt.Fprintln(w, "all is well")
		synctest.Wait()
		if fmt.Fprintln(w, "giving up"); out.lines.Load() != 2 {
			t.Errorf("%d lines of 2 are out", out.lines.Load())
		}
		time.Sleep(time.Second)
	})
}
