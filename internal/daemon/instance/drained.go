package instance

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// Drained machines may return from snapshots of the time when they were seeds, and know of no machine
// that is left. So the seeds call them. Their addresses may be strangers' by now, so such a call has no token.

const noticePath = httpjson.NoticePath

// A notice only has its receiver call the sender back, as any outsider that has named a newer list.
type notice struct {
	question
	Seal []byte `json:"seal"`
}

func (m *Member) seal(q question) []byte {
	mac := hmac.New(sha256.New, []byte(noticePath+m.cfg.Key))
	json.NewEncoder(mac).Encode(q)
	return mac.Sum(nil)
}

// callDrained has a seed send a notice to each drained machine that had a shard, in turn, until ctx is done.
func (m *Member) callDrained(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for turn, pause := rand.Uint(), callEvery; clock.Sleep(ctx, pause); turn++ {
		_, v := m.snapshot()
		pause = bystanderEvery
		if own, _ := v.List.Machine(m.cfg.Self); !v.List.IsSeed(own) {
			continue
		}
		drained := slices.DeleteFunc(slices.Clone(v.List.Machines), func(o members.Machine) bool { return !o.Gone || o.Roles.Shards == 0 })
		if len(drained) == 0 {
			continue
		}
		pause = callEvery
		q := question{Host: m.cfg.Self, To: drained[turn%uint(len(drained))].Host, List: v.edition}
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, m.patience)
			defer cancel()
			m.cfg.Tokenless.Do(ctx, http.MethodPost, m.cfg.Locate(q.To).Control, noticePath, notice{q, m.seal(q)}, nil) // as a rule nobody is there
		})
	}
}

func (m *Member) serveNotice(w http.ResponseWriter, r *http.Request) {
	var n notice
	r.Body = http.MaxBytesReader(w, r.Body, 4<<10)
	if !httpjson.Decode(w, r, &n) {
		return
	}
	//guard:notice-needs-the-clusters-key !hmac.Equal(n.Seal, m.seal(n.question)) => false
	if !hmac.Equal(n.Seal, m.seal(n.question)) || n.To != m.cfg.Self {
		httpjson.RefuseToken(w)
		return
	}
	m.noteCaller(n.question)
	httpjson.Answer(w, true)
}
