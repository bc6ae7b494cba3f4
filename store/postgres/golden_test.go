package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store/storetest"
)

// listTables returns each table's name, whether it lasts, and the SQL that makes it.
// pg_dump would do, but its words differ from version to version.
const listTables = `
SELECT name, relpersistence = 'p', concat_ws(E'\n',
  format('CREATE SCHEMA IF NOT EXISTS %s;', relnamespace::regnamespace),
  format('CREATE %sTABLE %s (%s, %s);', CASE relpersistence WHEN 'u' THEN 'UNLOGGED ' END, name,
    (SELECT string_agg(attname || ' ' || format_type(atttypid, atttypmod), ', ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0),
    (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p')),
  'COMMENT ON TABLE ' || name || ' IS ' || quote_literal(obj_description(c.oid, 'pg_class')) || ';')
FROM pg_class c, format('%s.%s', relnamespace::regnamespace, relname) AS name
WHERE relkind = 'r' AND name LIKE 'mayfly%' ORDER BY name`

func dump(t *testing.T, s *Store) []byte {
	type table struct {
		Name   string
		Lasts  bool
		Create string
	}
	var script []string
	for _, table := range golden.Must(pgx.CollectRows(golden.Must(s.pool.Query(t.Context(), listTables)), pgx.RowToStructByPos[table])) {
		script = append(script, table.Create)
		if table.Lasts {
			inserts := fmt.Sprintf(`SELECT format('INSERT INTO %[1]s SELECT (%%L::%[1]s).*;', t) FROM %[1]s t ORDER BY t`, table.Name)
			script = append(script, golden.Must(pgx.CollectRows(golden.Must(s.pool.Query(t.Context(), inserts)), pgx.RowTo[string]))...)
		}
	}
	return []byte(strings.Join(script, "\n"))
}

// The functions are not pinned, since every connection replaces them.
func TestFormatOfTheLayout(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	g := golden.Open(t, "layout")
	written := mustOpen(t, pg.URL, "mayfly_shard_3")
	storetest.WriteSample(t, written)
	pg.Exec("UPDATE mayfly_server.standbys SET system = 7 WHERE system = mayfly_server.system()") // each server has its own
	for database, sample := range map[string][]byte{
		"format2": g.Recall("tables and rows", nil),
		"format3": g.Pin("tables and rows, with copies", dump(t, written)),
	} {
		pg.Exec("CREATE DATABASE " + database)
		pg.Run("psql", "-v", "ON_ERROR_STOP=1", "-c", string(sample), pg.URLOf(database))
		storetest.CheckSample(t, mustOpen(t, pg.URLOf(database), "mayfly_shard_3"))
	}
}
