package witness

import (
	"context"
	"net/http"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/rollback"
)

// This file proves that a disk has all that it has confirmed: most of its panel have saved each mark, and too few are silent to hide one.
//
// Machines boot at their own pace after a power cut, so a shard that has started without a proof goes on asking. By
// then a machine may have taken the shard's word in place of its own. So it notes whether the two agreed.

// agreeing returns the machines that remember a shard and know of nothing which its disk lacks, or nil if any does.
func agreeing(disk History, replies []reply[recollection]) (hosts []string) {
	for _, r := range replies {
		//guard:any-machine-that-knows-more-prevents-proof false
		if len(disk.lacks(r.answer.History)) > 0 {
			return nil
		}
		//guard:machine-that-remembers-nothing-proves-nothing r.answer.History.isOwn() => r.succeeded()
		if r.answer.History.isOwn() {
			hosts = append(hosts, r.host)
		}
	}
	return hosts
}

// isOwn reports whether a machine that knows so much has been a witness of the shard, with the folder that it has now.
//
//guard:inherited-history-proves-nothing !known.last().Inherited => true
func (known History) isOwn() bool { return known.Count() > 0 && !known.last().Inherited }

// agreement returns what a machine that knew so much is to note of a history's last run: see Run.Agreed.
func (known History) agreement(h History) *rollback.Mark {
	if run, has := known.find(h.last().Boot); has {
		return run.Agreed
	}
	//guard:machine-that-was-overruled-proves-nothing-later len(h) < 2
	if len(h) < 2 || !known.isOwn() || len(h.lacks(known)) > 0 {
		return nil
	}
	before, _ := known.find(h[:len(h)-1].latest().Boot)
	return new(before.mark())
}

// withAgreement changes no history in place.
func (h History) withAgreement(agreed *rollback.Mark) History {
	if len(h) == 0 || h.last().Agreed == agreed {
		return h
	}
	h = slices.Clone(h)
	h[len(h)-1].Agreed = agreed
	return h
}

// judges returns the panel that can prove a disk whole, if any can.
func (d *disk) judges(found entry, v Verdict) (p rollback.Panel, can bool) {
	if len(found.Panels) == 0 || found.Cluster != d.cfg.Cluster || len(v.Missed) > 0 || d.cfg.IsBucket() { // which stores no tags, and keeps its streak by its head
		return p, false
	}
	p = found.Panels[len(found.Panels)-1]
	return p, p.Spare() > 0
}

// spare returns how many machines a disk's proof could have done without, or 0 if it has none.
func (d *disk) spare(found entry, v Verdict) int {
	p, can := d.judges(found, v)
	//guard:proof-needs-all-but-spare-machines !can
	if !can || p.Silent(func(host string) bool { return slices.Contains(v.Agree, host) }) > p.Spare() {
		return 0
	}
	return p.Spare()
}

// A lateProof has the verdict under which a disk has been let in, and what the machines that were silent have said since.
type lateProof struct {
	found entry
	Verdict
	heard  []string
	proves bool // they may yet prove the disk whole
}

// seekProof asks those machines, until none is left that could matter, or ctx is done. One may also hold a mark that the disk has overtaken.
func (d *disk) seekProof(ctx context.Context, p lateProof, run History) {
	for clock.Sleep(ctx, CountEvery/2) && !d.tryToProve(ctx, &p, run) {
	}
}

// tryToProve is one try, for a disk that has begun the last run of a history. It reports whether that is the last.
func (d *disk) tryToProve(ctx context.Context, p *lateProof, run History) (done bool) {
	panel, _ := d.judges(p.found, p.Verdict)
	given := d.lookout.given.Load()
	silent := slices.DeleteFunc(slices.Concat(given.Others, given.Rest), func(m topology.Machine) bool {
		matters := isAmong(given.Others, m.Host) || slices.Contains(panel.Witnesses, m.Host)
		return !matters || slices.Contains(p.Agree, m.Host) || slices.Contains(p.heard, m.Host)
	})
	for _, r := range gather(ctx, d.roll, silent, func(ctx context.Context, to topology.Machine, known *recollection) error {
		return d.others.Do(ctx, http.MethodPost, to.Control, recallPath, report{d.cfg.Number: nil}, known)
	}) {
		own, has := r.answer.History.find(run.last().Boot)
		if has {
			p.heard = append(p.heard, r.host)
		}
		if own.Agreed != nil && r.answer.History.last().Boot == own.Boot {
			if p.Agree = append(p.Agree, r.host); own.Agreed.Tag != 0 {
				p.Marks = append(p.Marks, *own.Agreed)
			}
		}
	}
	if d.checkTags(ctx, p.found, &p.Verdict) != nil {
		return false
	}
	if p.Marks = nil; len(p.Missed) > 0 {
		//guard:late-machines-mark-has-disk-judged-again skip
		d.lookout.findForked()
		return true
	}
	if spare := d.spare(p.found, p.Verdict); spare > 0 && p.proves {
		streaks, err := d.streaksAfter(ctx, p.found, nil, spare)
		if err != nil {
			return false
		}
		d.proved.Store(&streaks)
		p.proves = false
	}
	return len(silent) == 0 && len(given.Others) > 0 && !p.proves
}
