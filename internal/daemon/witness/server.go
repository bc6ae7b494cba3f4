package witness

import (
	"cmp"

	"github.com/ferrybook/mayfly/store"
)

// A shard on a database has a new boot at each start, as one on a disk has. The memory that proves
// its streak is the server's, whose own boot changes whenever it could have lost a commit.

// A served store is on such a server, or in a bucket. See [postgres.Store.ServerBoot].
type served interface{ ServerBoot(store.Boot) store.Boot }

func (d *disk) serverBoot() store.Boot {
	if db, ok := d.Store.(served); ok {
		return db.ServerBoot(d.boot)
	}
	return 0
}

func (e entry) serverBoot() store.Boot { return cmp.Or(e.ServerBoot, e.Boot) }

// serverRanOn reports whether the store's server has had one boot since an entry was written.
func (d *disk) serverRanOn(found entry) bool {
	boot := d.serverBoot()
	//guard:restarted-database-ends-streak boot == found.serverBoot() => found.Boot != 0
	return boot != 0 && boot == found.serverBoot()
}
