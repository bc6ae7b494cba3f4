package group

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"strings"
)

// Catalog is the group that lists all the others. It is found without a lookup, and its name is
// one that no client can ask for. Every cluster's catalog has this name, crew and shards.
// For its ID and version, see CatalogOf.
var Catalog = Group{ID: 1<<64 - 1, Name: "$catalog", Shards: []int{0, 1, 2, 3, 4}, Machine: "$catalog", Version: 1}

// IsCatalog reports whether g is some cluster's catalog.
func (g Group) IsCatalog() bool { return g.Name == Catalog.Name }

// BuiltIn reports whether the name of a state machine, or of a group, is that of the streams, which every worker carries. No route has such a name.
func BuiltIn(name string) bool { return strings.HasPrefix(name, "$streams") }

const clusterIDSize, familySize = 20, 8

// NewClusterID returns a random ID for a cluster.
func NewClusterID() string { return strings.ToLower(rand.Text()[:clusterIDSize]) }

// Family returns the end of a cluster's ID, which every restore hands on. So clusters that may have the same seats share it, however many restores lie between them.
func Family(cluster string) string { return cluster[max(len(cluster)-familySize, 0):] }

// NewClusterIDFrom returns a random ID in the family of an origin, or in a new family if that is "".
func NewClusterIDFrom(origin string) string {
	//guard:restored-cluster-keeps-its-family Family(origin) => ""
	family := Family(origin)
	return NewClusterID()[len(family):] + family
}

// CatalogOf returns the catalog of the cluster with an ID. Its own ID comes from that one, so it shares
// no record with the catalog of the cluster that its disks were restored from.
//
// Stored clusters whose IDs are shorter than those of NewClusterID have their records under Catalog itself.
func CatalogOf(cluster string) Group {
	g := Catalog
	if len(cluster) >= clusterIDSize {
		sum := sha256.Sum256([]byte(cluster))
		g.ID, g.Version = ID(max(binary.BigEndian.Uint64(sum[:]), 1)), 2
	}
	return g
}
