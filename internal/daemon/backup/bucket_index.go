package backup

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	mathrand "math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A bucket has neither renames nor locks. So there the file SERIES is an index, which says which backups are
// whole and who holds which lock. It is replaced only on the condition that it is as it was read.
//
// A backup is published or withdrawn by such a write, in which the writer sees that it still has its locks. So
// one that was taken for dead, and is not, can only fail.
type index struct {
	Nonce string `json:"nonce"` // so that no ETag recurs
	// Last is the highest name that has been given. A higher one has been copied here, as from a folder, and counts as published.
	Last      string            `json:"last,omitempty"`
	Taking    string            `json:"taking,omitempty"` // the only backup that may yet be published
	Published []string          `json:"published,omitempty"`
	Holders   map[string]holder `json:"holders,omitempty"` // by a random ID
}

const indexFormat = 1

// isLitter reports whether a backup can never be in the series again.
func (x index) isLitter(name string) bool {
	return backupName.MatchString(name) && name <= x.Last && name != x.Taking && !slices.Contains(x.Published, name)
}

// adopt publishes those of the series' folders that have been copied here.
func (x *index) adopt(folders []string) {
	for _, name := range folders {
		if backupName.MatchString(name) && name > x.Last {
			x.Published, x.Last = append(x.Published, name), name
		}
	}
}

// encode adds a checksum, since whatever a damaged index left out would be erased.
func (x index) encode() []byte {
	body, _ := json.Marshal(x) // it has only strings and numbers
	return codec.Seal(body, indexFormat, []byte(seriesFile))
}

func decodeIndex(file []byte) (x index, err error) {
	if len(file) == 0 { // as in a folder
		return x, nil
	}
	if file, err = codec.Open(file, indexFormat, []byte(seriesFile)); err == nil {
		err = json.Unmarshal(file, &x)
	}
	if err != nil {
		err = fmt.Errorf("%w. Put an empty one in its place, and check the backups that are then listed", err)
	}
	return x, err
}

func (b bucket) readIndex(series string) (x index, etag *string, err error) {
	name := path.Join(series, seriesFile)
	for broken := 1; ; broken++ {
		out, err := b.client.GetObject(b.ctx, &s3.GetObjectInput{Bucket: &b.at.Bucket, Key: keyOf(name)})
		if err != nil {
			return x, nil, b.failed(name, err)
		}
		file, err := io.ReadAll(out.Body)
		if out.Body.Close(); err == nil {
			x, err = decodeIndex(file)
		} else if broken < resumes {
			continue
		}
		return x, out.ETag, b.failed(name, err)
	}
}

// update changes the index, if the session still has all its locks, and returns it. A change may be made
// again after it has landed.
func (b bucket) update(series string, change func(*index) error) (index, error) {
	const tries = 30
	name := path.Join(series, seriesFile)
	for try := 1; ; try++ {
		x, etag, err := b.readIndex(series)
		if err != nil {
			return x, err
		}
		//guard:bucket-fences-whoever-has-lost-a-lock false
		if !b.held.areAllIn(x) {
			return x, b.failed(series, errLockLost)
		}
		if err := change(&x); err != nil {
			return x, err
		}
		x.Nonce = rand.Text()
		err = b.putIf(name, x.encode(), etag, nil)
		switch {
		case hasCode(err, "AccessDenied"):
			return x, fmt.Errorf("%s: %w: %w", b.describe(name), errReadOnly, err)
		case !isOvertaken(err) || try == tries || !clock.Sleep(b.ctx, mathrand.N(time.Duration(try)*lockPoll)):
			return x, b.failed(name, err)
		}
	}
}

func (b bucket) makeSeries(series string) error {
	if err := b.checkEmpty(series, seriesFile); err != nil {
		return err
	}
	if err := b.putIf(path.Join(series, seriesFile), index{}.encode(), nil, new("*")); !isOvertaken(err) {
		return b.failed(series, err)
	}
	return nil
}

// folders returns the sorted names of the folders in a series.
func (b bucket) folders(series string) (names []string, _ error) {
	err := b.list(series, true, func(name string, _ int64) bool {
		if name, isFolder := strings.CutSuffix(name, "/"); isFolder {
			names = append(names, name)
		}
		return true
	})
	slices.Sort(names)
	return names, err
}

// A name is in the index before it has a file, so the index is always read after the folders.

func (b bucket) published(series string) ([]string, error) {
	names, err := b.folders(series)
	if err != nil {
		return nil, err
	}
	x, _, err := b.readIndex(series)
	if errors.Is(err, fs.ErrNotExist) { // it is no series
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	x.adopt(names)
	//guard:bucket-lists-only-published-backups x.Published => names
	all := slices.Sorted(slices.Values(x.Published))
	// A backup that has been deleted by hand is left out, but never on the word of a listing.
	all = slices.DeleteFunc(all, func(name string) bool {
		if slices.Contains(names, name) || err != nil {
			return false
		}
		missing := (&download{bucket: b, path: path.Join(series, name, ManifestFile)}).begin()
		if !errors.Is(missing, fs.ErrNotExist) {
			err = missing
		}
		//guard:bucket-lists-a-backup-that-a-listing-misses true
		return missing != nil
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

func (b bucket) stage(series string, name func(last string) string) (work string, discard func(), _ error) {
	folders, err := b.folders(series)
	if err != nil {
		return "", nil, err
	}
	x, err := b.update(series, func(x *index) error {
		x.adopt(folders)
		x.Last = name(x.Last)
		x.Taking = x.Last
		return nil
	})
	if err != nil {
		return "", nil, err
	}
	own := x.Taking
	discard = func() {
		b.tidy(func(b bucket) error {
			if x, _, err := b.readIndex(series); err != nil || slices.Contains(x.Published, own) {
				return err
			}
			// This settles a publication whose outcome is not known.
			_, err := b.update(series, func(x *index) error {
				if x.Taking == own {
					x.Taking = ""
				}
				return nil
			})
			return errors.Join(err, b.sweep(series, false))
		})
	}
	b.aside(b.ctx).sweep(series, false) // a pruning reports a failure
	return path.Join(series, own), discard, nil
}

func (b bucket) publish(series, name string) error {
	_, err := b.update(series, func(x *index) error {
		switch {
		case x.Taking == name:
			x.Taking, x.Published = "", append(x.Published, name)
		case !slices.Contains(x.Published, name):
			return b.failed(series, errLockLost)
		}
		return nil
	})
	return err
}

// sweep erases the backups that can never be in the series again, with their unfinished uploads.
// For a pruning it also erases all that earlier ones have left, so that none of those can replace a file any more.
func (b bucket) sweep(series string, forPruning bool) error {
	uploads, err := b.uploads(series)
	if err != nil {
		return err
	}
	folders, err := b.folders(series)
	if err != nil {
		return err
	}
	x, _, err := b.readIndex(series)
	if err != nil {
		return err
	}
	if !b.held.areAllIn(x) {
		return b.failed(series, errLockLost)
	}
	isLeft := func(folder string) bool { // a folder's unfinished backup may have been copied here
		return x.isLitter(folder) || folder == takingDir || forPruning && folder == pruningDir
	}
	for id, name := range uploads {
		folder, _, _ := strings.Cut(name, "/")
		//guard:bucket-pruning-ends-the-uploads-of-earlier-ones forPruning && => false &&
		if isLeft(folder) || forPruning && slices.Contains(x.Published, folder) {
			if err := b.abortUpload(path.Join(series, name), &id); err != nil {
				return err
			}
		}
	}
	for _, folder := range folders {
		if isLeft(folder) {
			if err := b.erase(path.Join(series, folder)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b bucket) scratch(series string) (work string, clear func() error, _ error) {
	clear = func() error {
		return b.tidy(func(aside bucket) error {
			aside.held = b.held
			return aside.sweep(series, true)
		})
	}
	folders, err := b.folders(series)
	if err == nil {
		_, err = b.update(series, func(x *index) error { x.adopt(folders); return nil })
	}
	if err == nil {
		err = b.sweep(series, true)
	}
	return path.Join(series, pruningDir, rand.Text()), clear, err
}

// replace begins an upload, and only then sees that it still has its locks. So either the upload is
// finished before the next pruning reads anything, or that one's sweep ends it.
func (b bucket) replace(series, from, to string) error {
	u := &upload{bucket: b, path: to}
	defer u.abort()
	if err := u.copyParts(from); err != nil {
		return err
	}
	unlock, err := b.lock(b.ctx, series, readingFile, syscall.LOCK_EX|lockAlongside) // an object that is open does not outlast this, as a file does
	if err != nil {
		return err
	}
	err = b.failed(to, u.join(nil))
	if unlock(); err != nil {
		return err
	}
	return b.delete(from)
}

func (b bucket) withdraw(series string, names []string) (int, error) {
	_, err := b.update(series, func(x *index) error {
		x.Published = slices.DeleteFunc(x.Published, func(name string) bool { return slices.Contains(names, name) })
		return nil
	})
	if err != nil {
		return 0, err
	}
	return len(names), nil
}
