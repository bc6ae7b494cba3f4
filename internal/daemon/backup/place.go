package backup

import (
	"cmp"
	"context"
	"io"
	"path/filepath"

	"github.com/ferrybook/mayfly/internal/base/s3url"
)

// A vault is what keeps backups: the file system, or a bucket. It decides nothing about them.
// A file that is missing gives fs.ErrNotExist.
type vault interface {
	// session returns the vault for one piece of work, with its own locks. If the vault itself
	// fails, it ends that work with fail, so that an outage is never taken for damage.
	session(ctx context.Context, fail func(error)) vault
	// describe returns a path as the operator knows it, and address as locate takes it.
	describe(path string) string
	address(path string) string

	// exists says no if the vault fails.
	exists(path string) bool
	open(path string) (io.ReadCloser, error)
	// create stores what write writes, as a new file. A failure may leave a part of it.
	create(path string, write func(io.Writer) error) error
	// put stores all of a new file, or none.
	put(path string, content []byte) error
	// remove works after the session has failed too.
	remove(path string) error
	// size returns the bytes in a folder's files.
	size(dir string) int64
	// lockEmpty takes a folder that has no file.
	lockEmpty(dir string) (unlock func(), _ error)

	// makeSeries makes one of a folder that has no file.
	makeSeries(series string) error
	// seriesAround returns a backup's true path, and that of the series in which it would be. They may be empty.
	seriesAround(dir string) (real, series string)
	// lock takes one of a series' locks, as flock does. The error is errReadOnly if nothing may be written there.
	lock(ctx context.Context, series, name string, how int) (unlock func(), _ error)
	// published returns the sorted names in a series, among which are no backups that are unfinished or removed.
	published(series string) ([]string, error)
	// stage returns an empty folder for the next backup, which name names after the last. discard removes it, unless it is published.
	stage(series string, name func(last string) string) (work string, discard func(), _ error)
	publish(series, name string) error
	// scratch returns an empty folder for a pruning. clear erases that, and the backups that are withdrawn.
	scratch(series string) (work string, clear func() error, _ error)
	// replace moves a file from there into a backup, at one stroke.
	replace(series, from, to string) error
	// withdraw takes backups out of a series, in this order or all at once, and returns how many.
	withdraw(series string, names []string) (int, error)
}

// A place is a file or a folder in a vault.
type place struct {
	vault vault
	path  string
}

// locate returns the place that a path or a bucket's URL names.
func locate(ctx context.Context, where string) (place, error) {
	if s3url.Is(where) {
		return locateInBucket(ctx, where, stallTimeout)
	}
	return local(where), nil
}

// visit does a piece of work at the place that a path or a URL names.
func visit(ctx context.Context, where string, work func(context.Context, place) error) error {
	p, err := locate(ctx, where)
	if err != nil {
		return err
	}
	return p.visit(ctx, work)
}

// visit does a piece of work in a session. If that fails because the vault has, it returns the vault's own error.
func (p place) visit(ctx context.Context, work func(context.Context, place) error) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	if err := work(ctx, place{p.vault.session(ctx, end), p.path}); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (p place) String() string { return p.vault.describe(p.path) }

// at returns another place in the same vault.
func (p place) at(path string) place { return place{p.vault, path} }

func (p place) join(name string) place { return p.at(filepath.Join(p.path, name)) }

func (p place) put(content []byte) error { return p.vault.put(p.path, content) }

func (p place) remove() error { return p.vault.remove(p.path) }

func (p place) read() ([]byte, error) {
	file, err := p.vault.open(p.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}
