package shard

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
)

func TestFormatOfADatabase(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	defer golden.Must(Open(t.Context(), Config{URL: pg.URL, Cluster: "cluster", Number: 3})).Close()
	c := golden.Must(pgx.Connect(t.Context(), pg.URL))
	defer c.Close(t.Context())
	rows := golden.Must(c.Query(t.Context(), "SELECT nspname::text FROM pg_namespace WHERE nspname LIKE 'mayfly%' ORDER BY nspname"))
	golden.Open(t, "database").Pin("the schemas of shard 3", golden.Table{golden.Must(pgx.CollectRows(rows, pgx.RowTo[string]))}.Bytes())
}
