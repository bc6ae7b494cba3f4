package node

// turns are the letters that are ready for one group. Their scopes take turns, since a setback has every
// scope send all that it has, and a customer's message must not wait for the rest.
type turns struct {
	order   []*turn
	byScope map[string]*turn
}

type turn struct{ letters []*letter }

func (q *turns) empty() bool    { return len(q.order) == 0 }
func (q *turns) first() *letter { return q.order[0].letters[0] }

func (q *turns) push(m *letter) {
	if q.byScope == nil {
		q.byScope = map[string]*turn{}
	}
	t := q.byScope[m.Scope]
	if t == nil {
		t = new(turn)
		q.byScope[m.Scope], q.order = t, append(q.order, t)
	}
	t.letters = append(t.letters, m)
}

// pop takes away the first.
func (q *turns) pop() {
	t, scope := q.order[0], q.first().Scope
	q.order[0], q.order = nil, q.order[1:]
	if t.letters[0], t.letters = nil, t.letters[1:]; len(t.letters) > 0 {
		//guard:scopes-take-turns-to-send append(q.order, t) => append([]*turn{t}, q.order...)
		q.order = append(q.order, t)
	} else {
		delete(q.byScope, scope)
	}
}
