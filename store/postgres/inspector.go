package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

// The primary shows none of a standby's settings, and some make it confirm commits that it can lose. So each standby
// must be in the URL, and show safe ones. After every commit it is asked whether it has read its settings again since.

// inspectWithin is how long a standby has to answer.
const inspectWithin = 2 * time.Second

type inspector struct {
	cfg   *pgx.ConnConfig
	turn  chan struct{} // holds a token while a call uses last
	last  *survey       // nil unless it held at the last look
	looks atomic.Uint64 // that have begun
}

func newInspector(cfg *pgx.ConnConfig) *inspector {
	return &inspector{cfg: cfg, turn: make(chan struct{}, 1)}
}

// A survey has a session on each attached standby, in which that has shown safe settings.
type survey struct {
	senders  map[int]string // see arrangement.notedSenders
	standbys []standby
}

// A standby is a server that receives the log.
type standby struct {
	arrangement // has only what shows its name, and when it read its settings
	conn        *pgx.Conn
	unsafe      string // a setting, if it has such
}

// judge returns the survey of an arrangement's standbys, or an error if one could lose what it confirms. It returns nil if none is attached.
func (in *inspector) judge(ctx context.Context, a arrangement) (_ *survey, unsafe error) {
	if err := in.await(ctx); err != nil {
		return nil, err
	}
	defer in.release()
	senders := a.notedSenders()
	if in.last != nil && maps.Equal(in.last.senders, senders) {
		in.look(ctx)
	} else {
		in.forget()
	}
	if in.last == nil && len(senders) > 0 {
		in.last, unsafe = takeSurvey(ctx, in.cfg, senders)
	}
	return in.last, unsafe
}

// confirm returns nil if a survey has held from when it was taken until this call. Calls that have waited share one look.
func (in *inspector) confirm(ctx context.Context, s *survey) error {
	begun := in.looks.Load()
	if err := in.await(ctx); err != nil {
		return err
	}
	defer in.release()
	if in.last == s && in.looks.Load() == begun {
		in.look(ctx)
	}
	if in.last != s {
		return errors.New("the standby may not have synced the commit: it has reloaded its settings meanwhile, or does not answer")
	}
	return nil
}

func (in *inspector) await(ctx context.Context) error {
	select {
	case in.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (in *inspector) release() { <-in.turn }

// look forgets the last survey unless it still holds. Settings that read the same may have been otherwise in between.
func (in *inspector) look(ctx context.Context) {
	in.looks.Add(1)
	ctx, cancel := context.WithTimeout(ctx, inspectWithin)
	defer cancel()
	for _, s := range in.last.standbys {
		var loaded time.Time
		err := s.conn.QueryRow(ctx, "SELECT pg_conf_load_time() WHERE pg_is_in_recovery()", unprepared).Scan(&loaded)
		//guard:commit-that-meets-standbys-reload-does-not-count !loaded.Equal(s.loaded) => false
		if err != nil || !loaded.Equal(s.loaded) {
			in.forget()
			return
		}
	}
}

func (in *inspector) forget() {
	if in.last != nil {
		in.last.close()
		in.last = nil
	}
}

func (in *inspector) close() {
	in.turn <- struct{}{}
	defer in.release()
	in.forget()
}

func (s *survey) close() {
	for _, standby := range s.standbys {
		standby.close()
	}
}

func (s standby) close() {
	if s.conn != nil {
		s.conn.Close(context.Background())
	}
}

// takeSurvey asks all of a URL's servers at once, and waits only until each sender has its standby.
func takeSurvey(ctx context.Context, cfg *pgx.ConnConfig, senders map[int]string) (*survey, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectWithin)
	defer cancel()
	type answer struct {
		standby
		err error
	}
	servers, answers := eachServer(cfg), make(chan answer)
	for _, server := range servers {
		go func() {
			found, err := askStandby(ctx, server)
			select {
			case answers <- answer{found, err}:
			case <-ctx.Done():
				found.close()
			}
		}()
	}
	s := &survey{senders: senders}
	var err error
	unseen := slices.Sorted(maps.Values(senders))
	for left := len(servers); left > 0 && len(unseen) > 0 && ctx.Err() == nil; left-- {
		var found answer
		select {
		case found = <-answers:
		case <-ctx.Done():
		}
		i := slices.IndexFunc(unseen, found.streamedAs)
		if found.conn == nil || i < 0 {
			found.close()
			err = errors.Join(err, found.err)
			continue
		}
		s.standbys, unseen = append(s.standbys, found.standby), slices.Delete(unseen, i, i+1)
		//guard:standbys-own-settings-are-looked-at false
		if server := found.conn.Config(); found.unsafe != "" {
			s.close()
			return nil, fmt.Errorf("the standby at %s:%d has %s, so a failover to it could lose the commits that it confirms", server.Host, server.Port, found.unsafe)
		}
	}
	//guard:standby-that-cannot-be-asked-is-refused false
	if len(unseen) > 0 {
		s.close()
		unasked := fmt.Errorf("no server in the URL answers as the standby %q, so it may not sync what it confirms: list it there, and let the shards in", unseen[0])
		return nil, errors.Join(unasked, err)
	}
	return s, nil
}

// askStandby returns the zero standby if a server is none.
func askStandby(ctx context.Context, server *pgx.ConnConfig) (s standby, err error) {
	if s.conn, err = pgx.ConnectConfig(ctx, server); err != nil {
		return standby{}, err
	}
	const sql = "SELECT pg_conf_load_time(), current_setting('cluster_name'), " + streamedAsSQL + `, CASE
		WHEN current_setting('fsync') = 'off' THEN 'fsync = off'
		WHEN current_setting('data_sync_retry') = 'on' THEN 'data_sync_retry = on'
		ELSE ` + targetSQL + " END FROM pg_stat_wal_receiver"
	if err = s.conn.QueryRow(ctx, sql, unprepared).Scan(&s.loaded, &s.Name, &s.slot, &s.application, &s.unsafe); err == nil {
		return s, nil
	}
	s.close()
	if errors.Is(err, pgx.ErrNoRows) {
		err = nil
	}
	return standby{}, err
}
