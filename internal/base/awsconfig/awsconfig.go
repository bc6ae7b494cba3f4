// Package awsconfig loads the AWS SDK's configuration for a process that outlives its keys.
package awsconfig

import (
	"cmp"
	"context"
	"crypto/sha256"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
)

// lookEvery is how often the shared files are read, while requests are made.
const lookEvery = time.Second

// Load is [config.LoadDefaultConfig], with credentials that follow the shared files. The SDK reads those only once.
func Load(ctx context.Context, options ...func(*config.LoadOptions) error) (aws.Config, error) {
	r := &renewed{options: options, files: sharedFiles(), looked: time.Now()}
	cfg, err := config.LoadDefaultConfig(ctx, options...)
	if err == nil && cfg.Credentials != nil {
		r.current.Store(new(cfg.Credentials))
		cfg.Credentials = r
	}
	return cfg, err
}

type renewed struct {
	options []func(*config.LoadOptions) error
	current atomic.Pointer[aws.CredentialsProvider]

	looking sync.Mutex
	looked  time.Time
	files   [2][sha256.Size]byte
}

func (r *renewed) Retrieve(ctx context.Context) (aws.Credentials, error) {
	if r.looking.TryLock() {
		if time.Since(r.looked) >= lookEvery {
			r.look(context.WithoutCancel(ctx))
		}
		r.looking.Unlock()
	}
	return (*r.current.Load()).Retrieve(ctx)
}

func (r *renewed) look(ctx context.Context) {
	files, before := sharedFiles(), r.files
	if r.looked, r.files = time.Now(), files; files == before {
		return
	}
	cfg, err := config.LoadDefaultConfig(ctx, r.options...)
	// A file that is being rewritten may have no key, and the SDK would then turn to another source, such as the machine's role.
	if err == nil && cfg.Credentials != nil && slices.Equal(sourcesOf(cfg.Credentials), sourcesOf(*r.current.Load())) {
		r.current.Store(&cfg.Credentials)
	}
}

func sourcesOf(p aws.CredentialsProvider) []aws.CredentialSource {
	if p, ok := p.(aws.CredentialProviderSource); ok {
		return p.ProviderSources()
	}
	return nil
}

// sharedFiles returns their checksums.
func sharedFiles() (sums [2][sha256.Size]byte) {
	env, _ := config.NewEnvConfig() // its errors are the first load's too
	for i, path := range []string{cmp.Or(env.SharedCredentialsFile, config.DefaultSharedCredentialsFilename()), cmp.Or(env.SharedConfigFile, config.DefaultSharedConfigFilename())} {
		content, _ := os.ReadFile(path)
		sums[i] = sha256.Sum256(content)
	}
	return sums
}
