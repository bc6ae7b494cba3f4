package golden

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
)

type colour uint8

type pen struct {
	Colour colour `json:"colour"`
	Width  int    `json:"width,omitempty"`
}

// source is the package as the check of constants sees it.
const source = `package golden
import "time"
type colour uint8
const (red colour = iota + 1; blue)
const unrelated = time.Second`

// A witness is a test that only records its failures.
type witness struct {
	testing.TB
	failures []string
	cleanup  func()
}

func (w *witness) Errorf(f string, args ...any) {
	w.failures = append(w.failures, fmt.Sprintf(f, args...))
}
func (w *witness) Fatalf(f string, args ...any) { w.Errorf(f, args...); panic(w) }
func (w *witness) Failed() bool                 { return len(w.failures) > 0 }
func (w *witness) Cleanup(f func())             { w.cleanup = f }

func failures(t *testing.T, test func(*File)) (text string) {
	w := &witness{TB: t}
	defer func() {
		if cause := recover(); cause != nil && cause != any(w) {
			panic(cause)
		}
		w.cleanup()
		text = strings.Join(w.failures, "\n")
	}()
	test(Open(w, "pens"))
	return ""
}

func TestEveryKindOfChangeIsNoticedAndNoSampleIsRewritten(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("pens.go", []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("MAYFLY_GOLDEN", "add")
	pens, red, blue := JSON[pen](), pen{1, 5}, pen{Colour: 2}
	both := func(f Format[pen]) func(*File) {
		return func(g *File) { f.Pin(g, "red", red); f.Pin(g, "blue", blue) }
	}
	for range 2 { // once to add them, and once to read them
		if got := failures(t, both(pens)); got != "" {
			t.Fatal(got)
		}
	}
	before := Must(os.ReadFile("testdata/pens.golden"))

	for want, test := range map[string]func(*File){
		"written otherwise":      both(Format[pen]{func(p pen) []byte { return append(pens.Encode(p), ' ') }, pens.Decode}),
		"read otherwise":         both(Format[pen]{pens.Encode, func([]byte) (pen, error) { return red, nil }}),
		"no longer be read":      both(Format[pen]{pens.Encode, func([]byte) (pen, error) { return red, os.ErrInvalid }}),
		"the field golden.pen.W": func(g *File) { pens.Reads(g, "red", red); pens.Pin(g, "blue", blue) },
		"the constant blue":      func(g *File) { pens.Pin(g, "red", red); pens.Reads(g, "blue", blue) },
		"nothing reads":          func(g *File) { pens.Reads(g, "red", red) },
		"needs a JSON tag":       func(g *File) { JSON[struct{ Ink int }]().Pin(g, "ink", struct{ Ink int }{1}) },
	} {
		if got := failures(t, test); !strings.Contains(got, want) {
			t.Errorf("want %q in:\n%s", want, got)
		}
	}
	t.Setenv("MAYFLY_GOLDEN", "")
	if got := failures(t, func(g *File) { pens.Pin(g, "new", red) }); !strings.Contains(got, "make golden") {
		t.Errorf("a missing sample gave %q", got)
	}
	if after := Must(os.ReadFile("testdata/pens.golden")); !bytes.Equal(before, after) {
		t.Errorf("the file has become:\n%s", after)
	}
}

func FuzzSamplesReadBack(f *testing.F) {
	for _, seed := range []string{"", "\n", "text ", "a\n\n== b\n|c\n", "\x00\xff\"\\", "é"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		section := "\n" + heading + "%s\n" + strings.ReplaceAll(render(data), "%", "%%")
		samples, err := parse(preamble + fmt.Sprintf(section, "first") + fmt.Sprintf(section, "last"))
		if err != nil || len(samples) != 2 || !bytes.Equal(samples["first"], data) || !bytes.Equal(samples["last"], data) {
			t.Errorf("%q came back as %q, %v", data, samples, err)
		}
		table := Table{{string(data), ""}, {"b"}}
		if again := ParseTable(table.Bytes()); !reflect.DeepEqual(again, table) {
			t.Errorf("%q came back as %q", table, again)
		}
	})
}
