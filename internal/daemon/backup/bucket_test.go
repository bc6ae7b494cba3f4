package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

// changed returns a place in a bucket, as another process would have it.
func changed(p place, change func(*bucket)) place {
	b := p.vault.(bucket)
	change(&b)
	return place{b, p.path}
}

// impatient soon takes a lock's holder for dead.
func impatient(b *bucket) { b.lease = 40 * time.Millisecond }

// sleepy shows no life while a test lasts.
func sleepy(b *bucket) { b.lease = time.Hour }

func tryOnce(b *bucket) {
	b.client = s3.New(b.client.Options(), func(o *s3.Options) { o.Retryer = aws.NopRetryer{} })
}

// wantAllWhole reads every backup that is listed.
func (b *bench) wantAllWhole(when string) []Listed {
	b.t.Helper()
	all := golden.Must(list(b.at))
	for _, listed := range all {
		if err := b.readAt(listed.dir); err != nil {
			b.t.Fatalf("%s, %s is listed: %v", when, listed.Name, err)
		}
	}
	return all
}

// wantNoLitter demands that the bucket has only the listed backups.
func (b *bench) wantNoLitter(when string) {
	b.t.Helper()
	if files, all := golden.Must(filesIn(b.files)), b.wantAllWhole(when); len(files) != 1+3*len(all) {
		b.t.Fatalf("%s, %d backups have the files %v", when, len(all), files)
	}
	if uploads := golden.Must(b.at.vault.(bucket).uploads(b.at.path)); len(uploads) > 0 {
		b.t.Fatalf("%s, there are the uploads %v", when, uploads)
	}
}

// A bucket that refuses every request from some one on is also a process that is killed there.
func TestABucketThatFailsAtAnyRequestLeavesOnlyWholeBackups(t *testing.T) {
	t.Parallel()
	for fault, meddle := range map[string]func(late int64, w http.ResponseWriter, r *http.Request, server http.Handler){
		"one is refused": func(late int64, w http.ResponseWriter, r *http.Request, server http.Handler) {
			if late == 0 {
				refuse(w, http.StatusServiceUnavailable, "SlowDown")
			} else {
				server.ServeHTTP(w, r)
			}
		},
		"one lands unanswered, and the rest are refused": func(late int64, w http.ResponseWriter, r *http.Request, server http.Handler) {
			if late == 0 {
				server.ServeHTTP(httptest.NewRecorder(), r)
			}
			refuse(w, http.StatusInternalServerError, "InternalError")
		},
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			b := newBucketBench(t)
			b.at = changed(b.at, impatient)
			failing := changed(changed(b.at, tryOnce), func(b *bucket) { b.lease = time.Second })
			b.add()
			for at, met := int64(1), true; met; at++ {
				when := fmt.Sprint("after request ", at)
				var count atomic.Int64
				b.server.Meddle(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
					if late := count.Add(1) - at; late < 0 {
						server.ServeHTTP(w, r)
					} else {
						meddle(late, w, r, server)
					}
				})
				before := b.names[len(b.names)-1]
				brief, cancel := context.WithCancel(t.Context())
				err := b.take(brief, failing)
				if err == nil && count.Load() < at {
					_, err = prune(brief, failing, Options{})
				}
				cancel()
				b.server.Meddle(nil)
				if met = count.Load() >= at; errors.As(err, new(flaw)) || !met && err != nil {
					t.Fatalf("%s: %v", when, err)
				}
				all := b.wantAllWhole(when)
				if latest := b.names[len(b.names)-1]; len(all) == 0 || all[len(all)-1].Name < max(before, latest) {
					t.Fatalf("%s, %s was taken, and the series has %v", when, latest, all)
				}
				must(t, b.take(t.Context(), b.at))
				golden.Must(prune(t.Context(), b.at, Options{}))
				b.wantNoLitter(when)
			}
		})
	}
}

// holdUp stops the first request that matches, until resume is called.
func (b *bench) holdUp(matches func(*http.Request) bool) (reached <-chan struct{}, resume func()) {
	met, resumed := make(chan struct{}), make(chan struct{})
	var once atomic.Bool
	b.server.Meddle(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if matches(r) && !once.Swap(true) {
			close(met)
			<-resumed
		}
		server.ServeHTTP(w, r)
	})
	resume = sync.OnceFunc(func() { close(resumed) })
	b.t.Cleanup(resume)
	return met, resume
}

func putOf(name string) func(*http.Request) bool {
	return func(r *http.Request) bool { return r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, name) }
}

func TestABackupThatWasTakenForDeadIsNotPublished(t *testing.T) {
	t.Parallel()
	b := newBucketBench(t)
	b.add()
	reached, resume := b.holdUp(putOf(ManifestFile))
	ended := make(chan error)
	go func() { ended <- b.take(t.Context(), changed(b.at, sleepy)) }()
	<-reached
	if all := golden.Must(list(b.at)); len(all) != 1 {
		t.Errorf("an unfinished backup is listed: %v", all)
	}
	must(t, changed(b.at, impatient).visit(t.Context(), func(ctx context.Context, series place) error {
		_, err := remove(ctx, series, Options{}.limiter(), map[string]bool{b.names[0]: true}) // on which it rests
		return err
	}))
	resume()
	err := <-ended
	if b.wantNoLitter("afterwards"); !errors.Is(err, errLockLost) {
		t.Errorf("it ends with %v", err)
	}
}

func TestAPruningThatWasTakenForDeadReplacesNoFile(t *testing.T) {
	t.Parallel()
	for step, matches := range map[string]func(*http.Request) bool{
		"begins its upload":   func(r *http.Request) bool { return r.Method == http.MethodPost && r.URL.Query().Has("uploads") },
		"finishes its upload": func(r *http.Request) bool { return r.Method == http.MethodPost && r.URL.Query().Has("uploadId") },
	} {
		t.Run(step, func(t *testing.T) {
			b := newBucketBench(t)
			b.apart = time.Minute
			for range 3 {
				b.add()
			}
			reached, resume := b.holdUp(matches)
			ended := make(chan error)
			go func() {
				ended <- changed(b.at, sleepy).visit(t.Context(), func(ctx context.Context, series place) error {
					defer golden.Must(series.lock(ctx, pruningFile, syscall.LOCK_EX))()
					_, err := remove(ctx, series, Options{}.limiter(), map[string]bool{b.names[1]: true}) // so the last would rest on the first
					return err
				})
			}()
			<-reached
			golden.Must(prune(t.Context(), changed(b.at, impatient), Options{}))
			resume()
			err := <-ended
			if b.wantNoLitter("afterwards"); err == nil {
				t.Error("it has succeeded")
			}
		})
	}
}

func TestALiveHolderKeepsItsLockOnABucket(t *testing.T) {
	t.Parallel()
	b := newBucketBench(t)
	b.add()
	b.add()
	unlock := golden.Must(lockSeries(t.Context(), changed(b.at, func(b *bucket) { b.lease = 2 * time.Second })))
	if err := b.at.visit(t.Context(), func(ctx context.Context, series place) error {
		_, err := lockSeries(ctx, series)
		return err
	}); !errors.Is(err, errLocked) {
		t.Errorf("a second writer gets %v", err)
	}
	unlock()

	_, release, err := Choose(t.Context(), b.where(0))
	must(t, err)
	brief, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if removed, _ := Prune(brief, b.series, Options{}); removed > 0 || b.read(0) != nil {
		t.Errorf("%d are removed beside a reader: %v", removed, b.read(0))
	}
	release()
	if removed, err := Prune(t.Context(), b.series, Options{}); removed != 1 {
		t.Errorf("%d are removed after it: %v", removed, err)
	}
}

func TestABucketThatMayOnlyBeReadIsRestoredFrom(t *testing.T) {
	t.Parallel()
	b := newBucketBench(t)
	b.add()
	b.add()
	b.server.Meddle(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Method != http.MethodGet {
			refuse(w, http.StatusForbidden, "AccessDenied")
		} else {
			server.ServeHTTP(w, r)
		}
	})
	chosen, release, err := Choose(t.Context(), b.series)
	must(t, err)
	if release(); chosen != b.where(1) {
		t.Errorf("%s is chosen", chosen)
	}
	must(t, b.restore(1, t.TempDir()))
	if err := b.take(t.Context(), b.at); err == nil || !strings.Contains(err.Error(), "AccessDenied") {
		t.Errorf("a backup ends with %v", err)
	}
}

func TestASeriesGoesOnAfterItIsCopiedFromAFolderToABucket(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.add()
	b.add(0)
	server, folder := awstest.StartS3(t), b.files
	b.series, b.files = server.URL(""), server.Dir
	b.at = golden.Must(locate(t.Context(), b.series))
	for _, name := range golden.Must(filesIn(folder)) {
		must(t, b.at.join(name).put(golden.Must(os.ReadFile(filepath.Join(folder, name)))))
	}
	if b.add(); len(b.wantAllWhole("once it is copied")) != 3 {
		t.Error("some are not listed")
	}
	if removed, err := Prune(t.Context(), b.series, Options{}); removed != 2 || err != nil || b.copies(0) > 0 {
		t.Errorf("%d are removed, and the deleted table is there %d times: %v", removed, b.copies(0), err)
	}
	must(t, b.read(2))
}

func TestOnlyOneBackupTakesAPlaceInABucket(t *testing.T) {
	t.Parallel()
	b := newBucketBench(t)
	reached, resume := b.holdUp(putOf(claimFile))
	ended := make(chan error)
	go func() {
		_, err := b.at.vault.lockEmpty("/plain")
		ended <- err
	}()
	<-reached
	defer golden.Must(b.at.vault.lockEmpty("/plain"))()
	if resume(); <-ended == nil {
		t.Error("two backups have the place")
	}
	if _, err := b.at.vault.lockEmpty(b.at.path); err == nil {
		t.Error("a plain backup has the place of a series")
	}
}

// cutShort hangs up on a download after some bytes.
type cutShort struct {
	http.ResponseWriter
	left int
}

func (w *cutShort) Write(p []byte) (int, error) {
	if w.left -= len(p); w.left < 0 {
		panic(http.ErrAbortHandler)
	}
	return w.ResponseWriter.Write(p)
}

func TestALargeObjectIsSentInPartsAndReadThroughBreaks(t *testing.T) {
	t.Parallel()
	b, content := newBucketBench(t), make([]byte, 2*leastPart+5)
	rand.Read(content)
	file, write := b.at.join("large"), func(w io.Writer) error {
		for piece := range slices.Chunk(content, 1<<16) {
			if _, err := w.Write(piece); err != nil {
				return err
			}
		}
		return nil
	}
	b.server.Meddle(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.URL.Query().Get("partNumber") == "2" {
			io.Copy(io.Discard, r.Body)
			refuse(w, http.StatusForbidden, "AccessDenied")
		} else {
			server.ServeHTTP(w, r)
		}
	})
	if err := file.vault.create(file.path, write); err == nil {
		t.Fatal("a refused part is not noticed")
	}
	b.wantNoLitter("after a refused part")

	b.server.Meddle(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		server.ServeHTTP(&cutShort{w, 1 << 20}, r)
	})
	must(t, file.vault.create(file.path, write))
	if got, err := file.read(); !bytes.Equal(got, content) {
		t.Fatalf("%d bytes are read back: %v", len(got), err)
	}
	opened := golden.Must(file.vault.open(file.path))
	defer opened.Close()
	must(t, file.remove())
	must(t, file.put(content[1:]))
	if _, err := io.ReadAll(opened); !errors.Is(err, errReplaced) {
		t.Errorf("an object that is replaced while it is read gives %v", err)
	}
}

func TestABucketThatHangsFailsTheBackup(t *testing.T) {
	t.Parallel()
	b := newBucketBench(t)
	b.add()
	_, resume := b.holdUp(putOf(".dump.zst"))
	err := b.take(t.Context(), changed(golden.Must(locateInBucket(t.Context(), b.series, 2*time.Second)), tryOnce))
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("it ends with %v", err)
	}
	if resume(); len(b.wantAllWhole("afterwards")) != 1 {
		t.Error("it is listed")
	}
}

// Bug QL3. Backups that follow each other at once left a pruning one turn each, and it needs one for every dump.
func TestAPruningReplacesDumpsBesideABackupThatIsBeingTaken(t *testing.T) {
	t.Parallel()
	b := newBucketBench(t)
	b.add()
	b.add(0)
	first, second := b.names[0], b.at.join(b.names[1])
	reached, resume := b.holdUp(putOf(ManifestFile))
	ended := make(chan error)
	go func() { ended <- b.take(t.Context(), b.at) }()
	<-reached
	go func() {
		ended <- b.at.visit(t.Context(), func(ctx context.Context, series place) error {
			_, err := remove(ctx, series, Options{}.limiter(), map[string]bool{first: true})
			return err
		})
	}()
	for limit := time.Now().Add(time.Minute); ; time.Sleep(lockPoll) {
		c, err := openChain(second, filepath.Base(second.path), 0, everyBase)
		if c.close(); err == nil && len(c.files) == 1 {
			break
		} else if time.Now().After(limit) {
			t.Error("the dump is not replaced: ", err)
			break
		}
	}
	if all := golden.Must(list(b.at)); len(all) != 2 {
		t.Errorf("beside that backup, the series has %v", all)
	}
	resume()
	must(t, errors.Join(<-ended, <-ended))
	b.wantNoLitter("afterwards")
}

// moveTo goes on with a copy of the series' files, in the place of another bench's.
func (b *bench) moveTo(other *bench) {
	for _, name := range golden.Must(filesIn(b.files)) {
		if other.server == nil {
			must(b.t, os.MkdirAll(filepath.Dir(filepath.Join(other.files, name)), 0o700))
		}
		must(b.t, other.at.join(name).remove())
		must(b.t, other.at.join(name).put(golden.Must(os.ReadFile(filepath.Join(b.files, name)))))
	}
	b.series, b.files, b.at, b.server = other.series, other.files, other.at, other.server
}

// killAmidABackup leaves what a writer does that is killed there.
func (b *bench) killAmidABackup() {
	work, _, err := b.at.vault.stage(b.at.path, func(last string) string {
		return fmt.Sprintf("%08d-20200101T000000Z", golden.Must(strconv.Atoi(last[:8]))+1)
	})
	must(b.t, err)
	must(b.t, b.at.at(work).dump(0).put([]byte("a customer's details")))
}

// Bug QL4.
func TestASeriesThatWasKilledCanBeCopiedEitherWay(t *testing.T) {
	t.Parallel()
	wantOnlyTheLatest := func(t *testing.T, b *bench) {
		t.Helper()
		golden.Must(Prune(t.Context(), b.series, Options{}))
		if dumps := golden.Must(filepath.Glob(dumpPath(filepath.Join(b.files, "*"), 0))); len(dumps) != 1 || len(b.wantAllWhole("once it is pruned")) != 1 {
			t.Errorf("once it is pruned, it has %v", dumps)
		}
	}
	t.Run("to a folder", func(t *testing.T) {
		b := newBucketBench(t)
		b.add()
		b.killAmidABackup()
		b.moveTo(newBench(t))
		b.wantAllWhole("once it is copied")
		wantOnlyTheLatest(t, b)
	})
	t.Run("to a bucket", func(t *testing.T) {
		b := newBench(t)
		b.add()
		b.killAmidABackup()
		b.moveTo(newBucketBench(t))
		wantOnlyTheLatest(t, b)
	})
	t.Run("there and back, after backups have failed", func(t *testing.T) {
		b := newBucketBench(t)
		b.add()
		for range 2 {
			extend(t.Context(), b.at, func() *Manifest { return new(manifestOf("a")) }, func(place, map[int]base) error { return io.ErrClosedPipe })
		}
		b.moveTo(newBench(t))
		for range 3 {
			b.add()
		}
		b.moveTo(newBucketBench(t))
		if b.add(); len(b.wantAllWhole("once it is back")) != 5 {
			t.Error("some backups are gone")
		}
	})
}
