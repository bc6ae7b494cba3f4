// Command kv is a whole worker program: a key-value store with compare-and-swap and expiry.
//
//	go build -o bin/kv ./examples/kv
//	bin/mayfly init --data data/kv
//	bin/mayfly up --worker bin/kv --data data/kv --routes 1
//
// Each scope is a bucket of keys. Commands, queries and answers are JSON:
//
//	bucket=http://127.0.0.1:8080/v1/routes/route-1/scopes/settings
//	curl $bucket/commands -H 'Idempotency-Key: 1' -d '{"op":"put","key":"theme","value":"dark","ttl_ms":60000}'
//	curl $bucket/commands -H 'Idempotency-Key: 2' -d '{"op":"put","key":"theme","value":"light","if_version":1}'
//	curl $bucket/queries -d '{"op":"get","key":"theme"}'
//	curl $bucket/queries -d '{"op":"list","prefix":"th"}'
//	curl $bucket/commands -H 'Idempotency-Key: 3' -d '{"op":"delete","key":"theme"}'
package main

import "github.com/ferrybook/mayfly/mayflylambda"

func main() { mayflylambda.Main(store{}) }
