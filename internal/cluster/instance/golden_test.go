package instance

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestFormatOfQuestions(t *testing.T) {
	g := golden.Open(t, "questions")
	g.Pin("the paths", golden.Table{{statePath, noncePath}}.Bytes())
	golden.JSON[question]().Pin(g, "a question", question{Host: "host-1", Nonce: "nonce", Shards: []int{0, 5}})
	golden.JSON[State]().Pin(g, "its answer", State{Cluster: "cluster", Stamped: true, Instance: "instance", Began: 1_800_000_000_000, NodesPerWorker: 20})
	golden.JSON[State]().Pin(g, "an answer after a restore", State{Cluster: "cluster", Restored: 1_800_000_000_000})
	golden.JSON[State]().Pin(g, "an answer with a lineage", State{Cluster: "cluster", Restored: 1_800_000_000_000, Lineage: "lineage", Joined: true})
	golden.JSON[State]().Pin(g, "an answer about its store", State{Cluster: "cluster", OnCopy: true, CopyOf: "lineage", OwnDisks: true})
}
