package e2e

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
)

func TestShardsOnATableRestartUnderLoad(t *testing.T) {
	_, url := awstest.StartStorage(t).NewStore(t)
	c := start(t, "--routes", "1", "--store", url)
	crowd := gather(t, c.client(), "route-1")
	crowd.progress()
	for range 2 {
		first, second, third := c.keepDead("store-1"), c.keepDead("store-2"), c.keepDead("store-3")
		first()
		second()
		third()
		crowd.progress()
	}
	crowd.audit()
}
