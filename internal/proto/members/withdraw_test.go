package members

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

func TestTheFilesValueOutlastsADrainedMachinesFlag(t *testing.T) {
	const name = "trust-disks-after"
	files := Settings{name: {Value: time.Minute, Rank: Given}}
	flag := Settings{name: {Value: time.Minute, Rank: Given, Flag: Flag{Host: "db6"}}}
	l := List{
		Machines: []Machine{{Spec: Spec{Host: "db6"}, Gone: true}},
		Settings: files.With(flag.Since(Settings{name: {Value: time.Minute, Rank: Inherited}}, files)),
	}
	l.Withdraw(name)
	var err error
	if got := l.Settings.With(files)[name].Value; got != time.Minute {
		err = fmt.Errorf("the cluster has %v", got)
	}
	knownissue.Expect(t, "TI2", "the cluster has 0s", err)
}
