package e2e

import (
	"errors"
	"os"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// This file has the operator's mistakes that nothing catches.

// The machine keeps no landmark, as in a new container.
func TestInitFoundsNothingOnAMachineThatRemembersNothing(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")
	c.seatIsFree("route-1")
	c.Kill()
	check(t, errors.Join(os.Rename(c.Dir, c.Dir+".volume"), os.Mkdir(c.Dir, 0o700)))
	var verdict error
	if _, err := command(t, nil, "init", "--data", c.Dir); err == nil {
		check(t, c.Restart(deadline(t)))
		verdict = c.seatIsSoldAgain("route-1")
	}
	knownissue.Expect(t, "K105", "a seat is sold twice", verdict)
}
