package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// An Amount is so much of a pool: stock that is counted, and not numbered.
type Amount struct {
	Pool string
	N    int64
}

// Amounts are in the order of their pools' names, each of which they have once.
type Amounts []Amount

// AmountsOf puts amounts in order.
func AmountsOf(byPool map[string]int64) (as Amounts) {
	if len(byPool) == 0 {
		return nil
	}
	for _, pool := range slices.Sorted(maps.Keys(byPool)) {
		as = append(as, Amount{pool, byPool[pool]})
	}
	return as
}

// Of returns the amount of a pool, or 0.
func (as Amounts) Of(pool string) int64 {
	for _, a := range as {
		if a.Pool == pool {
			return a.N
		}
	}
	return 0
}

func (as Amounts) sort() {
	slices.SortFunc(as, func(a, b Amount) int { return cmp.Compare(a.Pool, b.Pool) })
}

func (as Amounts) validate(member string, least, most int64) error {
	if len(as) > MaxPools {
		return fmt.Errorf("%s may name %d pools at most, not %d", member, MaxPools, len(as))
	}
	for i, a := range as {
		switch {
		case !ValidName(a.Pool):
			return CheckName("pool", a.Pool)
		case i > 0 && as[i-1].Pool >= a.Pool:
			return fmt.Errorf("%s is repeated or out of order in %s", a.Pool, member)
		case a.N < least || a.N > most:
			return within(a.Pool+" in "+member, a.N, least, most)
		}
	}
	return nil
}

func (as Amounts) write(w *codec.Writer) {
	w.Uint(uint64(len(as)))
	for _, a := range as {
		w.String(a.Pool)
		w.Uint(uint64(a.N))
	}
}

func readAmounts(r *codec.Reader) Amounts {
	n := readPoolCount(r)
	if n == 0 {
		return nil
	}
	as := make(Amounts, n)
	for i := range as {
		as[i] = Amount{r.String(), int64(r.Uint())}
	}
	return as
}

// readFree reads what is left of each of some pools.
func readFree(r *codec.Reader, pools Amounts) Amounts {
	free := readAmounts(r)
	if len(free) != len(pools) {
		r.Fail()
	}
	return free
}

func readPoolCount(r *codec.Reader) int {
	n := r.Count()
	if n > MaxPools {
		r.Fail()
		return 0
	}
	return n
}
