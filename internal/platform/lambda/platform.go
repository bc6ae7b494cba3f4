// Package lambda runs workers on AWS Lambda: [Handler] is the function, and
// [Platform] is how a keeper invokes it. It has been tested under AWS's runtime
// interface emulator, and has never run on AWS.
package lambda

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"

	"github.com/ferrybook/mayfly/internal/base/awsconfig"
	"github.com/ferrybook/mayfly/internal/base/resolve"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
)

// A Platform is a keeper's Invoker for which each launcher is a function. Lambda
// rations cold starts for each function, so several recover from a storm sooner.
type Platform struct{ client *lambda.Client }

// NewPlatform takes credentials, region and endpoint from wherever the AWS SDK
// looks for them.
func NewPlatform(ctx context.Context) (*Platform, error) {
	client := awshttp.NewBuildableClient()
	dial := resolve.Dialer(client.GetDialer())
	client = client.WithTransportOptions(func(t *http.Transport) {
		t.DialContext = dial
		// All launches share one connection, and one that times out does not end it.
		t.HTTP2 = &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: time.Second}
	})
	cfg, err := awsconfig.Load(ctx, config.WithHTTPClient(client))
	if err != nil {
		return nil, fmt.Errorf("lambda: %w", err)
	}
	if cfg.Region == "" {
		return nil, errors.New("lambda: no region is configured: set AWS_REGION")
	}
	// The keeper does its own retrying, in order of need.
	return &Platform{lambda.NewFromConfig(cfg, func(o *lambda.Options) { o.Retryer = aws.NopRetryer{} })}, nil
}

// Check returns an error unless the function exists and may be invoked.
func (p *Platform) Check(ctx context.Context, function string) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second) // so that it can be tried again
	defer cancel()
	_, err := p.client.Invoke(ctx, &lambda.InvokeInput{FunctionName: &function, InvocationType: types.InvocationTypeDryRun})
	return err
}

// Launch invokes a function, and does not wait for it: a worker must not depend
// on the keeper's connection. Lambda may run such an event late or twice, and
// the bids in the payload make that harmless.
func (p *Platform) Launch(ctx context.Context, function string, payload invocation.Payload) error {
	payload.Invoked = time.Now().UnixMilli()
	body, err := json.Marshal(payload)
	if err != nil {
		return err
	}
	_, err = p.client.Invoke(ctx, &lambda.InvokeInput{FunctionName: &function, InvocationType: types.InvocationTypeEvent, Payload: body})
	if _, ok := errors.AsType[*types.TooManyRequestsException](err); ok {
		return platform.ErrThrottled
	}
	return err
}

// ListWorkers is not supported: Lambda does not say which invocations are running.
func (p *Platform) ListWorkers(context.Context, string) ([]platform.Process, error) {
	return nil, errors.ErrUnsupported
}
