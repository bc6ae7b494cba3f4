package memstore_test

import (
	"testing"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
	"github.com/ferrybook/mayfly/store/storetest"
)

func TestConformance(t *testing.T) {
	storetest.RunUnbroken(t, func(*testing.T) storetest.Subject {
		s := memstore.New()
		return storetest.Subject{Store: s, Restart: func() store.Store { return s.Restart() }}
	})
}
