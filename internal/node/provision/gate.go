package provision

// perShard is how many records are read whole from one shard at a time. A shard hangs up on
// a caller that leaves 32 MB of answers unread, and a page may have two.
const perShard = 16

// A gate has work on each shard wait its turn. The nil gate holds nothing up.
type gate map[int]*queue

type queue struct {
	running int
	waiting []func(leave func())
}

// enter calls do once the shard has room. do must call leave once.
func (g gate) enter(shard int, do func(leave func())) {
	if g == nil {
		do(func() {})
		return
	}
	if g[shard] == nil {
		g[shard] = &queue{}
	}
	q := g[shard]
	q.waiting = append(q.waiting, do)
	q.admit()
}

func (q *queue) admit() {
	if q.running == perShard || len(q.waiting) == 0 {
		return
	}
	do := q.waiting[0]
	q.running, q.waiting = q.running+1, q.waiting[1:]
	do(func() {
		q.running--
		q.admit()
	})
}
