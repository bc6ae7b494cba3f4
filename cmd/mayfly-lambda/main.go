// Command mayfly-lambda is mayfly-worker as an AWS Lambda function; see
// docs/operate/aws.md.
package main

import (
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/mayflylambda"
)

func main() { mayflylambda.Main(ledger.Ledger{}) }
