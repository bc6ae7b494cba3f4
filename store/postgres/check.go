package postgres

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Check returns an error if a server would fail its shards, even if only under load or at a
// failover. It takes a URL from [Share], and writes nothing.
func Check(ctx context.Context, url string) error {
	cfg, failover, err := parse(url)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	cfg.ConnConfig.RuntimeParams["application_name"] = "mayfly_check"
	c, err := pgx.ConnectConfig(ctx, cfg.ConnConfig)
	if err != nil {
		return fmt.Errorf("postgres: %w", err)
	}
	defer c.Close(ctx)
	size, pooled, err := poolSize(ctx, c, url, wantedSize(url, cfg))
	if n := sharersOf(url); err == nil && pooled {
		err = checkPoolerHolds(ctx, c, min(n.role, n.database), size)
	}
	if err == nil && failover == Synchronous && namesSeveralServers(cfg.ConnConfig) {
		err = checkStandbysAreNamed(ctx, c)
	}
	if err == nil && failover == Synchronous {
		err = checkStandbysAnswer(ctx, c)
	}
	if err != nil {
		return fmt.Errorf("postgres: %w", err)
	}
	return nil
}

// checkPoolerHolds connects until the server has as many sessions as the shards will need. Those
// that are there already count, so other machines may be checking or serving meanwhile.
func checkPoolerHolds(ctx context.Context, c *pgx.Conn, shards, size int) error {
	needed := shards * (size + 1)
	for range needed {
		var has int
		const sql = "SELECT count(*) FROM pg_stat_activity WHERE usename = session_user AND datname = current_database()"
		enough := func() bool { return c.QueryRow(ctx, sql, unprepared).Scan(&has) == nil && has >= needed }
		if enough() {
			break
		}
		more, err := pgx.ConnectConfig(ctx, c.Config())
		if err == nil {
			defer more.Close(ctx)
			_, err = backend(ctx, more)
		}
		if err != nil && !enough() {
			return fmt.Errorf("the pooler gives %d connections, and %d shards need %d, which is one more each than pool_max_conns=%d: raise its pool_size, or lower that in the URL (%v)", has, shards, needed, size, err)
		}
	}
	return nil
}

// checkStandbysAreNamed returns an error if a standby in the URL could not show, once promoted, that
// commits had waited for it. One that does not answer, or is not streaming, is not judged.
func checkStandbysAreNamed(ctx context.Context, primary *pgx.Conn) error {
	cfg := primary.Config()
	for _, one := range eachServer(cfg) {
		c, err := pgx.ConnectConfig(ctx, one)
		if err != nil {
			continue
		}
		var a arrangement
		const sql = "SELECT current_setting('cluster_name'), " + streamedAsSQL + " FROM pg_stat_wal_receiver"
		err = c.QueryRow(ctx, sql, unprepared).Scan(&a.Name, &a.slot, &a.application)
		c.Close(ctx)
		if err != nil {
			continue
		}
		if err := primary.QueryRow(ctx, "SELECT array_agg(application_name) FROM pg_stat_replication", unprepared).Scan(&a.Physical); err != nil {
			return err
		}
		if !slices.ContainsFunc(a.Physical, a.streamedAs) {
			return fmt.Errorf("the standby at %s:%d would be refused after a failover, since nothing shows it to be one of the primary's %q: "+
				"make that name its cluster_name (now %q) or its primary_slot_name, or GRANT pg_read_all_settings TO %s, who can then see its application_name",
				one.Host, one.Port, a.Physical, a.Name, cfg.User)
		}
	}
	return nil
}

// checkStandbysAnswer returns the inspector's objection to the standbys that commits wait for, if it has one.
func checkStandbysAnswer(ctx context.Context, primary *pgx.Conn) error {
	var setting string
	var senders map[int]string
	const sql = `SELECT current_setting('synchronous_standby_names'), json_object_agg(sender.pid, application_name)
		FROM pg_stat_get_wal_senders() AS sender, pg_stat_get_activity(sender.pid) WHERE datid IS NULL`
	if err := primary.QueryRow(ctx, sql, unprepared).Scan(&setting, &senders); err != nil {
		return err
	}
	rule := parseStandbyNames(setting)
	maps.DeleteFunc(senders, func(_ int, name string) bool { return notStandby.MatchString(name) || !rule.lists(name) })
	if len(senders) == 0 {
		return nil
	}
	s, err := takeSurvey(ctx, primary.Config(), senders)
	if err != nil {
		return errUnsafe(err)
	}
	s.close()
	return nil
}

// eachServer returns a way to each of a URL's servers alone, whether or not that takes writes.
func eachServer(cfg *pgx.ConnConfig) (all []*pgx.ConnConfig) {
	for _, server := range slices.Concat([]*pgconn.FallbackConfig{{Host: cfg.Host, Port: cfg.Port, TLSConfig: cfg.TLSConfig}}, cfg.Fallbacks) {
		one := cfg.Copy()
		one.Host, one.Port, one.TLSConfig, one.Fallbacks, one.ValidateConnect = server.Host, server.Port, server.TLSConfig, nil, nil
		if n := len(all); n > 0 && all[n-1].Host == one.Host && all[n-1].Port == one.Port { // a second try, as without TLS
			all[n-1].Fallbacks = append(all[n-1].Fallbacks, server)
		} else {
			all = append(all, one)
		}
	}
	return all
}
