package bucket

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/storetest"
)

// With tiny sizes, the suite's calls race with checkpoints and the collector.
func TestTheSuiteOnAFake(t *testing.T) {
	storetest.Run(t, func(t *testing.T) storetest.Subject {
		t.Parallel()
		f := newFake(1)
		l, s := f.open(t, tinySizes)
		return storetest.Subject{
			Store:   s,
			Restart: func() store.Store { _, s := f.open(t, tinySizes); return s },
			Break:   func() { l.with(func() { l.cut = true }); s.stop(errFault) },
		}
	})
}

func TestTheSuiteOnARealServer(t *testing.T) {
	server := awstest.StartS3(t)
	awstest.Credentials(t)
	var broken sync.Map
	server.Meddle(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if _, is := broken.Load(strings.Split(r.URL.Path+"//", "/")[2]); is {
			// Anything but a missing head would have each call wait out its patience.
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		} else {
			next.ServeHTTP(w, r)
		}
	})
	var prefixes atomic.Int32
	t.Run("all", func(t *testing.T) {
		storetest.Run(t, func(t *testing.T) storetest.Subject {
			t.Parallel()
			prefix := fmt.Sprint("p", prefixes.Add(1))
			start := func() store.Store {
				broken.Delete(prefix)
				s, err := Open(t.Context(), server.URL(prefix), "shard")
				check(t, err)
				t.Cleanup(func() { s.Close() })
				return s
			}
			return storetest.Subject{Store: start(), Restart: start, Break: func() { broken.Store(prefix, true) }}
		})
	})
}

func TestCheckRefusesAServerThatFails(t *testing.T) {
	server := awstest.StartS3(t)
	awstest.Credentials(t)
	check(t, Check(t.Context(), server.URL("p")))
	if left, _ := filepath.Glob(filepath.Join(server.Dir, "p/check/*/*")); len(left) > 0 {
		t.Errorf("it leaves %v", left)
	}

	answering := func(status int, change func(http.ResponseWriter, *httptest.ResponseRecorder)) awstest.Meddler {
		return func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			answer := httptest.NewRecorder()
			next.ServeHTTP(answer, r)
			if r.Method == http.MethodPut && answer.Code == status {
				change(w, answer)
			}
			for name, values := range answer.Header() {
				w.Header()[name] = values
			}
			w.WriteHeader(answer.Code)
			answer.Body.WriteTo(w)
		}
	}
	ignoring := func(condition string) awstest.Meddler {
		granting := answering(http.StatusPreconditionFailed, func(_ http.ResponseWriter, answer *httptest.ResponseRecorder) {
			*answer = *httptest.NewRecorder()
			answer.Header().Set("ETag", `"granted"`)
		})
		return func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Header.Get(condition) != "" {
				granting(w, r, next)
			} else {
				next.ServeHTTP(w, r)
			}
		}
	}
	adding := func(name, value string) awstest.Meddler {
		return answering(http.StatusOK, func(w http.ResponseWriter, _ *httptest.ResponseRecorder) { w.Header().Set(name, value) })
	}
	for want, meddle := range map[string]awstest.Meddler{
		"raced with If-None-Match, 12 won": ignoring("If-None-Match"),
		"raced with If-Match, 12 won":      ignoring("If-Match"),
		"keeps versions":                   adding("x-amz-version-id", "3HL4kqtJ"),
		"lifecycle rule":                   adding("x-amz-expiration", `expiry-date="Fri, 23 Dec 2033 00:00:00 GMT", rule-id="all"`),
	} {
		server.Meddle(meddle)
		if err := Check(t.Context(), server.URL("p")); !errors.Is(err, ErrUnfit) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and not that it %s", err, want)
		}
	}

	// A conflict and a slowdown are no verdict, and nor is what S3 Express says of expiry.
	var requests atomic.Int32
	server.Meddle(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		switch n := requests.Add(1); {
		case n%7 == 0 && r.Method == http.MethodPut:
			http.Error(w, "<Error><Code>ConditionalRequestConflict</Code></Error>", http.StatusConflict)
		case n%11 == 0:
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		default:
			adding("x-amz-expiration", "NotImplemented")(w, r, next)
		}
	})
	check(t, Check(t.Context(), server.URL("p")))

	server.Meddle(nil)
	if err := Check(t.Context(), "s3://absent/p?endpoint="+server.Endpoint); !errors.Is(err, errRefused) {
		t.Errorf("a bucket that does not exist gives %v", err)
	}
}

func TestAnAnswerWithNoResultConfirmsNothing(t *testing.T) {
	awstest.Credentials(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, `<?xml version="1.0" encoding="UTF-8"?>`)
	}))
	defer server.Close()
	f, err := dial(t.Context(), "s3://b/p?endpoint="+server.URL, "shard")
	check(t, err)
	defer f.close()
	_, put := f.put(t.Context(), "slot", []byte("sold"), "")
	_, _, get := f.get(t.Context(), "slot", 0, 0)
	_, _, list := f.list(t.Context(), "", "")
	for kind, err := range map[string]error{"put": put, "get": get, "list": list, "delete": f.remove(t.Context(), []string{"slot"})} {
		if err == nil || !strings.Contains(err.Error(), "no result") {
			t.Errorf("a %s ends with %v", kind, err)
		}
	}
}
