// Package mayfly is a Raft-replicated log whose nodes run on short-lived workers.
package mayfly

import "github.com/ferrybook/mayfly/internal/state"

// A Machine is the application: see the methods of [state.Machine].
type Machine = state.Machine

// A Tx is one call's view of one scope: see the methods of [state.Tx].
type Tx = state.Tx
