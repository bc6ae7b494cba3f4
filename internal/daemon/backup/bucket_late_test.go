package backup

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// eager tries a request again at once, and however many have failed.
func eager(b *bucket) {
	b.client = s3.New(b.client.Options(), func(o *s3.Options) {
		o.Retryer = retry.NewStandard(func(o *retry.StandardOptions) {
			o.Backoff = retry.BackoffDelayerFunc(func(int, error) (time.Duration, error) { return 0, nil })
			o.RateLimiter = ratelimit.None
		})
	})
}

// A straggler is a try that has failed, and is still on its way.
type straggler struct {
	what string
	land func()
}

// delay fails the first try of each request that matches, and returns those that have been kept since the last call.
func (b *bench) delay(matches func(*http.Request) bool) (kept func() []straggler) {
	var mu sync.Mutex
	var late []straggler
	b.server.Meddle(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if !matches(r) || !strings.Contains(r.Header.Get("Amz-Sdk-Request"), "attempt=1") {
			server.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		again := r.Clone(b.t.Context())
		mu.Lock()
		defer mu.Unlock()
		late = append(late, straggler{r.Method + " " + r.URL.String(), func() {
			again.Body = io.NopCloser(bytes.NewReader(body))
			server.ServeHTTP(httptest.NewRecorder(), again)
		}})
		refuse(w, http.StatusInternalServerError, "InternalError")
	})
	return func() (all []straggler) {
		mu.Lock()
		defer mu.Unlock()
		all, late = late, nil
		return all
	}
}

func writes(r *http.Request) bool { return r.Method != http.MethodGet }

// Bug BG1.
func TestNoWriteThatLandsLateSpoilsASeries(t *testing.T) {
	t.Parallel()
	b := newBucketBench(t)
	b.at, b.apart = changed(b.at, eager), time.Minute
	kept := b.delay(writes)
	for range 5 {
		b.add()
	}
	golden.Must(b.remove(t.Context(), 0, 2))
	golden.Must(b.remove(t.Context(), 1))
	late, written := kept(), map[string]bool{}
	b.server.Meddle(nil)
	for _, try := range slices.Backward(late) {
		try.land()
		if all := b.wantAllWhole("after a late " + try.what); len(all) != 2 {
			t.Fatalf("after a late %s, the series has %v", try.what, all)
		}
		if strings.HasPrefix(try.what, "PUT") && strings.Contains(try.what, pruningDir+"/") && written[try.what] {
			t.Errorf("two merges are written with %s", try.what)
		}
		written[try.what] = true
	}
	golden.Must(prune(t.Context(), b.at, Options{}))
	b.wantNoLitter("afterwards")
}

func TestAFailedBackupsLateRequestsSpareTheNextInItsPlace(t *testing.T) {
	t.Parallel()
	b := newBucketBench(t)
	file := changed(b.at, eager).at("/plain").dump(0)
	kept := b.delay(writes)
	must(t, file.put([]byte("failed")))
	must(t, file.remove())
	late := kept()
	must(t, file.put([]byte("taken again")))
	for _, try := range late {
		try.land()
		if got, err := file.read(); string(got) != "taken again" {
			t.Fatalf("after a late %s, the file has %q: %v", try.what, got, err)
		}
	}
}

func TestAFileIsStoredThoughItsFirstAnswerIsLost(t *testing.T) {
	t.Parallel()
	b := newBucketBench(t)
	file := changed(b.at, eager).join("file")
	b.server.Meddle(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if writes(r) && strings.Contains(r.Header.Get("Amz-Sdk-Request"), "attempt=1") {
			server.ServeHTTP(httptest.NewRecorder(), r)
			refuse(w, http.StatusInternalServerError, "InternalError")
		} else {
			server.ServeHTTP(w, r)
		}
	})
	if must(t, file.put([]byte("first"))); file.put([]byte("other")) == nil {
		t.Error("a second file is stored under the name")
	}
}

// Bugs BG2 and BG4.
func TestAnAnswerWithNoResultIsTriedAgain(t *testing.T) {
	t.Parallel()
	b := newBucketBench(t)
	b.at = changed(b.at, eager)
	b.server.Meddle(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Method != http.MethodDelete && strings.Contains(r.Header.Get("Amz-Sdk-Request"), "attempt=1") {
			io.Copy(io.Discard, r.Body)
			io.WriteString(w, `<?xml version="1.0" encoding="UTF-8"?>`+"\n   ")
		} else {
			server.ServeHTTP(w, r)
		}
	})
	for range 2 {
		if err := b.take(t.Context(), b.at); err != nil {
			t.Fatal("a backup fails: ", err)
		}
	}
	if removed, err := prune(t.Context(), b.at, Options{}); removed != 1 || err != nil {
		t.Errorf("%d are removed: %v", removed, err)
	}
	b.wantNoLitter("afterwards")
}

// Bug BG2.
func TestNoListingMakesAPruningRemoveWhatIsNeeded(t *testing.T) {
	t.Parallel()
	b := newBucketBench(t)
	b.add()
	for first, met := int64(1), true; met; first++ {
		b.add()
		var listings atomic.Int64
		b.server.Meddle(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if r.URL.Query().Has("delimiter") {
				if n := listings.Add(1); n == first || n == first+1 { // it misses the latest
					fmt.Fprintf(w, "<ListBucketResult><IsTruncated>false</IsTruncated><CommonPrefixes><Prefix>%s%s/</Prefix></CommonPrefixes></ListBucketResult>",
						*prefixOf(b.at.path), b.names[len(b.names)-2])
					return
				}
			}
			server.ServeHTTP(w, r)
		})
		golden.Must(prune(t.Context(), b.at, Options{}))
		b.server.Meddle(nil)
		met = listings.Load() >= first
		b.wantAllWhole(fmt.Sprint("after listing ", first))
	}
}

func TestACopyThatGoesWrongKeepsTheEarlierBackups(t *testing.T) {
	t.Parallel()
	b := newBucketBench(t)
	b.add()
	b.add()
	b.server.Meddle(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		answer := httptest.NewRecorder()
		server.ServeHTTP(answer, r)
		if r.Method == http.MethodPost && r.URL.Query().Has("uploadId") {
			copied := golden.Must(os.ReadFile(dumpPath(b.dir(1), 0)))
			copied[len(copied)-9] ^= 1
			os.WriteFile(dumpPath(b.dir(1), 0), copied, 0o600)
		}
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		answer.Body.WriteTo(w)
	})
	if removed, err := prune(t.Context(), b.at, Options{}); removed > 0 || err == nil {
		t.Fatalf("pruning has removed %d: %v", removed, err)
	}
	must(t, b.read(0))
}

// Bugs BG7 and BF9.
func TestTheNextBackupClearsTheUploadsOfOneThatWasKilled(t *testing.T) {
	t.Parallel()
	b := newBucketBench(t)
	work, _, err := b.at.vault.stage(b.at.path, func(string) string { return "00000001-20200101T000000Z" })
	must(t, err)
	u := &upload{bucket: b.at.vault.(bucket), path: dumpPath(work, 0), pending: []byte("a customer's details")}
	must(t, u.sendPart())
	b.add()
	b.wantNoLitter("after the next backup")
}

// Bug BK5.
func TestEachWriteHasTheChecksumThatObjectLockDemands(t *testing.T) {
	t.Parallel()
	b := newBucketBench(t)
	b.server.Meddle(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		body, _ := io.ReadAll(r.Body)
		sum := md5.Sum(body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); r.Method == http.MethodPut && len(body) > 0 && r.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(sum[:]) {
			refuse(w, http.StatusBadRequest, "InvalidRequest")
		} else {
			server.ServeHTTP(w, r)
		}
	})
	b.add()
	must(t, b.at.vault.create("/large", func(w io.Writer) error {
		_, err := w.Write(make([]byte, leastPart))
		return err
	}))
}
