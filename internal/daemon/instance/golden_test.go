package instance

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestFormatOfQuestions(t *testing.T) {
	g := golden.Open(t, "questions")
	g.Pin("the paths", golden.Table{{statePath, noncePath}}.Bytes())
	golden.JSON[question]().Pin(g, "a question", question{Host: "host-1", Nonce: "nonce", Shards: []int{0, 5}})
	listed := edition{"cluster", members.Version{Generation: 2, Revision: 9}, 1<<63 + 1}
	golden.JSON[question]().Pin(g, "a newcomer's question", question{Host: "host-1", List: listed, New: true})
	golden.JSON[question]().Pin(g, "a question for one host", question{Host: "host-1", To: "host-2"})
	golden.JSON[notice]().Pin(g, "a notice", notice{question{Host: "host-1", To: "host-2", List: listed}, []byte("seal")})
	golden.JSON[answer]().Pin(g, "a dispute", answer{State{Cluster: "cluster"}, listed, "why"})
	golden.JSON[State]().Pin(g, "its answer", State{Cluster: "cluster", Stamped: true, Instance: "instance", Began: 1_800_000_000_000})
	golden.JSON[State]().Pin(g, "an answer with the kinds of store", State{Cluster: "cluster", Stores: "postgres, postgres"})
	golden.JSON[State]().Pin(g, "an answer after a restore", State{Cluster: "cluster", Restored: 1_800_000_000_000})
	golden.JSON[State]().Pin(g, "the answer of one that has run", State{Cluster: "cluster", Last: "instance"})
	golden.JSON[State]().Pin(g, "the answer of one that misses its folder", State{Former: "earlier", FormerIsAway: true})
	golden.JSON[State]().Pin(g, "a founder's answer", State{Cluster: "cluster", Founding: true, Origin: stamp.Origin{Cluster: "original", Backup: "backup"}})
	golden.JSON[question]().Pin(g, "a question with its cluster", question{Host: "host-1", Cluster: "cluster"})
	golden.JSON[State]().Pin(g, "the answer of one that has supplanted a cluster", State{Cluster: "cluster", Supplanted: "original"})
	golden.JSON[State]().Pin(g, "the answer of one that has had several clusters", State{Former: "third", Earlier: "first second"})
	golden.JSON[service]().Pin(g, "the answer to a restored cluster", service{Cluster: "cluster", Origin: "original"})
	golden.JSON[service]().Pin(g, "such an answer with a trace", service{Trace: Trace{Running: "cluster", Dir: "/data", Stopped: true, Vacated: true, Machines: []string{"host-1:12000"}}})
	golden.JSON[State]().Pin(g, "the answer of one that is being restored", State{Restoring: true})
	golden.JSON[State]().Pin(g, "the answer of one that misses a volume", State{Unmounted: "/var/lib/mayfly"})
	golden.JSON[question]().Pin(g, "the question of one that has joined", question{Host: "host-1", Joined: true})
}
