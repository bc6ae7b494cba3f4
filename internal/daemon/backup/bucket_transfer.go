package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	// headBytes is what is fetched as an object is opened. Most are opened only for their labels.
	headBytes = 8 << 10
	// resumes is how often in a row a download may break with no byte gained.
	resumes = 3
	// leastPart is the least that S3 takes. It takes 10,000 parts, so each is also at least a partsGrowth-th of those before it.
	leastPart, partsGrowth = 5 << 20, 1024
	// copiedPart is the size of the parts in which a bucket copies an object for us.
	copiedPart = 256 << 20
)

var errReplaced = errors.New("it was pruned while it was read: try again")

// A download reads one version of an object. A merge reads hundreds side by side, and a
// server hangs up on those that wait. So it goes on from where it was broken.
type download struct {
	bucket
	path     string
	etag     *string
	head     []byte
	at, size int64
	body     io.ReadCloser // from at on
}

func (d *download) get(span string) (*s3.GetObjectOutput, error) {
	return d.client.GetObject(d.ctx, &s3.GetObjectInput{Bucket: &d.bucket.at.Bucket, Key: keyOf(d.path), Range: new("bytes=" + span), IfMatch: d.etag})
}

func (d *download) begin() error {
	for broken := 1; ; broken++ {
		out, err := d.get(fmt.Sprint("0-", headBytes-1))
		if hasCode(err, "InvalidRange") { // it is empty
			return nil
		} else if err != nil {
			return d.failed(d.path, err)
		}
		d.head, err = io.ReadAll(out.Body)
		if out.Body.Close(); err == nil {
			d.etag, d.size = out.ETag, int64(len(d.head))
			if _, size, isPart := strings.Cut(aws.ToString(out.ContentRange), "/"); isPart {
				d.size, err = strconv.ParseInt(size, 10, 64)
			}
		}
		if err == nil || broken == resumes {
			return d.failed(d.path, err)
		}
	}
}

func (d *download) Read(p []byte) (n int, err error) {
	defer func() { d.at += int64(n) }()
	switch {
	case d.at >= d.size:
		return 0, io.EOF
	case d.at < int64(len(d.head)):
		return copy(p, d.head[d.at:]), nil
	}
	for range resumes {
		if d.body == nil {
			out, err := d.get(fmt.Sprint(d.at, "-"))
			if isOvertaken(err) || hasCode(err, "NoSuchKey", "InvalidRange") {
				err = errReplaced
			}
			if err != nil {
				return 0, d.failed(d.path, err)
			}
			d.body = out.Body
		}
		if n, err = d.body.Read(p); err != nil {
			d.Close()
		}
		if n > 0 || err == nil {
			return n, nil
		}
	}
	return 0, d.failed(d.path, fmt.Errorf("the download keeps breaking: %v", err))
}

func (d *download) Close() error {
	if d.body != nil {
		d.body.Close()
		d.body = nil
	}
	return nil
}

// An upload writes an object, which appears whole or not at all.
type upload struct {
	bucket
	path    string
	id      *string // while it has parts that are neither joined nor given up
	parts   []types.CompletedPart
	sent    int
	pending []byte
}

func (u *upload) Write(p []byte) (int, error) {
	if u.pending = append(u.pending, p...); len(u.pending) < max(leastPart, u.sent/partsGrowth) {
		return len(p), nil
	}
	return len(p), u.sendPart()
}

// nextPart returns the number of the next part.
func (u *upload) nextPart() (*int32, error) {
	if u.id == nil {
		out, err := u.client.CreateMultipartUpload(u.ctx, &s3.CreateMultipartUploadInput{Bucket: &u.at.Bucket, Key: keyOf(u.path)})
		if err != nil {
			return nil, u.failed(u.path, err)
		}
		u.id = out.UploadId
	}
	return new(int32(len(u.parts) + 1)), nil
}

func (u *upload) sendPart() error {
	n, err := u.nextPart()
	if err != nil {
		return err
	}
	out, err := u.client.UploadPart(u.ctx, &s3.UploadPartInput{Bucket: &u.at.Bucket, Key: keyOf(u.path), UploadId: u.id, PartNumber: n, Body: bytes.NewReader(u.pending), ContentMD5: u.digest(u.pending)})
	if err != nil {
		return u.failed(u.path, err)
	}
	u.parts = append(u.parts, types.CompletedPart{PartNumber: n, ETag: out.ETag})
	u.sent, u.pending = u.sent+len(u.pending), u.pending[:0]
	return nil
}

// copyParts has the bucket fill the upload from another object.
func (u *upload) copyParts(from string) error {
	source := &download{bucket: u.bucket, path: from}
	if err := source.begin(); err != nil {
		return err
	}
	for at := int64(0); at < source.size; at += copiedPart {
		n, err := u.nextPart()
		if err != nil {
			return err
		}
		in := &s3.UploadPartCopyInput{Bucket: &u.at.Bucket, Key: keyOf(u.path), UploadId: u.id, PartNumber: n, CopySource: new((&url.URL{Path: u.at.Bucket + from}).EscapedPath())}
		*in.CopySource = strings.ReplaceAll(*in.CopySource, "+", "%2B")
		if source.size > copiedPart { // S3 takes no range of a small object
			in.CopySourceRange = new(fmt.Sprintf("bytes=%d-%d", at, min(at+copiedPart, source.size)-1))
		}
		out, err := u.client.UploadPartCopy(u.ctx, in)
		if err != nil {
			return u.failed(u.path, err)
		}
		u.parts = append(u.parts, types.CompletedPart{PartNumber: n, ETag: out.CopyPartResult.ETag})
	}
	return nil
}

// join makes the object of the parts. Unlike a PUT's, a try cannot land once another has, or once the upload is given up.
func (u *upload) join(noneMatch *string) error {
	_, err := u.client.CompleteMultipartUpload(u.ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &u.at.Bucket, Key: keyOf(u.path), UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: u.parts}, IfNoneMatch: noneMatch,
	})
	if err == nil {
		u.id = nil
	}
	return err
}

// abort gives up the parts of an upload that is not finished. No listing of objects shows them.
func (u *upload) abort() {
	if u.id != nil {
		u.tidy(func(b bucket) error { return b.abortUpload(u.path, u.id) })
	}
}

func (b bucket) abortUpload(path string, id *string) error {
	_, err := b.client.AbortMultipartUpload(b.ctx, &s3.AbortMultipartUploadInput{Bucket: &b.at.Bucket, Key: keyOf(path), UploadId: id})
	if hasCode(err, "NoSuchUpload") {
		return nil
	}
	return b.failed(path, err)
}

// uploads returns the IDs of the unfinished uploads under a folder, with their names from there.
func (b bucket) uploads(dir string) (names map[string]string, _ error) {
	names = map[string]string{}
	for pages := s3.NewListMultipartUploadsPaginator(b.client, &s3.ListMultipartUploadsInput{Bucket: &b.at.Bucket, Prefix: prefixOf(dir)}); pages.HasMorePages(); {
		page, err := pages.NextPage(b.ctx)
		if err != nil {
			return nil, b.failed(dir, err)
		}
		for _, u := range page.Uploads {
			names[*u.UploadId] = strings.TrimPrefix(*u.Key, *prefixOf(dir))
		}
	}
	return names, nil
}
