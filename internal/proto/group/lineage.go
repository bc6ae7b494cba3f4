package group

import (
	"slices"
	"strings"
)

// In a folder of format 3, a restore could keep its original's cluster ID. Such a cluster has a lineage
// in the names of its instances, which is all that tells the two apart. Each instance inherits
// it, until a restore gives the cluster another ID. None is ever made.

// markSize is the length of each of the random marks of which a lineage consists.
const markSize = 6

// LineageOf returns the lineage in an instance's name, which as a rule is empty.
func LineageOf(instance string) string {
	name, _, _ := strings.Cut(instance, "-")
	_, lineage, _ := strings.Cut(name, "_")
	return lineage
}

// WithLineageOf adds an earlier instance's lineage to the random part of the next one's name.
func WithLineageOf(earlier, random string) string {
	return strings.TrimSuffix(random+"_"+LineageOf(earlier), "_")
}

// SameLineage reports whether two lineages are both empty, or share a mark and so are of one restore.
func SameLineage(a, b string) bool {
	for ofA := range slices.Chunk([]byte(a), markSize) {
		for ofB := range slices.Chunk([]byte(b), markSize) {
			if slices.Equal(ofA, ofB) {
				return true
			}
		}
	}
	return a == b
}
