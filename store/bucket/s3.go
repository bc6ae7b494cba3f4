package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/ferrybook/mayfly/internal/base/s3url"
)

// A server is all that the store asks of S3. Each method makes one try, which may take effect at any time unless it returns nil or errCondition.
type server interface {
	// put replaces the object with an ETag or, given none, creates one.
	put(ctx context.Context, key string, body []byte, etag string) (receipt, error)
	// get returns so many bytes from an offset, or fewer at the object's end, or with a size of 0 all of it.
	get(ctx context.Context, key string, offset, size int) (body []byte, etag string, _ error)
	// list returns a page of the objects under a prefix, in no order, and the token for the next.
	list(ctx context.Context, prefix, token string) (_ []listed, next string, _ error)
	// remove deletes up to maxRemove objects.
	remove(ctx context.Context, keys []string) error
	// close ends the connections that are idle.
	close()
}

const maxRemove = 1000

type receipt struct {
	etag               string
	versioned, expires bool
}

type listed struct {
	name string
	size int
}

var (
	errCondition = errors.New("the write's condition does not hold")
	errMissing   = errors.New("there is no such object")
	errRefused   = errors.New("the server refuses") // and would again
)

// dial returns the folder with a name at a URL, and calls nobody.
func dial(ctx context.Context, url, name string) (*folder, error) {
	at, err := s3url.Parse(url)
	if err != nil {
		return nil, err
	}
	sdk := &sdkServer{bucket: &at.Bucket}
	sdk.client, err = at.Client(ctx, func(o *s3.Options) {
		o.Retryer = aws.NopRetryer{} // the store decides what is still worth sending, and counts it
		// Every object has its own checksums. The SDK's would make one that is damaged look like a request that has failed.
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		// A client of our own, whose connections close can end.
		sdk.http = &http.Client{Transport: watchedTransport{o.HTTPClient.(*awshttp.BuildableClient).GetTransport()}}
		sdk.http.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
		o.HTTPClient = sdk.http
	})
	if err != nil {
		return nil, err
	}
	return newFolder(sdk, at.Key(name+"/"), at.String()+"/"+name), nil
}

type sdkServer struct {
	client *s3.Client
	http   *http.Client
	bucket *string
}

func (s *sdkServer) close() { s.http.CloseIdleConnections() }

func (s *sdkServer) put(ctx context.Context, key string, body []byte, etag string) (receipt, error) {
	in := &s3.PutObjectInput{Bucket: s.bucket, Key: &key, Body: bytes.NewReader(body), IfMatch: &etag}
	if etag == "" {
		in.IfMatch, in.IfNoneMatch = nil, aws.String("*")
	}
	out, err := s.client.PutObject(ctx, in)
	if err = classify(err); errors.Is(err, errMissing) && etag != "" {
		err = errCondition
	}
	if err != nil {
		return receipt{}, err
	}
	version := aws.ToString(out.VersionId)
	return receipt{aws.ToString(out.ETag), version != "" && version != "null", strings.Contains(aws.ToString(out.Expiration), "expiry-date")}, nil
}

func (s *sdkServer) get(ctx context.Context, key string, offset, size int) ([]byte, string, error) {
	in := &s3.GetObjectInput{Bucket: s.bucket, Key: &key}
	if size > 0 {
		in.Range = aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+size-1))
	}
	out, err := s.client.GetObject(ctx, in)
	if statusOf(err) == http.StatusRequestedRangeNotSatisfiable {
		return nil, "", nil
	} else if err != nil {
		return nil, "", classify(err)
	}
	defer out.Body.Close()
	body := bytes.NewBuffer(make([]byte, 0, min(max(aws.ToInt64(out.ContentLength), 0), largest)+bytes.MinRead))
	_, err = io.Copy(body, out.Body)
	return body.Bytes(), aws.ToString(out.ETag), err
}

func (s *sdkServer) list(ctx context.Context, prefix, token string) (page []listed, next string, _ error) {
	in := &s3.ListObjectsV2Input{Bucket: s.bucket, Prefix: &prefix}
	if token != "" {
		in.ContinuationToken = &token
	}
	out, err := s.client.ListObjectsV2(ctx, in)
	if err != nil {
		return nil, "", classify(err)
	}
	for _, o := range out.Contents {
		page = append(page, listed{aws.ToString(o.Key), int(aws.ToInt64(o.Size))})
	}
	return page, aws.ToString(out.NextContinuationToken), nil
}

func (s *sdkServer) remove(ctx context.Context, keys []string) error {
	all := &types.Delete{}
	for _, key := range keys {
		all.Objects = append(all.Objects, types.ObjectIdentifier{Key: &key})
	}
	out, err := s.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: s.bucket, Delete: all})
	if err == nil && len(out.Errors) > 0 {
		e := out.Errors[0]
		return fmt.Errorf("delete %s: %s: %s", aws.ToString(e.Key), aws.ToString(e.Code), aws.ToString(e.Message))
	}
	return classify(err)
}

// IsDenied reports whether a bucket has refused the credentials.
func IsDenied(err error) bool {
	return errors.Is(err, errRefused) && statusOf(err) == http.StatusForbidden
}

func statusOf(err error) int {
	if answer, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		return answer.HTTPStatusCode()
	}
	return 0
}

// classify leaves a 409, a 429 and a 503 unknown, so that they are tried again. Only the server's own word shows that an object is missing, and not a proxy's 404.
func classify(err error) error {
	coded, ok := errors.AsType[interface {
		error
		ErrorCode() string
	}](err)
	switch status := statusOf(err); {
	case ok && coded.ErrorCode() == "NoSuchKey":
		return errMissing
	case status == http.StatusPreconditionFailed:
		return errCondition
	case status == http.StatusMovedPermanently, status == http.StatusForbidden, status == http.StatusNotFound, status == http.StatusNotImplemented:
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	return err
}
