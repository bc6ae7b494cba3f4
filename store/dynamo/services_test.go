package dynamo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// intercept has a store's requests pass through a function, which is given DynamoDB's operation, or "" for S3.
func intercept(s *Store, f func(operation string, r *http.Request, pass http.RoundTripper) (*http.Response, error)) {
	pass := s.http.Transport
	s.http.Transport = transportFunc(func(r *http.Request) (*http.Response, error) {
		_, operation, _ := strings.Cut(r.Header.Get("X-Amz-Target"), ".")
		return f(operation, r, pass)
	})
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// Bug XF5.
func TestAStoreStopsWhenItsTableBecomesGlobal(t *testing.T) {
	_, process := start(t)
	s := process()
	intercept(s, func(operation string, r *http.Request, pass http.RoundTripper) (*http.Response, error) {
		if operation != "DescribeTable" {
			return pass.RoundTrip(r)
		}
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"Table": {"Replicas": [{"RegionName": "eu-west-1"}]}}`)), Request: r}, nil
	})
	c := claim(t, s, "p", 1)
	s.DescribeEvery(10 * time.Millisecond)
	select {
	case <-s.Stopped():
	case <-time.After(10 * time.Second):
		t.Fatal("it has not stopped")
	}
	if s.Write(t.Context(), c, heavyValue("k")) == nil {
		t.Error("it has taken a write")
	}
}

// Bug XF3.
func TestCallsThatNeedNoObjectGoOnWhileS3Hangs(t *testing.T) {
	_, process := start(t)
	s, hung := process(), make(chan struct{})
	c := claim(t, s, "p", 1)
	intercept(s, func(operation string, r *http.Request, pass http.RoundTripper) (*http.Response, error) {
		if operation != "" {
			return pass.RoundTrip(r)
		}
		select {
		case hung <- struct{}{}:
		case <-r.Context().Done():
		}
		<-r.Context().Done()
		return nil, r.Context().Err()
	})
	for range maxRequests {
		go s.Write(t.Context(), c, largeValue("large"))
		<-hung
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*store.Timeout)
	defer cancel()
	if err := s.Write(ctx, c, heavyValue("small")); err != nil {
		t.Error(err)
	}
}

// Bug ST5. Each Query lasts for five writes, so changes come and go meanwhile. A write waits for the reader's
// next look at the head, if that comes soon, so the test does not depend on who is the quicker.
func TestASlowReadOutlastsTheWritesBesideIt(t *testing.T) {
	_, process := start(t)
	reader, writer := process(), process()
	c := claim(t, writer, "p", 1)
	writeAll(t, writer, c, heavyValue("old"))
	var queries atomic.Int64
	looked := make(chan struct{}, 1)
	intercept(reader, func(operation string, r *http.Request, pass http.RoundTripper) (*http.Response, error) {
		answer, err := pass.RoundTrip(r)
		if operation != "Query" {
			select {
			case looked <- struct{}{}:
			default:
			}
			return answer, err
		}
		n := queries.Add(1)
		if n > 10 {
			return nil, errors.New("it is overtaken again and again")
		}
		for i := range 5 {
			select {
			case <-looked:
			case <-time.After(100 * time.Millisecond):
			}
			writer.Write(t.Context(), c, heavyValue(fmt.Sprint("w", n, "-", i)))
		}
		return answer, err
	})
	if page, err := reader.Read(t.Context(), store.Key("p", []byte("old"))); err != nil || len(page.Items) != 1 {
		t.Errorf("it reads %d items: %v", len(page.Items), err)
	}
}
