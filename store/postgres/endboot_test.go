package postgres

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
)

// Bug Z45. A claim and the end of its boot overlap. Whichever comes second must wait for the other's commit.
func TestNoClaimLandsAfterItsBootHasEnded(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	s := mustOpen(t, pg.URL, "s")
	// behind makes a call while a statement has yet to commit.
	behind := func(statement string, call func() error) error {
		conn := golden.Must(pgx.Connect(t.Context(), pg.URL))
		defer conn.Close(t.Context())
		golden.Must(conn.Exec(t.Context(), "SET search_path = s; BEGIN; "+statement))
		answer := make(chan error, 1)
		go func() { answer <- call() }()
		for waits := false; !waits; {
			if len(answer) > 0 {
				t.Fatalf("a call overtakes %s, and gets %v", statement, <-answer)
			}
			golden.Must(0, conn.QueryRow(t.Context(), "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)").Scan(&waits))
		}
		golden.Must(conn.Exec(t.Context(), "COMMIT"))
		return <-answer
	}

	boot := mustClaim(t, s, 1).Boot
	if err := behind("SELECT claim('p', 2, 0, boot())", func() error { return s.EndBoot(t.Context(), boot) }); err != nil {
		t.Fatal(err)
	}

	late := store.Bid{Partition: "p", Incarnation: store.LastIncarnation, Boot: mustClaim(t, s, 3).Boot}
	err := behind("SELECT end_boot(boot())", func() error {
		_, err := s.Claim(t.Context(), late)
		return err
	})
	if late.Boot == boot || !errors.Is(err, store.ErrRestarted) {
		t.Errorf("the boot went from %d to %d, and a bid that waited for the end of that gets %v", boot, late.Boot, err)
	}
	mustClaim(t, s, 4)
}
