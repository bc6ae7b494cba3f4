package backup

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/s3url"
)

// A bucket is the vault of an S3 bucket. A path is a slash and a key, and the files are laid out as in a folder.
type bucket struct {
	client *s3.Client
	at     s3url.Location // with no prefix
	lease  time.Duration  // lockLease, but in tests

	ctx  context.Context
	fail func(error)
	held *heldLocks
}

const (
	// claimFile keeps a second backup out of a plain one's place, until that has ended.
	claimFile = "TAKING"
	// tidyTimeout is how long a session that has ended may take to remove what it has left.
	tidyTimeout = 10 * time.Second
	// deletesAtOnce is how many objects are deleted side by side.
	deletesAtOnce = 16
)

func locateInBucket(ctx context.Context, url string, stall time.Duration) (place, error) {
	at, err := s3url.Parse(url)
	if err != nil {
		return place{}, err
	}
	client, err := at.Client(ctx, giveUpAfter(stall), func(o *s3.Options) {
		// Every file has checksums of its own, and is read back.
		o.RequestChecksumCalculation, o.ResponseChecksumValidation = aws.RequestChecksumCalculationWhenRequired, aws.ResponseChecksumValidationWhenRequired
	})
	dir := "/" + at.Prefix
	at.Prefix = ""
	return place{bucket{client: client, at: at, lease: lockLease}.session(ctx, func(error) {}), dir}, err
}

// giveUpAfter fails a request that has moved no byte for so long. A slow one may take as long as it needs.
func giveUpAfter(stall time.Duration) func(*s3.Options) {
	return func(o *s3.Options) {
		o.HTTPClient = o.HTTPClient.(*awshttp.BuildableClient).WithReadTimeout(0).WithTransportOptions(func(t *http.Transport) {
			dial := t.DialContext
			t.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
				conn, err := dial(ctx, network, addr)
				if err != nil {
					return nil, err
				}
				return watchedConn{conn, stall}, nil
			}
		})
	}
}

type watchedConn struct {
	net.Conn
	stall time.Duration
}

func (c watchedConn) Read(p []byte) (int, error) {
	c.SetDeadline(time.Now().Add(c.stall))
	return c.Conn.Read(p)
}

func (c watchedConn) Write(p []byte) (int, error) {
	c.SetDeadline(time.Now().Add(c.stall))
	return c.Conn.Write(p)
}

func (b bucket) session(ctx context.Context, fail func(error)) vault {
	b.ctx, b.fail, b.held = ctx, fail, &heldLocks{}
	return b
}

// aside returns the bucket for calls that are no part of the session's work, and whose failure does not end it.
func (b bucket) aside(ctx context.Context) bucket { return b.session(ctx, func(error) {}).(bucket) }

// tidy takes a step aside, which may outlast the session for a moment.
func (b bucket) tidy(step func(bucket) error) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(b.ctx))
	defer cancel()
	defer context.AfterFunc(b.ctx, func() { time.AfterFunc(tidyTimeout, cancel) })()
	return step(b.aside(ctx))
}

func (b bucket) locationOf(path string) s3url.Location {
	b.at.Prefix = *keyOf(path)
	return b.at
}

func (b bucket) describe(path string) string { return b.locationOf(path).String() }
func (b bucket) address(path string) string  { return b.locationOf(path).URL() }

func keyOf(path string) *string { return new(strings.TrimPrefix(path, "/")) }

// prefixOf returns what the keys in a folder begin with.
func prefixOf(dir string) *string { return keyOf(strings.TrimSuffix(dir, "/") + "/") }

func hasCode(err error, codes ...string) bool {
	said, ok := errors.AsType[smithy.APIError](err)
	return ok && slices.Contains(codes, said.ErrorCode())
}

// isOvertaken reports whether a request's condition has failed, or has met another write.
func isOvertaken(err error) bool {
	return hasCode(err, "PreconditionFailed", "ConditionalRequestConflict")
}

// isOutage reports whether a bucket has failed in a way that may pass.
func isOutage(err error) bool {
	_, isAnswer := errors.AsType[*smithy.OperationError](err)
	_, isLink := errors.AsType[*net.OpError](err)
	return isLink || errors.Is(err, io.ErrUnexpectedEOF) || isAnswer && retry.NewStandard().IsErrorRetryable(err)
}

// failed names the path in a request's error. Any but that of a missing object ends the session.
func (b bucket) failed(path string, err error) error {
	if err == nil {
		return nil
	}
	if hasCode(err, "NoSuchKey") {
		return &fs.PathError{Op: "open", Path: b.describe(path), Err: fs.ErrNotExist}
	}
	err = fmt.Errorf("%s: %w", b.describe(path), err)
	b.fail(err)
	return err
}

// put writes an object once, so that no try of another's or of its own can replace it later.
func (b bucket) put(path string, content []byte) error {
	//guard:bucket-creates-each-file-once new("*") => nil
	err := b.putIf(path, content, nil, new("*"), retryConflicts)
	return b.settle(path, sha256.Sum256(content), err)
}

// retryConflicts is for a write that creates an object. It may meet an earlier try of its own.
func retryConflicts(o *s3.Options) {
	o.Retryer = retry.AddWithErrorCodes(o.Retryer, "ConditionalRequestConflict")
}

// settle returns the outcome of a write that creates an object. A refusal alone does not tell, since an earlier try may have landed.
func (b bucket) settle(path string, sum [sha256.Size]byte, err error) error {
	if !isOvertaken(err) {
		return b.failed(path, err)
	}
	found := sha256.New()
	file, err := b.open(path)
	if err == nil {
		defer file.Close()
		_, err = io.Copy(found, file)
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(found.Sum(nil), sum[:]) {
		return b.failed(path, errors.New("another write to it has got in the way"))
	}
	return err
}

func (b bucket) putIf(path string, content []byte, match, noneMatch *string, options ...func(*s3.Options)) error {
	_, err := b.client.PutObject(b.ctx, &s3.PutObjectInput{
		Bucket: &b.at.Bucket, Key: keyOf(path), Body: bytes.NewReader(content), ContentMD5: b.digest(content), IfMatch: match, IfNoneMatch: noneMatch,
	}, options...)
	return err
}

// digest returns the checksum that a bucket with Object Lock demands of each write. Every server takes this
// kind, but for S3 Express, to which the SDK sends another.
func (b bucket) digest(content []byte) *string {
	if strings.HasSuffix(b.at.Bucket, "--x-s3") {
		return nil
	}
	sum := md5.Sum(content)
	return new(base64.StdEncoding.EncodeToString(sum[:]))
}

// remove deletes only the object that is there now. A try that lands late could meet another backup's, under the same name.
func (b bucket) remove(path string) error {
	return b.tidy(func(b bucket) error {
		found := &download{bucket: b, path: path}
		err := found.begin()
		if err == nil {
			//guard:bucket-removes-only-the-file-that-it-has-seen found.etag => nil
			err = b.deleteIf(path, found.etag)
		}
		switch {
		case hasCode(err, "NotImplemented"):
			return b.delete(path)
		case errors.Is(err, fs.ErrNotExist), hasCode(err, "PreconditionFailed"):
			return nil
		}
		return err
	})
}

// delete is for a name that is never used again.
func (b bucket) delete(path string) error { return b.deleteIf(path, nil) }

func (b bucket) deleteIf(path string, match *string) error {
	_, err := b.client.DeleteObject(b.ctx, &s3.DeleteObjectInput{Bucket: &b.at.Bucket, Key: keyOf(path), IfMatch: match})
	return b.failed(path, err)
}

// list gives each file under a folder to see, with its name from there, until that returns false. If it
// is shallow, a folder within stands for its files, and has a slash after its name.
func (b bucket) list(dir string, shallow bool, see func(name string, size int64) bool) error {
	in := &s3.ListObjectsV2Input{Bucket: &b.at.Bucket, Prefix: prefixOf(dir)}
	if shallow {
		in.Delimiter = new("/")
	}
	for pages := s3.NewListObjectsV2Paginator(b.client, in); pages.HasMorePages(); {
		page, err := pages.NextPage(b.ctx)
		if err != nil {
			return b.failed(dir, err)
		}
		for _, folder := range page.CommonPrefixes {
			if !see(strings.TrimPrefix(*folder.Prefix, *in.Prefix), 0) {
				return nil
			}
		}
		for _, o := range page.Contents {
			// A console makes a folder of an empty object whose key ends so.
			if !strings.HasSuffix(*o.Key, "/") && !see(strings.TrimPrefix(*o.Key, *in.Prefix), aws.ToInt64(o.Size)) {
				return nil
			}
		}
	}
	return nil
}

func (b bucket) size(dir string) (n int64) {
	b.list(dir, false, func(_ string, size int64) bool { n += size; return true })
	return n
}

// erase deletes all the files under a folder. A manifest goes first, so that the rest never passes for a backup.
func (b bucket) erase(dir string) error {
	var names []string
	err := b.list(dir, false, func(name string, _ int64) bool { names = append(names, name); return true })
	if i := slices.Index(names, ManifestFile); err == nil && i >= 0 {
		names, err = slices.Delete(names, i, i+1), b.delete(path.Join(dir, ManifestFile))
	}
	if err != nil {
		return err
	}
	var deletes errgroup.Group
	deletes.SetLimit(deletesAtOnce)
	for _, name := range names {
		deletes.Go(func() error { return b.delete(path.Join(dir, name)) })
	}
	return deletes.Wait()
}

// checkEmpty returns an error if a folder has any file but these.
func (b bucket) checkEmpty(dir string, but ...string) (found error) {
	err := b.list(dir, false, func(name string, _ int64) bool {
		if !slices.Contains(but, name) {
			found = errNotEmpty(b.describe(dir), name)
		}
		return found == nil
	})
	return errors.Join(err, found)
}

func (b bucket) lockEmpty(dir string) (unlock func(), _ error) {
	if err := b.checkEmpty(dir); err != nil {
		return nil, err
	}
	claim, mine := place{b, dir}.join(claimFile), []byte(rand.Text())
	err := b.putIf(claim.path, mine, nil, new("*"))
	if isOvertaken(err) {
		found, _ := claim.read()
		//guard:bucket-takes-one-backup-in-a-place !bytes.Equal(found, mine) => found == nil
		if !bytes.Equal(found, mine) { // or else an earlier try has landed
			return nil, errNotEmpty(b.describe(dir), claimFile)
		}
	} else if err != nil {
		return nil, b.failed(dir, err)
	}
	if err := b.checkEmpty(dir, claimFile); err != nil { // a whole backup may have come and gone
		claim.remove()
		return nil, err
	}
	return func() { claim.remove() }, nil
}

func (b bucket) seriesAround(dir string) (real, series string) {
	if !backupName.MatchString(path.Base(dir)) {
		return "", "" // the credentials may reach no further
	}
	return dir, path.Dir(dir)
}

func (b bucket) exists(path string) bool { return (&download{bucket: b, path: path}).begin() == nil }

func (b bucket) open(path string) (io.ReadCloser, error) {
	d := &download{bucket: b, path: path}
	if err := d.begin(); err != nil {
		return nil, err
	}
	return d, nil
}

func (b bucket) create(path string, write func(io.Writer) error) error {
	u, sum := &upload{bucket: b, path: path}, sha256.New()
	defer u.abort()
	if err := write(io.MultiWriter(u, sum)); err != nil {
		return err
	}
	if u.id == nil {
		return b.put(path, u.pending)
	}
	if len(u.pending) > 0 {
		if err := u.sendPart(); err != nil {
			return err
		}
	}
	return b.settle(path, [sha256.Size]byte(sum.Sum(nil)), u.join(new("*")))
}
