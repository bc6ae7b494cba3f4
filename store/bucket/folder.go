package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/store"
)

const (
	// mostPuts is how many a shard sends in any second, repeats included.
	mostPuts, putBurst = 250, 16
	// atOnce is how many requests one job has under way.
	atOnce = 32
	// largest is the size that a request allows time for, if it knows none.
	largest = 16 << 20
	// pageBytes is more than a page of a listing has.
	pageBytes = 1 << 19
)

// A folder is the objects under one prefix. It times, paces and counts their requests.
type folder struct {
	server
	prefix string
	place  string // its URL, less the way there
	pace   *rate.Limiter
	draw   func() uint64 // a random number
	delay  atomic.Pointer[func() time.Duration]

	// Callers wait for the values that are read and the blobs that are written. All other bulk is a chore.
	values, blobs, chores lane

	puts, gets, lists, removes atomic.Uint64
}

func newFolder(s server, prefix, place string) *folder {
	// The clock is in it, since an image of the process has the generator's state.
	draw := func() uint64 { return rand.Uint64() ^ uint64(time.Now().UnixNano()) }
	f := &folder{server: s, prefix: prefix, place: place, pace: rate.NewLimiter(mostPuts-putBurst, putBurst), draw: draw}
	f.values.allowed, f.blobs.allowed, f.chores.allowed = firstLane, firstLane, firstLane
	return f
}

func (f *folder) requests() map[string]uint64 {
	return map[string]uint64{"put": f.puts.Load(), "get": f.gets.Load(), "list": f.lists.Load(), "delete": f.removes.Load()}
}

// bootOf returns a boot for whatever was created here with a random number.
func (f *folder) bootOf(id uint64) store.Boot {
	h := fnv.New64a()
	fmt.Fprint(h, id, f.place)
	return max(1, store.Boot(h.Sum64()))
}

// request makes one that moves about so many bytes. It may be silent for a second more with each MB, which a proxy may be passing on.
func (f *folder) request(ctx context.Context, count *atomic.Uint64, size int, send func(context.Context) error) error {
	ctx, end := watch(ctx, 2*store.Timeout+time.Duration(size)*time.Microsecond)
	defer end()
	count.Add(1)
	if draw := f.delay.Load(); draw != nil && !clock.Sleep(ctx, (*draw)()) {
		return context.Cause(ctx)
	}
	err := send(ctx)
	if err != nil && context.Cause(ctx) == errStalled {
		f.close() // the others may have died too
		return errStalled
	}
	return err
}

// An object is what was found under a name.
type object struct {
	body []byte
	receipt
}

// read makes one try at a whole object of about so many bytes.
func (f *folder) read(ctx context.Context, name string, about int) (o object, err error) {
	err = f.request(ctx, &f.gets, about, func(ctx context.Context) (err error) {
		o.body, o.etag, err = f.get(ctx, f.prefix+name, 0, 0)
		return err
	})
	return o, err
}

var errUnsettled = errors.New("the server has refused a write, and then shown no reason to")

// write makes one try to replace the object with an ETag or, given none, to create one. It returns what has the name now,
// which may be another's, or errMissing. A refusal alone does not tell, since an earlier try may have landed.
func (f *folder) write(ctx context.Context, name string, body []byte, etag string) (o object, err error) {
	if err := f.pace.Wait(ctx); err != nil {
		return o, err
	}
	err = f.request(ctx, &f.puts, len(body), func(ctx context.Context) (err error) {
		o.receipt, err = f.put(ctx, f.prefix+name, body, etag)
		return err
	})
	if o.body = body; !errors.Is(err, errCondition) {
		return o, err
	}
	o, err = f.read(ctx, name, len(body))
	if etag == "" && errors.Is(err, errMissing) || err == nil && o.etag == etag {
		return o, errUnsettled
	}
	return o, err
}

// fewTries is for a job that someone waits for. They take about three seconds.
const fewTries, endlessTries = 10, math.MaxInt

// persist repeats a try for as long as its outcome is unknown.
func persist[T any](ctx context.Context, f *folder, tries int, try func() (T, error)) (T, error) {
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, 800*time.Millisecond) {
		result, err := try()
		isFinal := err == nil || errors.Is(err, errMissing) || errors.Is(err, errRefused) && tries <= fewTries
		if tries--; isFinal || tries == 0 || !clock.Sleep(ctx, pause/2+time.Duration(f.draw()%uint64(pause))) {
			return result, err
		}
	}
}

// load is read, with a few tries.
func (f *folder) load(ctx context.Context, name string, about int) (object, error) {
	return persist(ctx, f, fewTries, func() (object, error) { return f.read(ctx, name, about) })
}

// save is write, with a few tries.
func (f *folder) save(ctx context.Context, name string, body []byte, etag string) (object, error) {
	return persist(ctx, f, fewTries, func() (object, error) { return f.write(ctx, name, body, etag) })
}

// create stores an object under a name that only this run gives out.
func (f *folder) create(ctx context.Context, name string, body []byte) error {
	found, err := f.save(ctx, name, body, "")
	if err == nil && !bytes.Equal(found.body, body) {
		return ErrTaken
	}
	return err
}

// loadRange returns part of an object.
func (f *folder) loadRange(ctx context.Context, name string, offset, size int) ([]byte, error) {
	return persist(ctx, f, fewTries, func() (body []byte, err error) {
		err = f.request(ctx, &f.gets, size, func(ctx context.Context) (err error) {
			body, _, err = f.get(ctx, f.prefix+name, offset, size)
			return err
		})
		return body, err
	})
}

// listAll returns the objects under a prefix, which ends with a slash or is empty.
func (f *folder) listAll(ctx context.Context, prefix string) (all []listed, _ error) {
	for token := ""; ; {
		var next string
		page, err := persist(ctx, f, fewTries, func() (page []listed, err error) {
			err = f.request(ctx, &f.lists, pageBytes, func(ctx context.Context) (err error) {
				page, next, err = f.list(ctx, f.prefix+prefix, token)
				return err
			})
			return page, err
		})
		for _, o := range page {
			all = append(all, listed{strings.TrimPrefix(o.name, f.prefix), o.size})
		}
		if token = next; err != nil || token == "" {
			return all, err
		}
	}
}

// removeAll deletes objects, whether or not they are there.
func (f *folder) removeAll(ctx context.Context, names []string) (err error) {
	for some := range slices.Chunk(names, maxRemove) {
		keys := make([]string, len(some))
		for i, name := range some {
			keys[i] = f.prefix + name
		}
		_, failure := persist(ctx, f, fewTries, func() (any, error) {
			return nil, f.request(ctx, &f.removes, largest, func(ctx context.Context) error { return f.remove(ctx, keys) })
		})
		err = cmp.Or(err, failure)
	}
	return err
}
