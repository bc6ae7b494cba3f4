package s3url

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
)

// DemandResults is a client's option. It fails each try that is answered with success, but without its result. S3 sends
// the 200 of a slow request before it knows the outcome, and the SDK takes an answer that ends there for an empty result.
//
// A DeleteObjects must not be quiet.
func DemandResults(o *s3.Options) {
	demand := middleware.FinalizeMiddlewareFunc("DemandResults", func(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
		out, metadata, err := next.HandleFinalize(ctx, in)
		//guard:bucket-takes-no-200-without-its-result false
		if err == nil && !hasResult(out.Result) {
			if object, ok := out.Result.(*s3.GetObjectOutput); ok {
				object.Body.Close()
			}
			err = noResultError{}
		}
		return out, metadata, err
	})
	o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
		return stack.Finalize.Add(demand, middleware.After) // and so within each of the SDK's tries
	})
}

func hasResult(result any) bool {
	has := func(text *string) bool { return aws.ToString(text) != "" }
	switch r := result.(type) {
	case *s3.GetObjectOutput:
		return has(r.ETag) || r.LastModified != nil
	case *s3.PutObjectOutput:
		return has(r.ETag)
	case *s3.CreateMultipartUploadOutput:
		return has(r.UploadId)
	case *s3.UploadPartOutput:
		return has(r.ETag)
	case *s3.UploadPartCopyOutput:
		return r.CopyPartResult != nil && has(r.CopyPartResult.ETag)
	case *s3.CompleteMultipartUploadOutput:
		return has(r.ETag)
	case *s3.ListObjectsV2Output:
		return r.IsTruncated != nil && (!*r.IsTruncated || has(r.NextContinuationToken))
	case *s3.ListMultipartUploadsOutput:
		return r.IsTruncated != nil
	case *s3.DeleteObjectsOutput:
		return len(r.Deleted)+len(r.Errors) > 0
	}
	return true
}

type noResultError struct{}

func (noResultError) Error() string {
	return "the server has answered with success, but with no result"
}
func (noResultError) RetryableError() bool { return true }
