package postgres

import (
	"context"
	_ "embed"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

//go:embed schema.sql
var schemaSQL string

// A setup runs schema.sql once for each boot of the server. The script takes a lock, and has
// every other connection plan its statements again, so it is too dear to run for each new
// connection. And all that could undo it, such as a crash or a restore, changes the boot.
type setup struct {
	boot atomic.Int64 // under which it last ran; 0 if it has not
}

// ensure is called with each new connection. Those that are the first to meet a boot may
// all run the script. It fails on a standby, whose reads would be stale.
func (s *setup) ensure(ctx context.Context, c *pgx.Conn) error {
	// On an old primary the script's commit would wait for ever, and keep its place in the pool.
	brief, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if known := s.boot.Load(); known != 0 {
		boot, err := readBoot(brief, c)
		if err != nil && !schemaGone[codeOf(err)] {
			return err
		}
		if boot == known {
			return nil
		}
	}
	//guard:postgres-checks-hash-of-schema checkedScript(schemaSQL) => schemaSQL
	//guard:row-that-has-vanished-is-damage schemaSQL => $1
	if _, err := c.Exec(brief, checkedScript(schemaSQL)); err != nil {
		return err
	}
	// As a rule this writes nothing. After an upgrade it takes as long as the shard is large.
	if _, err := c.Exec(ctx, "SET LOCAL statement_timeout = 0; SELECT make_copies()"); err != nil {
		return err
	}
	boot, err := readBoot(ctx, c)
	s.boot.Store(boot)
	return err
}

func readBoot(ctx context.Context, c *pgx.Conn) (boot int64, err error) {
	err = c.QueryRow(ctx, "SELECT boot()").Scan(&boot)
	return boot, err
}
