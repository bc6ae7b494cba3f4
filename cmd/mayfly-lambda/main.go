// Command mayfly-lambda is mayfly-worker as an AWS Lambda function; see
// docs/operate/aws.md.
package main

import (
	"log/slog"

	runtime "github.com/aws/aws-lambda-go/lambda"
	"github.com/aws/aws-lambda-go/lambdacontext"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/platform/lambda"
)

func main() {
	text.TrimEnviron()
	slog.SetDefault(lambdacontext.NewLogger()) // in the function's own format and level
	runtime.Start(lambda.Handler(ledger.Ledger{}))
}
