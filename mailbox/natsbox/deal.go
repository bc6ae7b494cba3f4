package natsbox

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/mailbox"
)

const (
	// handSize is how many servers a lane's listeners use. With three, one can be slow
	// while another is dead, and two lists that differ by two servers still share one.
	handSize = 3
	// dealtLanes bounds the work of dealing. Later lanes repeat the earlier ones.
	dealtLanes = 4096
)

// A dealer gives each lane a hand of servers, in different zones and on different
// machines as far as there are any.
//
// The hand is drawn by rendezvous hashing, so one server more or less changes at most
// one of its three. Chance alone would put two of a few busy lanes on one server. So the
// lanes take turns, and each makes its home on the one of its hand that has the fewest.
//
// That gives three lanes a server each, but a fourth can miss the only free one. So on a machine
// with more servers than a hand holds, the nth of them always wins the draw for lane n.
type dealer struct {
	cards []card // by server
	homes []int  // by lane, as far as they have been dealt
}

type card struct {
	name, host, zone uint64       // hashes; zero for what is not given
	lanes            int          // that have their home here
	own              mailbox.Lane // whose draw it wins, unless that is zero
}

func newDealer(servers []Server) *dealer {
	hash := func(s string) uint64 {
		if s == "" {
			return 0
		}
		return xxhash.Sum64String(s)
	}
	d := new(dealer)
	onHost := map[string]mailbox.Lane{}
	for _, s := range servers {
		onHost[s.Host]++
		d.cards = append(d.cards, card{name: hash(s.address()), host: hash(s.Host), zone: hash(s.Zone), own: onHost[s.Host]})
	}
	for i, s := range servers {
		if s.Host == "" || onHost[s.Host] <= handSize {
			d.cards[i].own = 0
		}
	}
	return d
}

// order returns every server as a lane prefers them: its home, the rest of its hand,
// and then the spares.
func (d *dealer) order(lane mailbox.Lane) []int {
	lane %= dealtLanes
	for len(d.homes) <= int(lane) {
		d.dealNext()
	}
	home := d.homes[lane]
	order := slices.DeleteFunc(d.hand(lane), func(i int) bool { return i == home })
	order = slices.Insert(order, 0, home)

	var spares []int
	for i := range d.cards {
		if !slices.Contains(order, i) {
			spares = append(spares, i)
		}
	}
	slices.SortFunc(spares, func(a, b int) int { return cmp.Compare(d.cards[b].draw(lane), d.cards[a].draw(lane)) })
	return append(order, spares...)
}

func (d *dealer) dealNext() {
	lane := mailbox.Lane(len(d.homes))
	home := slices.MinFunc(d.hand(lane), func(a, b int) int { return d.cards[a].lanes - d.cards[b].lanes })
	d.homes = append(d.homes, home)
	if lane > 0 { // the catalog's, which is nearly idle
		d.cards[home].lanes++
	}
}

func (d *dealer) hand(lane mailbox.Lane) []int {
	hand := make([]int, 0, handSize)
	for range min(handSize, len(d.cards)) {
		best, bestScore := 0, uint64(0)
		for i, c := range d.cards {
			// Being apart from the others comes first, and the draw settles the rest.
			score := d.distance(i, hand)<<62 | c.draw(lane)
			if score > bestScore {
				best, bestScore = i, score
			}
		}
		hand = append(hand, best)
	}
	return hand
}

// distance is 0 for one of the others, 1 for a server on the machine of one, 2 for a
// server in the zone of one, and otherwise 3.
func (d *dealer) distance(server int, others []int) uint64 {
	c, distance := d.cards[server], uint64(3)
	for _, other := range others {
		switch o := d.cards[other]; {
		case other == server:
			return 0
		case c.host != 0 && c.host == o.host:
			distance = 1
		case c.zone != 0 && c.zone == o.zone:
			distance = min(distance, 2)
		}
	}
	return distance
}

// draw returns 62 bits, which owe nothing to the other machines' servers.
func (c card) draw(lane mailbox.Lane) uint64 {
	n := draw(c.name, lane) >> 3
	if lane != 0 && lane == c.own {
		n |= 1 << 61
	}
	return n
}

// draw returns a number that is random but for being the same everywhere. It is SplitMix64.
func draw(seed uint64, lane mailbox.Lane) uint64 {
	x := seed + uint64(lane)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
