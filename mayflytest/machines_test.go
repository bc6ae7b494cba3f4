package mayflytest_test

import (
	"bytes"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly"
)

// A script is a machine that does whatever its commands say.
type script struct{}

func newScript() mayfly.Machine { return script{} }

func (script) Name() string         { return "script" }
func (script) Versions() (int, int) { return 1, 2 }

func (script) Apply(tx mayfly.Tx, command []byte) []byte {
	verb, rest, _ := strings.Cut(string(command), " ")
	n, _ := strconv.Atoi(rest)
	switch verb {
	case "add":
		sum, _ := strconv.Atoi(string(script{}.Query(tx, []byte("sum"))))
		tx.Put("sum", fmt.Append(nil, sum+n))
		return fmt.Append(nil, sum+n)
	case "key":
		tx.Put(strings.Repeat("k", n), nil)
	case "value":
		tx.Put("value", make([]byte, n))
	case "values":
		for i := range n {
			tx.Put(fmt.Sprint(i), make([]byte, 512<<10))
		}
	case "answer":
		return make([]byte, n)
	case "keep":
		tx.Keep()
	case "quote":
		tx.Quote(uint64(n))
	case "every": // so many milliseconds, three times
		stamps, _ := tx.Get("stamps")
		if tx.Put("stamps", fmt.Appendln(stamps, tx.Now())); bytes.Count(stamps, []byte("\n")) < 3 {
			tx.SetTimer("next", tx.Now()+int64(n), command)
		}
	case "doom":
		tx.SetTimer("doom", tx.Now()+int64(n), []byte("panic"))
	case "spin":
		tx.SetTimer("spin", tx.Now(), command)
	case "version":
		return fmt.Append(nil, tx.Version())
	case "retire":
		tx.Retire()
	case "panic":
		tx.Put("sum", []byte("-1"))
		panic("as told")
	}
	return nil
}

func (script) Query(tx mayfly.Tx, query []byte) []byte {
	if string(query) == "write" {
		tx.Put("sum", nil)
	}
	value, _ := tx.Get(string(query))
	return value
}

// funcs is a machine with one function for commands and queries.
type funcs func(tx mayfly.Tx, input string) []byte

func (f funcs) Apply(tx mayfly.Tx, command []byte) []byte { return f(tx, string(command)) }
func (f funcs) Query(tx mayfly.Tx, query []byte) []byte   { return f(tx, string(query)) }

// A spy is a test whose failures are kept, for a real test to look at.
type spy struct {
	testing.TB
	mu       sync.Mutex
	failures string
}

func (s *spy) Errorf(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failures += fmt.Sprintf(format, args...)
}

func (s *spy) Logf(string, ...any) {}
func (s *spy) Output() io.Writer   { return io.Discard }

func (s *spy) said() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failures
}
