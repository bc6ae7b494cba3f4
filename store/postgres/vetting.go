package postgres

import (
	"context"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// proveWithin bounds one look for a commit that waits, and peekEvery is how often it looks.
	proveWithin = time.Second
	peekEvery   = time.Millisecond
)

// A vetting covers what an arrangement does not show: whether commits have begun to wait
// as its settings say, and whether a standby is the server that last had its name.
type vetting struct {
	turn    chan struct{}  // holds a token while a call vets
	proven  arrangement    // the last under which a commit has been seen to wait
	senders map[int]string // of the noted standbys, when last any were attached

	attachments atomic.Uint64
}

func newVetting() *vetting { return &vetting{turn: make(chan struct{}, 1)} }

// vet comes between the judgment that an arrangement is safe and the first call under it.
func (v *vetting) vet(ctx context.Context, c *pgx.Conn, a arrangement) error {
	select {
	case v.turn <- struct{}{}:
		defer func() { <-v.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if len(a.Note.Names) == 0 {
		return nil
	}
	//guard:after-any-reload-commit-is-seen-to-wait-again a.loaded.After(p.loaded) => false
	if p := v.proven; p.Timeline != a.Timeline || p.StandbyNames != a.StandbyNames || a.loaded.After(p.loaded) {
		if err := awaitWaitingCommit(ctx, c); err != nil {
			return fmt.Errorf("no commit has been seen to wait for the standby (a CHECKPOINT makes them): %w", err)
		}
		v.proven = a
	}
	v.noteSenders(a)
	return nil
}

// noteSenders counts it if a standby has attached. While none is attached commits wait, and nobody is answered.
func (v *vetting) noteSenders(a arrangement) {
	senders := a.notedSenders()
	//guard:standby-that-attaches-again-is-counted !maps.Equal(senders, v.senders) => v.senders == nil
	if len(senders) > 0 && !maps.Equal(senders, v.senders) {
		v.senders = senders
		v.attachments.Add(1)
	}
}

// Attachments counts the times that a standby has attached. It rises before any call is answered
// that the newcomer has confirmed. That may be another server than the last of its name, which could
// then be promoted with the note and without what follows. The caller must see that this would be found out.
func (s *Store) Attachments() uint64 { return s.vetting.attachments.Load() }

// awaitWaitingCommit returns nil once c's server has been seen to hold a commit for a standby.
// Sessions show a new synchronous_standby_names at once, but no commit waits until the checkpointer
// has read it too. No plain role can ask whether it has, but any can watch its own sessions.
func awaitWaitingCommit(ctx context.Context, c *pgx.Conn) error {
	committer, err := pgx.ConnectConfig(ctx, c.Config())
	if err != nil {
		return err
	}
	pid, err := beginSession(ctx, committer, "pg_catalog")
	if err != nil {
		committer.Close(ctx)
		return err
	}
	committing, stop := context.WithTimeout(ctx, proveWithin)
	defer stop() // which cancels a commit that still waits
	go func() {
		defer stop()
		defer committer.Close(context.Background())
		for {
			if _, err := committer.Exec(committing, "SELECT pg_logical_emit_message(true, 'mayfly', '')"); err != nil {
				return
			}
		}
	}()
	for ; committing.Err() == nil; time.Sleep(peekEvery) {
		var waits bool
		const sql = "SELECT EXISTS (SELECT FROM pg_stat_get_activity($1) WHERE wait_event = 'SyncRep')"
		//guard:commit-is-seen-to-wait-for-standby-before-any-is-confirmed err != nil || true
		if err := c.QueryRow(ctx, sql, int32(pid)).Scan(&waits); err != nil || waits {
			return err
		}
	}
	return committing.Err()
}
