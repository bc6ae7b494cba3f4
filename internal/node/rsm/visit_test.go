package rsm_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

func TestAQueryReadsWhatItsScopeHasKept(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, func(w *world) { w.scale, w.retention = 8, time.Minute })
	n := w.nodes[0]
	n.lead()
	query, want := "kept 0;kept 999999", ""
	for i := range 300 {
		body := "keep " + n.noise(100)
		query += fmt.Sprintf(";kept %d;kept %d;kept %d", n.do("s", fmt.Sprint("own", i), body).Index,
			n.do("other", fmt.Sprint(i), body).Index, n.do("s", fmt.Sprint("unkept", i), "get k").Index)
		want += body
	}
	for _, age := range []time.Duration{time.Second, 3 * time.Minute} { // in the history, and given up by it
		n.idle(age)
		n.restart()
		n.lead()
		o := n.query("s", []byte(query))
		if head := fmt.Sprintf("s@%d@%d", o.Index, o.At%1000); string(o.Answer) != head+want {
			t.Errorf("after %v, the answer is %.200q", age, o.Answer)
		}
	}
	if n.history(1, 1).Status != state.Trimmed {
		t.Error("the history was not trimmed")
	}
}

func TestAQueryVisitsOtherScopes(t *testing.T) {
	t.Parallel()
	n := running(t, script{})
	for _, scope := range []string{"a", "longer", "gone"} {
		n.do(scope, "1", "put k in-"+scope)
	}
	n.do("gone", "2", "retire")
	n.state.Flush()
	n.settle()
	n.restart()
	n.lead()
	o := n.query("a", []byte("visit longer get k;visit gone get k;visit new get k;get k"))
	got := strings.ReplaceAll(string(o.Answer), fmt.Sprintf("@%d@%d", o.Index, o.At%1000), ":")
	if want := "a:longer: in-longer,truenew: ,false in-a,true"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

// Its digest and its replay know of one scope only, and of no kept command.
func TestACommandMayNeitherVisitNorReadWhatIsKept(t *testing.T) {
	t.Parallel()
	n := running(t, script{})
	n.do("a", "1", "keep")
	for _, body := range []string{"visit b put k v", "kept 1"} {
		draft := n.state.Draft(n.loop.Wall(), 1)
		if o, _ := draft.Add(state.Command{Scope: "a", ID: body, Body: []byte(body)}); o.Status != state.Failed {
			t.Errorf("%q is answered %+v", body, o)
		}
	}
}

// A query that has walked the whole directory leaves a copy of it.
func TestAQuerySeesEachChangeToTheDirectory(t *testing.T) {
	t.Parallel()
	n := running(t, script{})
	check := func(after, want string) {
		t.Helper()
		for range 2 {
			o := n.query("a", []byte("listed;listed b"))
			if _, got, _ := strings.Cut(string(o.Answer), " "); got != want {
				t.Errorf("after %s, the directory is %q, not %q", after, got, want)
			}
		}
	}
	n.do("a", "1", "list one")
	n.do("c", "1", "list two")
	check("two labels", "a=one c=two c=two")
	n.do("b", "1", "list new")
	check("a third", "a=one b=new c=two b=new c=two")
	n.do("c", "2", "list own")
	check("a change", "a=one b=new c=own b=new c=own")
	n.do("b", "2", "retire")
	check("a retirement", "a=one c=own c=own")
	n.state.Flush()
	n.settle()
	n.restart()
	n.lead()
	check("a restart", "a=one c=own c=own")
}
