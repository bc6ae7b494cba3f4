// Package s3url reads the URL of a place in a bucket, and makes the client for it.
package s3url

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strings"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/internal/base/awsconfig"
	"github.com/ferrybook/mayfly/internal/base/lan"
	"github.com/ferrybook/mayfly/internal/base/resolve"
)

// Form is what a URL looks like.
const Form = "s3://BUCKET[/PREFIX][?region=REGION][&endpoint=URL]"

// A Location is all the objects of a bucket whose keys begin with a prefix and a slash.
type Location struct {
	Bucket   string
	Prefix   string // with no slash at either end; empty for the whole bucket
	Region   string // or else the SDK's
	Endpoint string // likewise
}

// Is reports whether a text is meant as such a URL.
func Is(text string) bool { return strings.HasPrefix(text, "s3://") }

// Parse reads a URL. Its error does not repeat it, since it may have been given a password.
func Parse(text string) (Location, error) {
	errForm := errors.New("the URL is not " + Form)
	u, err := url.Parse(text)
	if err != nil {
		return Location{}, errForm
	}
	options, err := url.ParseQuery(u.RawQuery)
	take := func(name string) string {
		defer options.Del(name)
		return options.Get(name)
	}
	l := Location{u.Host, strings.TrimSuffix(strings.TrimPrefix(u.Path, "/"), "/"), take("region"), take("endpoint")}
	if err != nil || u.Scheme != "s3" || u.User != nil || u.Fragment != "" || l.Bucket == "" || u.Port() != "" || len(options) > 0 || path.Clean("/"+l.Prefix) != "/"+l.Prefix {
		return Location{}, errForm
	}
	if e, err := url.Parse(l.Endpoint); l.Endpoint != "" && (err != nil || e.Scheme != "http" && e.Scheme != "https" || e.Host == "" || e.User != nil) {
		return Location{}, errors.New("the URL's endpoint is not http://HOST or https://HOST")
	}
	return l, nil
}

// String returns the URL without the region and the endpoint.
func (l Location) String() string { return "s3://" + path.Join(l.Bucket, l.Prefix) }

// URL returns what [Parse] takes.
func (l Location) URL() string {
	options := url.Values{}
	for name, value := range map[string]string{"region": l.Region, "endpoint": l.Endpoint} {
		if value != "" {
			options.Set(name, value)
		}
	}
	return (&url.URL{Scheme: "s3", Host: l.Bucket, Path: "/" + l.Prefix, RawQuery: options.Encode()}).String()
}

// Key returns the key of the object with a name.
func (l Location) Key(name string) string {
	if l.Prefix == "" {
		return name
	}
	return l.Prefix + "/" + name
}

// Client makes a client, and calls nobody. Credentials, and the region and endpoint if
// the URL has none, come from wherever the AWS SDK looks for them.
func (l Location) Client(ctx context.Context, options ...func(*s3.Options)) (*s3.Client, error) {
	sender := awshttp.NewBuildableClient()
	dialer := sender.GetDialer()
	dialer.Control = lan.QueueLittle // since requests are timed by their progress
	dial := resolve.Dialer(dialer)
	sender = sender.WithTransportOptions(func(t *http.Transport) {
		t.DialContext, t.MaxIdleConnsPerHost = dial, t.MaxIdleConns
		// Over HTTP/2 all requests would share one connection, which one that is given up does not close.
		t.ForceAttemptHTTP2, t.TLSNextProto, t.TLSClientConfig.NextProtos = false, nil, nil
	})
	cfg, err := awsconfig.Load(ctx, config.WithRegion(l.Region), config.WithHTTPClient(sender))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", l, err)
	}
	if cfg.Region == "" {
		return nil, fmt.Errorf("%s has no region: set AWS_REGION, or add ?region=REGION", l)
	}
	return s3.NewFromConfig(cfg, append([]func(*s3.Options){DemandResults, func(o *s3.Options) {
		if l.Endpoint != "" {
			o.BaseEndpoint = &l.Endpoint
		}
		o.UsePathStyle = o.BaseEndpoint != nil
		o.DisableLogOutputChecksumValidationSkipped = true // a range has no checksum
	}}, options...)...), nil
}
