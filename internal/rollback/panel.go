package rollback

import "slices"

const (
	// Forgetful is how many machines may have gone back whole, when a disk is proved whole.
	Forgetful = 2
	// ManyMachines is the fewest that can prove that beside a dead one, and still serve without any minority.
	ManyMachines = 2 * (Forgetful + 1)
	// MostMachines is the most that do. A minority of the machines can be any, so the panel must grow
	// with the cluster, and so must each disk's entry and each proof.
	MostMachines = 64
	// mostSaves bears two dead machines, which is as many as a route does.
	mostSaves = Forgetful + 3
)

// A Panel says who must save a mark, besides the shard's own machine: any Need of the Witnesses.
type Panel struct {
	Witnesses []string `json:"witnesses,omitempty"` // in the order in which they are asked
	Need      int      `json:"need,omitempty"`
	// Ranked is how many of the first are machines that a disk may wait for when it starts. If not zero, one of those must save it too.
	Ranked int `json:"ranked,omitempty"`
}

// Saves returns how many of so many machines save each mark, if some of them may fail together. That is most, as far as it helps.
func Saves(machines, together int) int {
	//guard:minority-of-machines-stops-no-shard machines/2+1 => machines-2
	//guard:one-zone-of-three-stops-no-shard machines-together => machines
	if saves := min(machines/2+1, mostSaves, machines-together); saves > Forgetful+1 {
		return saves
	}
	return 2
}

// Spare returns how many of the witnesses may be silent, when a disk is proved whole. If it is negative, no disk is.
//
//guard:proof-leaves-room-for-two-machines-that-forget - Forgetful => - Forgetful + 1
func (p Panel) Spare() int { return p.Need - Forgetful }

// Silent counts the witnesses that have not answered.
func (p Panel) Silent(answered func(host string) bool) (n int) {
	for _, host := range p.Witnesses {
		if !answered(host) {
			n++
		}
	}
	return n
}

// IsMet reports whether a mark is clear that some machines have saved.
func (p Panel) IsMet(saved func(host string) bool) bool {
	return len(p.Witnesses)-p.Silent(saved) >= p.Need && (p.Ranked == 0 || slices.ContainsFunc(p.Witnesses[:p.Ranked], saved))
}

// IsLike reports whether two panels differ only in their order.
func (p Panel) IsLike(other Panel) bool {
	return p.Need == other.Need && len(p.Witnesses) == len(other.Witnesses) &&
		p.Silent(func(host string) bool { return slices.Contains(other.Witnesses, host) }) == 0
}
