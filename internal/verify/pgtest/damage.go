package pgtest

import (
	"context"
	"os"
	"path/filepath"
	"testing"
)

// PageSize is the bytes in one page of a table or an index.
const PageSize = 8192

// NewWithSmallCache is [New] with data checksums, and a cache that [Server.Damage] can empty.
func NewWithSmallCache(t testing.TB) *Server {
	s := Reserve(t)
	s.initdb("--data-checksums")
	s.Run("sh", "-c", `printf 'shared_buffers = 2MB\nautovacuum = off\n' >> data/postgresql.auto.conf`)
	s.Start()
	s.Exec("CREATE EXTENSION pg_prewarm", "CREATE TABLE ballast AS SELECT generate_series(1, 200000)")
	return s
}

// Damage changes the file of a table or an index under the running server, as a bad disk would.
// Nothing may be using that relation.
func (s *Server) Damage(relation string, change func(file []byte)) {
	s.t.Helper()
	s.Exec("CHECKPOINT", "SELECT pg_prewarm('ballast') FROM generate_series(1, 10)")
	ctx, c := context.Background(), s.connect()
	defer c.Close(ctx)
	var path string
	s.must(c.QueryRow(ctx, "SELECT pg_relation_filepath($1)", relation).Scan(&path))
	path = filepath.Join(s.Dir, "data", path)
	file, err := os.ReadFile(path)
	s.must(err)
	change(file)
	s.must(os.WriteFile(path, file, 0o600))
}

// Blank is a change for [Server.Damage] that leaves the last page as zeros.
func Blank(file []byte) { clear(file[len(file)-PageSize:]) }

// Flip is one that flips a bit in the last page.
func Flip(file []byte) { file[len(file)-100] ^= 1 }
