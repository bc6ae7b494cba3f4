package postgres

import (
	"context"
	"fmt"
)

// An Identified store can say which database it is in, however that is reached and however often its server
// has restarted. A copy of the server's files says the same, until the database is renamed there.
type Identified interface {
	Identity(context.Context) (string, error)
}

const identitySQL = "SELECT system_identifier || '/' || current_database() FROM pg_control_system()"

// Identity implements [Identified].
func (s *Store) Identity(ctx context.Context) (id string, _ error) {
	if err := s.query(ctx, identitySQL, nil, &id); err != nil {
		return "", err
	}
	return id, nil
}

func (v *view) Identity(ctx context.Context) (id string, _ error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.conn.QueryRow(ctx, identitySQL).Scan(&id); err != nil {
		return "", fmt.Errorf("postgres: %w", err)
	}
	return id, nil
}
