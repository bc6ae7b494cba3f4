package shard

import (
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

func TestFormatOfALease(t *testing.T) {
	var items golden.Table
	synctest.Test(t, func(t *testing.T) { // for its fixed clock
		st := memstore.New()
		l := newLease(st, Config{Number: 3, Instance: "instance", Holder: "holder-1", URL: "postgres://mayfly@db2:5432,db1:5432/mayfly"})
		if err := l.take(t.Context()); err != nil {
			t.Fatal(err)
		}
		page := golden.Must(st.Read(t.Context(), store.Query{Partition: l.partition}))
		for _, it := range page.Items {
			value := strings.ReplaceAll(string(it.Value), strconv.FormatUint(uint64(page.Boot), 10), "BOOT")
			items.Add(l.partition, string(it.Key), strconv.Quote(value))
		}
	})
	golden.Open(t, "lease").Pin("a lease", items.Bytes())
}

func TestFormatOfADatabase(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	defer golden.Must(Open(t.Context(), Config{URL: pg.URL, Cluster: "cluster", Number: 3})).Close()
	c := golden.Must(pgx.Connect(t.Context(), pg.URL))
	defer c.Close(t.Context())
	rows := golden.Must(c.Query(t.Context(), "SELECT nspname::text FROM pg_namespace WHERE nspname LIKE 'mayfly%' ORDER BY nspname"))
	golden.Open(t, "database").Pin("the schemas of shard 3", golden.Table{golden.Must(pgx.CollectRows(rows, pgx.RowTo[string]))}.Bytes())
}
