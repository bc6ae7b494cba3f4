package store

import "context"

// Await starts a call that ends in one call of done, as those of [Shards] do, and
// waits for its result or for ctx.
func Await[T any](ctx context.Context, start func(done func(T, error))) (none T, _ error) {
	var result T
	ended := make(chan error, 1)
	start(func(v T, err error) { result = v; ended <- err })
	select {
	case err := <-ended:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// AwaitWrite is [Await] for a write.
func AwaitWrite(ctx context.Context, s Shards, shard int, c Claim, b Batch) error {
	_, err := Await(ctx, func(done func(struct{}, error)) {
		s.Write(shard, c, b, func(err error) { done(struct{}{}, err) })
	})
	return err
}
