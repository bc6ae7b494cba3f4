package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

// ErrUnfit means that a server or a bucket does not do what the store relies on.
var ErrUnfit = errors.New("it cannot hold a cluster's records")

const races, racers = 6, 12

// Check races conditional writes at a URL, and tries each other request that a shard makes. It leaves nothing behind.
// A server that passes may still fail rarely, or when it is short of a quorum.
func Check(ctx context.Context, url string) error {
	f, err := dial(ctx, url, "check")
	if err != nil {
		return err
	}
	defer f.close()
	return checkFolder(ctx, f)
}

func checkFolder(ctx context.Context, f *folder) (err error) {
	f.pace.SetLimit(rate.Inf)
	own := fmt.Sprintf("%016x/", f.draw())
	var names []string
	for len(names) < races && err == nil {
		names = append(names, fmt.Sprint(own, len(names)))
		err = f.checkName(ctx, names[len(names)-1])
	}
	if err == nil {
		var all []listed
		if all, err = f.listAll(ctx, own); err == nil && (len(all) != races || slices.ContainsFunc(all, func(o listed) bool { return o.size == 0 })) {
			err = unfit("a listing does not show the objects that have been written")
		}
	}
	if err == nil || errors.Is(err, ErrUnfit) {
		err = cmp.Or(err, f.removeAll(ctx, names))
	}
	if err == nil {
		if _, err = f.load(ctx, names[0], 0); errors.Is(err, errMissing) {
			return nil
		}
		err = cmp.Or(err, unfit("an object can be read after it has been deleted"))
	}
	return fmt.Errorf("%s: %w", f.place, err)
}

func unfit(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrUnfit, fmt.Sprintf(format, args...))
}

// checkName races to create an object, and then to replace it.
func (f *folder) checkName(ctx context.Context, name string) error {
	first, err := f.race(ctx, name, "If-None-Match", "")
	switch {
	case err != nil:
		return err
	case first.versioned:
		return unfit("the bucket keeps versions, so nothing would ever be erased: use one that has never had versioning")
	case first.expires:
		return unfit("a lifecycle rule would delete its objects")
	}
	second, err := f.race(ctx, name, "If-Match", first.etag)
	if err != nil {
		return err
	}
	part, err := f.loadRange(ctx, name, 2, 5)
	if err == nil && !bytes.Equal(part, second.body[2:7]) {
		return unfit("a read of a range gives other bytes")
	}
	return err
}

// race returns the one write of many that has won.
func (f *folder) race(ctx context.Context, name, condition, etag string) (won object, _ error) {
	var rivals errgroup.Group
	start, outcomes, bodies := make(chan struct{}), make([]object, racers), make([][]byte, racers)
	for i := range racers {
		bodies[i] = fmt.Appendf(nil, "%016x %d", f.draw(), i)
		rivals.Go(func() (err error) {
			<-start
			outcomes[i], err = f.save(ctx, name, bodies[i], etag)
			return err
		})
	}
	close(start)
	if err := rivals.Wait(); errors.Is(err, errMissing) || errors.Is(err, errUnsettled) {
		return won, unfit("writes with %s: %v", condition, err)
	} else if err != nil {
		return won, err
	}
	winners := 0
	for i, o := range outcomes {
		if bytes.Equal(o.body, bodies[i]) {
			won, winners = o, winners+1
		}
	}
	//guard:bucket-check-wants-one-winner winners != 1 => winners == 0
	if winners != 1 {
		return won, unfit("of %d writes that raced with %s, %d won", racers, condition, winners)
	}
	found, err := f.load(ctx, name, 0)
	if errors.Is(err, errMissing) || err == nil && (!bytes.Equal(found.body, won.body) || found.etag != won.etag || won.etag == "") {
		return won, unfit("a read does not show the write that has just won, with its ETag")
	}
	return won, err
}
