package journeys

import "slices"

// A fault is a mistake that is planted, to show that the search can find it.
type fault uint8

const (
	noFault fault = iota
	noReceipts
	outOfOrder
	answersBeforeLegs
	answersOnceHeard
	oneVoteIsEnough
	sellsWithoutVotes
	homeGivesUpOnVotes
	legExpiresByItself
	changeIgnoresRefund
	retiresWithMessages
	addressedByName
	askIgnoresRoute
	legHasNoTimer
	noEras
	homeDoesNotRecheck
	legsDoNotRecheck
	ignoresLegsAhead
	dropFreesSold
	orphanIsFreed
	retakesBlindly
	keptLegStaysWhole
	shrinkingFreesAll
	noTurns
	forgottenChangeKeepsLeg
	cancelledLegMoves
	cancellationIsUntold
	retiresBeforeTelling
	lateReplyCounts
	cancellationIsAnsweredAtOnce
	saleIgnoresWord
	changeOutlivesKeptLeg
	repliesAreNotFed
)

// A plan says what may happen, and how often.
type plan struct {
	legs     uint8 // 2, or 3 with the change
	fault    fault
	sold     bool  // it begins with journey 0 sold
	lagging  bool  // groups hear of an era one by one. Otherwise what they would do meanwhile is done before the setback
	strays   uint8 // copies of a message that the mail keeps for as long as it likes
	asks     uint8 // legs' timers that fire early
	retires  uint8
	cancels  uint8
	deletes  uint8 // of a route. A leg's may be made again
	losses   uint8 // accepted losses, each of one group
	reverts  uint8 // of those
	restores uint8 // of all groups, each to a moment of its own
}

// Threads 0 to 2 go from the home to the legs, and 3 to 5 the other way.
const threads = 2 * legs

func ends(t int) (from, to int) {
	if t < legs {
		return home, t
	}
	return t - legs, home
}

type disks struct {
	home homeState
	leg  [legs]legState
}

// A world has only bytes, so that it can be copied and hashed.
type world struct {
	plan
	disks
	heard [threads]reply // in a leader's memory, for the first message of each thread
	hears [threads]bool
	stray struct {
		message
		thread, era uint8
	}

	// The catalog.
	era    uint8
	owed   [groups]uint8 // the setbacks that each group has yet to hear of
	life   [legs]uint8
	absent [legs]bool

	past     disks
	saved    uint8 // a bit for each group that past has
	replaced bool  // past is a predecessor

	// Only the promises look at these.
	ever    [ops]bool
	told    [ops]outcome
	ended   [2]bool // the journey's time has run out
	whole   bool    // the plan has no setback, deletion or cancellation
	deleted bool
	retired bool
	broken  uint8 // the promise, as an index of failures
}

var failures = []string{""}

func (w *world) fail(promise string) {
	if !slices.Contains(failures, promise) {
		failures = append(failures, promise)
	}
	if w.broken == 0 {
		w.broken = uint8(slices.Index(failures, promise))
	}
}

func (d *disks) node(g int) *node {
	if g == home {
		return &d.home.node
	}
	return &d.leg[g].node
}

func (d *disks) thread(t int) *thread {
	if t < legs {
		return &d.home.out[t]
	}
	return &d.leg[t-legs].out
}

func (d *disks) copyGroup(from *disks, g int) {
	if g == home {
		d.home = from.home
	} else {
		d.leg[g] = from.leg[g]
	}
}

func (w *world) has(g int) bool { return g == home || g < int(w.legs) }

// A step is one thing that may happen. do reports whether it could.
type step struct {
	name   string
	of     int
	system bool // it is sure to happen, with no client and no operator
	do     func(w *world, i int) bool
}

var steps = slices.Concat(
	each("the home logs call", int(ops), false, func(w *world, o int) bool {
		return !w.home.closed && (o < int(verbs) || w.legs == 3) && w.decide(op(o))
	}),
	each("time runs out for journey", 2, false, (*world).expire),
	each("a rival buys the seat of leg", legs, false, func(w *world, l int) bool {
		g := &w.leg[l] // it matters only once a message is on its way to take that seat
		wanted := w.home.out[l][0].want.state.occupies() || int(w.stray.thread) == l && w.stray.want.state.occupies()
		can := wanted && !g.closed && !g.cancelled && !g.rival && g.taken < stock[l]
		g.rival, g.taken = true, g.taken+1
		return can
	}),
	each("the rival gives back the seat of leg", legs, false, func(w *world, l int) bool {
		can := w.leg[l].rival && w.whole
		w.leg[l].rival, w.leg[l].taken = false, w.leg[l].taken-1
		return can
	}),

	each("a reply is logged on thread", threads, true, (*world).logReply),
	each("a message is answered on thread", threads, true, func(w *world, t int) bool { return w.deliver(t, 0) }),
	each("the second message overtakes on thread", threads, false, func(w *world, t int) bool { return w.fault == outOfOrder && w.deliver(t, 1) }),
	each("a leader dies, or the reply is lost, on thread", threads, false, func(w *world, t int) bool {
		can := w.hears[t]
		w.hears[t], w.heard[t] = false, reply{}
		return can
	}),
	each("the mail keeps a copy from thread", threads, false, (*world).keepStray),
	each("that copy arrives", 1, false, (*world).deliverStray),
	each("the era is logged by group", groups, true, (*world).hearEra),
	each("Recheck runs in the home", 1, true, func(w *world, _ int) bool {
		can := w.home.recheck != 0 && !w.home.closed
		if can {
			w.recheck(home)
		}
		return can
	}),
	each("the timer fires of leg", legs, true, func(w *world, l int) bool {
		return w.calm() && (w.home.closed || !w.home.journeys[madeBy[l]].open()) && w.legTimer(l)
	}),
	each("the timer fires early of leg", legs, false, func(w *world, l int) bool { return spend(&w.asks) && w.legTimer(l) }),
	each("the home tires of waiting for journey", 2, false, func(w *world, j int) bool {
		can := w.fault == homeGivesUpOnVotes && w.home.journeys[j] == pending
		w.home.journeys[j] = dropped
		if can {
			w.sync(noOp)
			w.showJourneys()
		}
		return can
	}),

	each("the sailing is cancelled of leg", legs, false, (*world).cancel),
	each("the cancellation's timer fires of leg", legs, true, func(w *world, l int) bool {
		g := &w.leg[l]
		can := g.untold && !g.closed
		if g.untold = false; can {
			w.ask(l)
		}
		return can
	}),
	each("the home's timer takes word of the cancellation of leg", legs, true, (*world).lose),
	each("the feed reads the cancellation of leg", legs, true, (*world).showCancelled),
	each("the sailing is retired of group", groups, false, (*world).retire),
	each("the route is deleted of group", groups, false, (*world).delete),
	// A sale that began before the deletion may be logged at any time, and so may this word, which each later one sends first.
	each("a gateway tells the home that the route is deleted of leg", legs, false, func(w *world, l int) bool {
		h := &w.home
		h.word[l] = h.route[l] != 0 && h.route[l] != noRoute && (w.absent[l] || h.route[l] != w.life[l])
		return w.lose(l)
	}),
	each("the route is made again of leg", legs, false, func(w *world, l int) bool {
		can := w.absent[l]
		w.leg[l], w.absent[l] = legState{node: node{era: w.era}}, false
		w.life[l]++
		return can
	}),
	each("a disk or backup keeps this moment of group", groups, false, (*world).save),
	each("a loss is accepted in group", groups, false, func(w *world, g int) bool {
		can := w.saved == 1<<g && !w.replaced && spend(&w.losses)
		w.strays = 0
		return can && w.goBack()
	}),
	each("the loss is reverted", 1, false, func(w *world, _ int) bool { return w.replaced && spend(&w.reverts) && w.goBack() }),
)

func each(name string, n int, system bool, do func(*world, int) bool) (all []step) {
	for i := range n {
		all = append(all, step{name, i, system, do})
	}
	return all
}

func spend(budget *uint8) bool {
	if *budget == 0 {
		return false
	}
	*budget--
	return true
}

func (w *world) expire(j int) bool {
	if w.home.closed || !w.home.journeys[j].open() {
		return false
	}
	w.home.journeys[j], w.ended[j] = dropped, w.whole
	w.sync(noOp)
	w.showJourneys()
	return true
}

func (w *world) cancel(l int) bool {
	g := &w.leg[l]
	if !w.has(l) || g.closed || g.cancelled || !spend(&w.cancels) {
		return false
	}
	g.cancelled, g.unshown, g.untold = true, g.state.occupies(), g.state.occupies() && w.fault != cancellationIsUntold
	return true
}

func (w *world) legTimer(l int) bool {
	g := &w.leg[l]
	switch {
	case g.present().state != held || g.closed || g.out[0].id != 0 || w.fault == legHasNoTimer:
		return false
	case w.fault == legExpiresByItself:
		w.move(l, stand{dropped, g.journey, held, 0})
	default:
		w.ask(l)
	}
	return true
}

func (w *world) deliver(t, place int) bool {
	from, _ := ends(t)
	m := w.thread(t)[place]
	if m.id == 0 || w.hears[t] {
		return false
	}
	r, ok := w.receive(t, m, w.node(from).era)
	if ok && place == 0 && w.whole {
		w.hears[t], w.heard[t] = true, r
	}
	return ok
}

// logReply has the sender's machine see a reply. Where no promise is about answers, it is fetched
// in the same step, which saves worlds: the receipt gives the same reply as an earlier copy had.
func (w *world) logReply(t int) bool {
	if from, _ := ends(t); !w.whole && w.thread(t)[0].id != 0 {
		w.heard[t], w.hears[t] = w.receive(t, w.thread(t)[0], w.node(from).era)
	}
	if !w.hears[t] {
		return false
	}
	q, r := w.thread(t), w.heard[t]
	m := q[0]
	copy(q[:], q[1:])
	q[len(q)-1], w.hears[t], w.heard[t] = message{}, false, reply{}
	if t < legs {
		w.onSetReply(t, m, r)
	} else {
		w.onAskReply(t-legs, r)
	}
	return true
}

func (w *world) keepStray(t int) bool {
	from, _ := ends(t)
	w.stray.message, w.stray.thread, w.stray.era = w.thread(t)[0], uint8(t), w.node(from).era
	if w.stray.id == 0 || !spend(&w.strays) {
		return false
	}
	// Beside a loss, the copy is what a leader of the ended group goes on sending.
	return w.losses == 0 || w.saved == 1<<from && spend(&w.losses) && w.goBack()
}

func (w *world) deliverStray(int) bool {
	if w.stray.id == 0 {
		return false
	}
	w.receive(int(w.stray.thread), w.stray.message, w.stray.era)
	w.stray = world{}.stray
	return true
}

func (w *world) forgetHeard(g int) {
	for t := range threads {
		if from, _ := ends(t); from == g {
			w.hears[t], w.heard[t] = false, reply{}
		}
	}
}

func (w *world) hearEra(g int) bool {
	n := w.node(g)
	if !w.has(g) || n.era == w.era {
		return false
	}
	for l := 0; l < legs && g == home; l++ {
		w.lose(l)
	}
	n.era, n.recheck, w.owed[g] = w.era, n.recheck|w.owed[g], 0
	if w.forgetHeard(g); g != home && !n.closed { // a leg only asks, and that can be as late as any Recheck
		w.recheck(g)
	}
	return true
}

// calm reports whether no message, era or Recheck is outstanding.
func (w *world) calm() bool {
	for t := range threads {
		if w.thread(t)[0].id != 0 {
			return false
		}
	}
	for g := range groups {
		if n := w.node(g); w.has(g) && !n.closed && (n.era != w.era || n.recheck != 0) {
			return false
		}
	}
	if w.home.word != [legs]bool{} && !w.home.closed {
		return false
	}
	return !slices.ContainsFunc(w.leg[:], func(g legState) bool { return g.untold && !g.closed })
}

func (w *world) close(g int) {
	w.forgetHeard(g)
	if w.node(g).closed = true; g == home {
		w.home.out = [legs]thread{}
	} else {
		w.leg[g].out = thread{}
	}
}

func (w *world) retire(g int) bool {
	if !w.has(g) || w.node(g).closed || !spend(&w.retires) {
		return false
	}
	holds, messages := w.home.journeys[0].open() || w.home.journeys[1].open(), w.home.out != [legs]thread{}
	if g != home {
		l := &w.leg[g]
		holds, messages = l.present().state == held, l.out != thread{} || l.untold && w.fault != retiresBeforeTelling
	}
	w.close(g)
	w.retired = true
	return !holds && (!messages || w.fault == retiresWithMessages)
}

func (w *world) delete(g int) bool {
	if !w.has(g) || !spend(&w.deletes) {
		return false
	}
	w.close(g)
	if w.deleted = true; g != home {
		w.absent[g] = true
	}
	if w.saved == 1<<g { // its predecessors go with it
		w.saved, w.past, w.replaced = 0, disks{}, false
	}
	return true
}

func (w *world) save(g int) bool {
	if !w.has(g) || w.node(g).closed || w.saved&(1<<g) != 0 || w.restores == 0 && (w.losses == 0 || w.saved != 0) {
		return false
	}
	w.past.copyGroup(&w.disks, g)
	if w.saved |= 1 << g; w.saved == 1<<w.legs-1|1<<home && spend(&w.restores) { // what follows a whole backup is lost anyway
		w.stray = world{}.stray // it is a new cluster
		w.goBack()
	}
	return true
}

// goBack takes the groups in past back there, and begins an era.
func (w *world) goBack() bool {
	was := w.disks
	w.era++
	for g := range groups {
		if w.has(g) {
			w.owed[g] |= w.saved
		}
		if w.saved&(1<<g) != 0 {
			w.copyGroup(&w.past, g)
			w.hearEra(g) // it comes with the floor
			w.past.copyGroup(&was, g)
		} else if !w.lagging {
			w.hearEra(g)
		}
	}
	if w.replaced = w.reverts > 0; !w.replaced {
		w.past, w.saved = disks{}, 0
	}
	return true
}

// The rest only keeps equal worlds equal: a receipt goes once no copy of its message is left anywhere.

func (w *world) idsInUse() uint64 {
	used := uint64(1) << w.stray.id
	for t := range threads {
		for _, d := range [...]*disks{&w.disks, &w.past} {
			for _, m := range d.thread(t) {
				used |= 1 << m.id
			}
		}
	}
	return used
}

func (w *world) forgetReceipts(used uint64) {
	for g := range groups {
		for _, d := range [...]*disks{&w.disks, &w.past} {
			all := d.node(g).receipts[:]
			_ = slices.DeleteFunc(all, func(k receipt) bool { return used&(1<<k.id) == 0 })
		}
	}
}

func (w *world) remember(n *node, k receipt) {
	for i, old := range n.receipts {
		if old.id == 0 || old.id == k.id {
			n.receipts[i] = k
			return
		}
	}
	w.fail("the model has no room for a receipt")
}

// tidy numbers the messages in the order in which they lie.
func (w *world) tidy() {
	w.forgetReceipts(w.idsInUse())
	var names [64]uint8
	var last uint8
	rename := func(id *uint8) {
		if *id != 0 && names[*id] == 0 {
			last++
			names[*id] = last
		}
		*id = names[*id]
	}
	both := [...]*disks{&w.disks, &w.past}
	for _, d := range both {
		for t := range threads {
			for q, i := d.thread(t), 0; i < len(q) && q[i].id != 0; i++ {
				rename(&q[i].id)
			}
		}
	}
	rename(&w.stray.id)
	for _, d := range both {
		for g := range groups {
			for n, i := d.node(g), 0; i < len(n.receipts) && n.receipts[i].id != 0; i++ {
				rename(&n.receipts[i].id)
			}
		}
	}
}
