package guards

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const sample = `package main

type till struct {
	//guard:field insert extra int
	sold int
}

//guard:part n > 0 => true
func valid(n int) bool { return n > 0 && n < 100 }

func (t *till) sell(orders ...int) (sold int) {
next:
	for _, n := range orders {
		//guard:condition false
		if full := t.sold+n > 5; full {
			continue next
		}
		if valid(n) {
			//guard:statement skip
			//guard:value 2 * n
			t.sold += n
		}
	}
	//guard:field insert $1
	sold, _ = t.sold, 0
	return
}

func main() { print(new(till).sell(2, 9, -1)) }
`

func TestOneBuildServesManyGuards(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds programs")
	}
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "go.mod"), []byte("module sample\n"), 0o666))
	must(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(sample), 0o666))
	markers, err := findMarkers(dir)
	must(t, err)
	all := overlay{}
	for _, m := range markers {
		must(t, all.add(m, []string{"t.extra = 40; t.sold += t.extra"}))
	}
	list, err := all.write(t.TempDir())
	must(t, err)
	switched, released := filepath.Join(dir, "switched"), filepath.Join(dir, "released")
	must(t, goTool(t.Context(), dir, "build", "-overlay", list, "-o", switched))
	must(t, goTool(t.Context(), dir, "build", "-o", released))

	for guard, want := range map[string]string{"": "2", "condition": "11", "statement": "0", "value": "4", "part": "1", "field": "42"} {
		if got, err := without(t.Context(), guard, dir, switched).CombinedOutput(); string(got) != want {
			t.Errorf("without %q it sells %s, want %s: %v", guard, got, want, err)
		}
		if got, err := without(t.Context(), guard, dir, released).CombinedOutput(); string(got) != "2" {
			t.Errorf("a released program heeds the switch of %q, and sells %s: %v", guard, got, err)
		}
	}
}

func TestAMarkerThatDoesNotFitIsRefused(t *testing.T) {
	for code, want := range map[string]string{
		"func f() {\n//guard:g\nf()\n}":         "says what that line becomes",
		"func f() {\n//guard:g x => y\nf()\n}":  `has "x" 0 times`,
		"func f() {\n//guard:g f => g\nf(f)\n}": `has "f" 2 times`,
		"func f() {\n//guard:g skip\n\nf()\n}":  "no statement begins",
		"func f() {\n//guard:g false\nf()\n}":   "no single condition",
		"//guard:g 3 => 2\nconst quorum = 3\n":  "outside a function",
	} {
		markers, err := parseMarkers("p.go", "package p\n"+code)
		must(t, err)
		if err := (overlay{}).add(markers[0], nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", code, err, want)
		}
	}
}

func TestOnlyTheSymptomCounts(t *testing.T) {
	trial := guard{test: test{".", "TestSale"}, symptom: `sold \d+ times`}.trial()
	failed := errors.New("exit status 1")
	for _, run := range []struct {
		out     string
		failure error
		caught  bool
	}{
		{"--- FAIL: TestSale\n  sale_test.go:9: seat 1 was sold 2 times", failed, true},
		{"--- FAIL: TestSale\n  sale_test.go:3: bad group name", failed, false},
		{"--- FAIL: TestSale\npanic: nil pointer dereference", failed, false},
		{"seat 1 was sold 1 times\nPASS", nil, false},
	} {
		if _, err := trial.objection([]byte(run.out), run.failure); (err == nil) != run.caught {
			t.Errorf("%q: got %v, want caught to be %v", run.out, err, run.caught)
		}
	}
}
