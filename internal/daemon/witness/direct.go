package witness

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

const codeDisowned = "disowned"

// A proxy lets a shard of one of several machines speak for its `up`, while that hangs.
type proxy struct {
	Folder string `json:"folder"`
	Sender sender `json:"sender"`
	// Deputies are the other seeds', and Deputy is this machine's: see [deputies].
	Deputies map[string]string `json:"deputies"`
	Deputy   int               `json:"deputy"`
}

// A sender is the `up` that started a shard.
type sender struct {
	Host  string `json:"host"`
	Nonce string `json:"nonce"`
}

// A directCount is the body of a call to directPath.
type directCount struct {
	Sender sender `json:"sender"`
	Report report `json:"report"`
}

// tellDirectly does what the shard's `up` would have: it has a count noted in the machine's
// own folder, and tells its circle.
//
// It is also `up` that stops a machine's shards once the seeds have disowned it, and one that hangs is
// apt to be replaced. So each machine checks that, and the shard gives up until its `up` is back
// if a single witness objects. `up` would have held out against one.
func (d *disk) tellDirectly(ctx context.Context, h History, given receipt) error {
	if d.disowned != nil {
		return d.disowned
	}
	//guard:shard-that-does-without-its-up-notes-its-counts-at-home-too d.note(given.Proxy.Folder, h) => error(nil)
	if err := d.note(given.Proxy.Folder, h); err != nil {
		return err
	}
	count := directCount{given.Proxy.Sender, report{d.cfg.Number: h}}
	// Calls are waiting, so the shard turns to the deputies before every `up` has had its second.
	forsake := time.AfterFunc(askTimeout/4, func() { d.forsake(given.Proxy) })
	replies := gather(ctx, d.roll, given.Others, func(ctx context.Context, to topology.Machine, _ *struct{}) error {
		err := d.others.Do(ctx, http.MethodPost, to.Control, directPath, count, nil)
		if err == nil && slices.Contains(given.Witnesses, to.Host) {
			forsake.Stop()
		}
		//guard:machine-that-refuses-count-ends-deputies !isSilence(err) => false
		if err != nil && ctx.Err() == nil && !isSilence(err) {
			d.rebuffed.Store(true)
			d.lookout.forsaken.Store(nil)
		}
		return err
	})
	forsake.Stop()
	unnoted := fmt.Errorf("its machine's `up` does not answer, and none of %v notes its counts, so see that they are not paused or starved", given.Witnesses)
	for _, r := range replies {
		problem, refused := errors.AsType[*httpjson.Problem](r.err)
		isWitness := slices.Contains(given.Witnesses, r.host)
		switch {
		//guard:shard-whose-up-hangs-stops-if-machine-knows-better false
		case isBehind(r.err):
			return errRestart
		case refused && isWitness && problem.Code == codeDisowned:
			d.disowned = fmt.Errorf("its machine's `up` does not answer, and %s takes no count from the shard itself: %w", r.host, problem)
		//guard:only-witness-keeps-lease-of-shard-whose-up-hangs isWitness => true
		case isWitness && r.err == nil:
			unnoted = nil
		}
	}
	if d.disowned != nil || unnoted == nil {
		d.lookout.forsaken.Store(nil)
		return d.disowned
	}
	if !d.forsake(given.Proxy) {
		return unnoted
	}
	if noted, err := d.tellDeputies(ctx, h, given); noted || err != nil {
		return err
	}
	return unnoted
}

// forsake turns to the deputies, and reports whether it may. A machine that refuses a count may have been
// restored, or be in another instance. `up` would find out, and might stop the shard. A deputy cannot.
func (d *disk) forsake(p *proxy) bool {
	if d.rebuffed.Load() {
		p = nil
	}
	d.lookout.forsaken.Store(p)
	return p != nil
}

// isSilence reports whether a call has failed without a word from the other end.
func isSilence(err error) bool {
	failed, ok := errors.AsType[*net.OpError](err)
	late, isNet := errors.AsType[net.Error](err)
	return ok && failed.Op == "dial" || isNet && late.Timeout()
}

// serveDirect takes the word of another machine's shard, unless this machine would disown its `up`.
func (m *Mirror) serveDirect(w http.ResponseWriter, r *http.Request) {
	var count directCount
	if !httpjson.Decode(w, r, &count) {
		return
	}
	from := count.Sender
	number, err := count.Report.onlyShard()
	switch {
	case err != nil:
		answer(w, nil, err)
	//guard:shard-whose-up-hangs-stops-once-it-is-replaced m.cfg.IsReplaced(from.Host, from.Nonce) => false
	//guard:shard-whose-up-hangs-stops-once-file-gives-it-to-another !slices.Contains => false && !slices.Contains
	case !slices.Contains(m.cfg.Topology().ShardsOn(from.Host), number), m.cfg.IsReplaced(from.Host, from.Nonce):
		httpjson.Refuse(w, http.StatusForbidden, codeDisowned, "its list of machines gives that shard to another")
	default:
		answer(w, struct{}{}, m.remember(count.Report))
	}
}
