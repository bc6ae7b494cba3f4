package store

// LostValue is what a store gives in place of a value that its disk has lost. The key stays,
// and so do the fence and all else: a missing key could pass for one that was never put.
// It is too short to have a seal, so a caller who seals its values takes it for damage.
const LostValue = "lost"

// LossPrefix lets a partition's owner learn of damage to what it never reads, with no call of its
// own. Nobody puts a key that has it. If a query for keys only starts at LossPrefix, and the store
// knows of lost values in the partition, the page begins with up to MaxLosses extra keys: LossPrefix,
// and then the key of any of those. A store that looks after its own disks need do nothing.
const LossPrefix = "\x00lost:"

// MaxLosses is the most lost values that one page names.
const MaxLosses = 16

// UncheckedKey is one more extra key, after those, while the store has yet to read the whole
// partition since it started or last found a loss. The owner should then ask again.
const UncheckedKey = "\x00unchecked"

// AsksForLoss reports whether the query is such a one.
func (q Query) AsksForLoss() bool { return q.KeysOnly && !q.Last && string(q.From) == LossPrefix }
