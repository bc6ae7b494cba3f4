package members

import (
	"testing"
	"time"
)

// Bug VS2. The list has the words from before a full stop.
func TestTrustLastsOnlyWhileItIsAskedFor(t *testing.T) {
	const short, long = 5 * time.Second, time.Hour
	var (
		flag, longFlag, never = Word{Value: short, Source: FromFlag}, Word{Value: long, Source: FromFlag}, Word{Source: FromFlag}
		file, none, contact   = Word{Value: short, Source: FromFile}, Word{Source: FromFile}, Word{Value: short, Source: FromContact}
		silent                Word
	)
	for name, c := range map[string]struct {
		before, now [3]Word
		want        time.Duration
	}{
		"every flag is taken away":           {[3]Word{flag, flag, none}, [3]Word{none, none, silent}, 0},
		"one that had it is silent":          {[3]Word{flag, flag, flag}, [3]Word{none, none, silent}, 0},
		"one flag stays":                     {[3]Word{flag, flag, flag}, [3]Word{none, flag, silent}, short},
		"the flags are lengthened":           {[3]Word{flag, flag, none}, [3]Word{longFlag, longFlag, silent}, long},
		"a flag turns it off":                {[3]Word{file, file, file}, [3]Word{file, never, silent}, 0},
		"a silent flag has turned it off":    {[3]Word{file, file, never}, [3]Word{file, file, silent}, 0},
		"one file is edited":                 {[3]Word{file, file, file}, [3]Word{file, none, silent}, 0},
		"the files stay":                     {[3]Word{file, file, file}, [3]Word{file, file, silent}, short},
		"the files stay under a silent flag": {[3]Word{file, file, flag}, [3]Word{file, file, silent}, short},
		"only joined machines answer":        {[3]Word{file, contact, contact}, [3]Word{silent, contact, contact}, short},
	} {
		var l List
		answers := map[string]Word{}
		for i, host := range []string{"a", "b", "c"} {
			l.Machines = append(l.Machines, Machine{Spec: Spec{Host: host}, Servers: map[Kind][]int{Keeper: {i}}})
			l.Hear(host, map[string]Word{TrustDisksAfter: c.before[i]})
			if c.now[i] != silent {
				answers[host] = c.now[i]
			}
		}
		if got := l.TrustAfter(answers); got != c.want {
			t.Errorf("%s: disks are trusted after %v, want %v", name, got, c.want)
		}
	}
}
