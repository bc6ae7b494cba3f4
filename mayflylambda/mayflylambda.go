// Package mayflylambda makes a worker program that also runs as an AWS Lambda function:
//
//	func main() { mayflylambda.Main(myMachine{}) }
//
// It is apart from package mayfly because it links the AWS SDK, which doubles a
// worker's size and memory. See docs/operate/aws.md.
package mayflylambda

import (
	"log/slog"
	"os"

	runtime "github.com/aws/aws-lambda-go/lambda"
	"github.com/aws/aws-lambda-go/lambdacontext"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/base/logs"
	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/platform/lambda"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Main is the whole of a worker program. On Lambda it runs one worker for each invocation,
// and never returns. Anywhere else it is [mayfly.Main], so `mayfly up --worker` takes the same program.
func Main(machines ...mayfly.Machine) {
	if os.Getenv(invocation.EnvLambda) == "" {
		mayfly.Main(machines...)
		return
	}
	if _, err := state.NewProgram(machines...); err != nil {
		logs.Fatal("mayfly worker:", err)
	}
	text.TrimEnviron()
	slog.SetDefault(lambdacontext.NewLogger()) // in the function's own format and level
	runtime.Start(lambda.Handler(machines...))
}
