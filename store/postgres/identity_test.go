package postgres_test

import (
	"net/url"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store/postgres"
)

func TestADatabaseKeepsItsIdentityUntilItIsRenamed(t *testing.T) {
	t.Parallel()
	db := pgtest.New(t)
	db.Exec("CREATE ROLE ordinary LOGIN PASSWORD 'ordinary'", "CREATE DATABASE one OWNER ordinary")
	identity := func(database string) string {
		u := golden.Must(url.Parse(db.URLOf(database)))
		u.User = url.UserPassword("ordinary", "ordinary")
		st := golden.Must(postgres.View(t.Context(), u.String(), "s"))
		defer st.Close()
		return golden.Must(st.(postgres.Identified).Identity(t.Context()))
	}
	original := identity("one")
	db.Kill()
	db.Start()
	if now := identity("one"); now != original {
		t.Errorf("it was %s, and after a crash it is %s", original, now)
	}
	if db.Exec("ALTER DATABASE one RENAME TO two"); identity("two") == original {
		t.Errorf("under a new name it is still %s", original)
	}
}

// An entry from before identities has only a location.
func TestALocationIsTheSameUnderAnyNameOfItsServer(t *testing.T) {
	if !postgres.SameLocation(t.Context(), "localhost:5432/mayfly", "127.0.0.1:5432/mayfly") {
		t.Error("the original passes for a copy")
	}
}
