// Package golden pins formats, by holding their code to bytes that are kept in the
// repository. docs/reference/formats.md lists the formats, and says how to change one.
//
// A package's samples are in testdata/NAME.golden. `make golden` appends those that
// are missing. Nothing here ever changes or removes one: bytes that have been written
// to a disk cannot be changed either. Only the samples of a format that is never stored may
// be deleted and made again, when the protocol number is raised.
package golden

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

// Adding reports whether `make golden` is running the tests.
// They then write the samples that are missing. That is off so that a missing sample fails a test. Turn it on
// for a new format. It has no gain to measure. See journal/decisions/formats.md.
func Adding() bool { return os.Getenv("MAYFLY_GOLDEN") == "add" }

// A File is the samples of one test, which must use them all.
type File struct {
	t        testing.TB
	path     string
	samples  map[string][]byte
	used     map[string]bool
	coverage *coverage
}

// Open reads testdata/NAME.golden.
func Open(t testing.TB, name string) *File {
	t.Helper()
	g := &File{t: t, path: filepath.Join("testdata", name+".golden"), used: map[string]bool{}, coverage: newCoverage()}
	text, err := os.ReadFile(g.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	if g.samples, err = parse(string(text)); err != nil {
		t.Fatalf("%s: %v", g.path, err)
	}
	t.Cleanup(g.close)
	return g
}

func (g *File) close() {
	if g.t.Failed() || g.t.Skipped() {
		return
	}
	for name := range g.samples {
		if !g.used[name] {
			g.t.Errorf("%s: nothing reads the sample %q any more, though such bytes may still be on a disk or in the mail", g.path, name)
		}
	}
	gaps, err := g.coverage.gaps(".")
	if err != nil {
		g.t.Error(err)
	}
	for _, gap := range gaps {
		g.t.Errorf("%s: no sample has %s: see \"Changing a format\" in docs/reference/formats.md", g.path, gap)
	}
}

// Recall returns a sample, for the caller to read. It is for bytes that are no
// longer written, or that may rightly come out otherwise each time. write is called
// only to add the sample, and may be nil once that has been done.
func (g *File) Recall(name string, write func() []byte) []byte {
	g.t.Helper()
	if g.used[name] {
		g.t.Fatalf("%s: two samples are named %q", g.path, name)
	}
	g.used[name] = true
	if _, ok := g.samples[name]; !ok {
		if !Adding() || write == nil {
			g.t.Fatalf("%s has no sample %q: `make golden` adds it", g.path, name)
		}
		g.add(name, write())
	}
	return bytes.Clone(g.samples[name])
}

func (g *File) add(name string, data []byte) {
	g.t.Helper()
	g.samples[name] = data
	text, err := os.ReadFile(g.path)
	if errors.Is(err, fs.ErrNotExist) {
		text, err = []byte(preamble), os.MkdirAll(filepath.Dir(g.path), 0o755)
	}
	if err == nil {
		err = os.WriteFile(g.path, append(text, "\n"+heading+name+"\n"+render(data)...), 0o644)
	}
	if err != nil {
		g.t.Fatal(err)
	}
}

// goName matches a JSON member that is named after its field for want of a tag.
var goName = regexp.MustCompile(`[{,]\s*"[A-Z]\w*":`)

// Pin demands that the program has written exactly a sample, and returns the sample.
func (g *File) Pin(name string, written []byte) []byte {
	g.t.Helper()
	if member := goName.Find(written); member != nil {
		g.t.Fatalf("%s: %s has the member %s which needs a JSON tag", g.path, name, member[1:])
	}
	sample := g.Recall(name, func() []byte { return written })
	if !bytes.Equal(written, sample) {
		g.t.Errorf("%s: %q is now written otherwise: see \"Changing a format\" in docs/reference/formats.md (-pinned +written)\n%s",
			g.path, name, cmp.Diff(render(sample), render(written)))
	}
	return sample
}

// Cover counts values as pinned. The test fails at its end unless, among the values
// that it has pinned, each field of the module's structs is set somewhere, and each
// of the package's own constants of their types appears.
func (g *File) Cover(values ...any) {
	for _, v := range values {
		g.coverage.add(reflect.ValueOf(v))
	}
}

// Unwritten excuses fields, named as "package.Type.field", that are only in memory.
func (g *File) Unwritten(fields ...string) {
	for _, field := range fields {
		g.coverage.fields[field] = true
	}
}

// A Format is how values of one type are written and read.
type Format[T any] struct {
	Encode func(T) []byte
	Decode func([]byte) (T, error)
}

// Pin demands that a value is written as a sample, and that the sample is read as
// the value. No two of the value's fields should be equal, or they could be swapped.
func (f Format[T]) Pin(g *File, name string, value T) {
	g.t.Helper()
	g.Cover(value)
	sample := g.Pin(name, f.Encode(value))
	read, ok := f.check(g, name, sample, value)
	if ok && !g.t.Failed() && !bytes.Equal(f.Encode(read), sample) {
		g.t.Errorf("%s: %q is read as something that is written otherwise", g.path, name)
	}
}

// Reads demands only that a sample is read as a value: see [File.Recall].
func (f Format[T]) Reads(g *File, name string, value T) {
	g.t.Helper()
	f.check(g, name, g.Recall(name, func() []byte { return f.Encode(value) }), value)
}

func (f Format[T]) check(g *File, name string, sample []byte, want T) (read T, ok bool) {
	g.t.Helper()
	read, err := f.Decode(bytes.Clone(sample))
	if err != nil {
		g.t.Errorf("%s: %q can no longer be read: %v", g.path, name, err)
		return read, false
	}
	if diff := cmp.Diff(want, read, cmpopts.EquateEmpty(), cmp.Exporter(func(reflect.Type) bool { return true })); diff != "" {
		g.t.Errorf("%s: %q is now read otherwise (-pinned +read)\n%s", g.path, name, diff)
		return read, false
	}
	return read, true
}

// JSON returns the format of a type that goes through package json.
func JSON[T any]() Format[T] {
	return Format[T]{
		Encode: func(v T) []byte { return Must(json.MarshalIndent(v, "", "  ")) },
		Decode: func(data []byte) (v T, err error) {
			err = json.Unmarshal(data, &v)
			return v, err
		},
	}
}

// Must is for the calls in an Encode, which fail only if the test is wrong.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
