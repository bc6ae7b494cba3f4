package provision

func (b bed) survey() Inventory {
	inventories, err := Survey(b.Context(), b.shards, b.group)
	if err != nil {
		b.Fatal(err)
	}
	return inventories[0]
}

// choose ends the group, for a successor that is to go on from a log of from's.
func (b bed) choose(from bed) Choice {
	choices, err := Choose(b.Context(), b.shards, Succession{Ended: b.group, From: from.group})
	if err != nil {
		b.Fatal(err)
	}
	return choices[0]
}

// successor returns the next group of the name, and what its records are to be created from.
func (b bed) successor(from bed) (bed, Inventory) {
	b.Helper()
	choice := b.choose(from)
	if choice.Err != nil {
		b.Fatal(choice.Err)
	}
	b.group.ID++
	inv := b.inspect()
	inv.From, inv.Source = from.group, choice.Source
	return b, inv
}

// finish creates a successor's records as a keeper would that finds the job begun.
func (b bed) finish(begun Inventory) {
	b.Helper()
	inv := b.inspect()
	inv.From, inv.Source = begun.From, begun.Source
	if err := b.create(inv); err != nil {
		b.Fatal(err)
	}
}

// succeed accepts the group's loss, and returns its successor.
func (b bed) succeed() bed {
	b.Helper()
	next, inv := b.successor(b)
	next.finish(inv)
	return next
}

// rejoinsAt checks that every record rejoins with a log that ends at last.
func (b bed) rejoinsAt(last uint64) {
	b.Helper()
	if trouble := b.rejoin(); trouble != "" {
		b.Fatal(trouble)
	}
	for _, r := range b.inspect().Records {
		if !r.Trusted() || r.Last != last {
			b.Errorf("node %d (trusted: %v) goes on from entry %d, and not %d", r.Node, r.Trusted(), r.Last, last)
		}
	}
}
