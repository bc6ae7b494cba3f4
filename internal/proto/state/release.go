package state

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"time"
)

// MaxName is the most bytes in a machine's name.
const MaxName = 200

// A Release is a machine as one worker program carries it: under a name, and able
// to behave as each version from Oldest to Newest.
type Release struct {
	Machine
	Name           string
	Oldest, Newest uint32
	// Least is the oldest version that takes new commands. Those before it only replay, and
	// a leader raises its group past them unasked. It is 0 unless the machine has a LeastVersion.
	Least uint32
	// Retention, unless it is 0, is the longest that the machine wants its history kept.
	Retention time.Duration
	Bulk      bool    // see [Bulk]
	Feed      Feeding // the machine, if it is one
	// Correspondent is likewise. Any other machine's replies go only to its clients.
	Correspondent Correspondent
}

// Bulk is embedded in a machine that stores its commands' payloads as rows. Its history then keeps the
// bodies of commands that expire only while they are recent, and the ranges that it deletes are erased in time.
type Bulk struct{}

func (Bulk) bulk() {}

// A BulkTx is the Tx of a [Bulk] machine, which may have deleted far more rows than it keeps.
type BulkTx interface {
	Tx
	// Rows is Scan, but also yields the deleted keys that it has to pass, with a nil value. Which those
	// are differs from leader to leader, so a command may use them only to stop where it would find no more.
	Rows(from string) iter.Seq2[string, []byte]
}

// Describe asks a machine for its name and versions. One that does not say is named
// after its type, and has only version 1.
func Describe(m Machine) (Release, error) {
	if m == nil {
		return Release{}, errors.New("a machine is nil")
	}
	name, oldest, newest := typeName(m), 1, 1
	if named, ok := m.(interface{ Name() string }); ok {
		name = named.Name()
	}
	if versioned, ok := m.(interface{ Versions() (int, int) }); ok {
		oldest, newest = versioned.Versions()
	}
	if name == "" || len(name) > MaxName {
		return Release{}, fmt.Errorf("the name %.40q of a machine is not 1 to %d bytes", name, MaxName)
	}
	if oldest < 1 || newest < oldest || newest > math.MaxInt32 {
		return Release{}, fmt.Errorf("machine %q has versions %d to %d, and they must count up from 1", name, oldest, newest)
	}
	r := Release{Machine: m, Name: name, Oldest: uint32(oldest), Newest: uint32(newest)}
	if raised, ok := m.(interface{ LeastVersion() int }); ok {
		r.Least = min(uint32(raised.LeastVersion()), r.Newest)
	}
	if brief, ok := m.(interface{ Retention() time.Duration }); ok {
		r.Retention = max(brief.Retention(), 0)
	}
	_, r.Bulk = m.(interface{ bulk() })
	r.Feed, _ = m.(Feeding)
	r.Correspondent, _ = m.(Correspondent)
	return r, nil
}

// typeName returns the import path and name of m's type. Every program has a package
// main, so that one goes by the program's own path.
func typeName(m Machine) string {
	t := reflect.TypeOf(m)
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	path := t.PkgPath()
	if build, ok := debug.ReadBuildInfo(); ok && path == "main" {
		path = build.Path
	}
	return path + "." + t.Name()
}

// Supports returns why the release cannot behave as a version, or nil if it can.
func (r Release) Supports(version uint32) error {
	if r.Oldest <= version && version <= r.Newest {
		return nil
	}
	has := fmt.Sprintf("versions %d to %d", r.Oldest, r.Newest)
	if r.Oldest == r.Newest {
		has = fmt.Sprintf("version %d", r.Newest)
	}
	return fmt.Errorf("version %d of the state machine %q %s %s", version, r.Name, Lacking, has)
}

// Lacking is in each sentence which says that a program lacks a machine, or a version of one.
const Lacking = "is needed, and this worker program has only"

// A Program is the machines that a worker program carries.
type Program []Release

// NewProgram describes the machines, whose names must differ.
func NewProgram(machines ...Machine) (Program, error) {
	if len(machines) == 0 {
		return nil, errors.New("a worker program needs a machine")
	}
	var p Program
	for _, m := range machines {
		r, err := Describe(m)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(p, func(other Release) bool { return other.Name == r.Name }) {
			return nil, fmt.Errorf("two machines are named %q", r.Name)
		}
		p = append(p, r)
	}
	return p, nil
}

// Find returns the machine with a name, or says why there is none.
func (p Program) Find(name string) (Release, error) {
	var others []string
	for _, r := range p {
		//guard:group-is-led-only-by-its-own-machine true
		if r.Name == name {
			return r, nil
		}
		others = append(others, fmt.Sprintf("%q", r.Name))
	}
	return Release{}, fmt.Errorf("the state machine %q %s %s", name, Lacking, strings.Join(others, ", "))
}
