-- One shard's tables and functions, in the schema that search_path names. This runs
-- in one transaction at each start and each new boot, so it must be harmless to repeat.

DO $$ BEGIN
  PERFORM pg_advisory_xact_lock(hashtext(current_setting('search_path')));
  IF EXISTS (SELECT FROM pg_description WHERE description = 'mayfly format 1') THEN
    RAISE 'the database holds data from an older version of Mayfly, which this one cannot read: it has been left as it is';
  END IF;
  IF current_schema() IS NULL THEN
    EXECUTE format('CREATE SCHEMA IF NOT EXISTS %s', current_setting('search_path'));
  END IF;
  IF to_regclass('fences') IS NULL THEN
    CREATE TABLE fences (
      partition   bytea PRIMARY KEY,
      incarnation numeric(20) NOT NULL,
      token       numeric(20) NOT NULL);
    COMMENT ON TABLE fences IS 'mayfly format 3';
    -- Log values are deleted within seconds, so vacuum long before 20% are dead.
    CREATE TABLE items (
      partition bytea,
      key       bytea,
      value     bytea NOT NULL,
      PRIMARY KEY (partition, key))
      WITH (autovacuum_vacuum_scale_factor = 0.02);
    ALTER TABLE items ALTER value SET STORAGE EXTERNAL;
  END IF;
  IF obj_description('fences'::regclass, 'pg_class') = 'mayfly format 2' THEN -- which has no copies: see make_copies
    COMMENT ON TABLE fences IS 'mayfly format 3';
    DROP TABLE IF EXISTS fence_copies, key_copies; -- an older dump has been restored over them
  END IF;
  IF obj_description('fences'::regclass, 'pg_class') <> 'mayfly format 3' THEN
    RAISE 'schema % is not in format 2 or 3, the ones that this program reads', current_schema();
  END IF;
  -- PostgreSQL takes a page of zeros for a new one, and an old page for the present one, so rows can vanish
  -- with no error. Each fence and each key is therefore in two tables, and every call compares what it uses.
  IF to_regclass('fence_copies') IS NULL THEN
    CREATE TABLE fence_copies (LIKE fences INCLUDING INDEXES);
  END IF;
  IF to_regclass('key_copies') IS NULL THEN
    CREATE TABLE key_copies (partition bytea, key bytea, PRIMARY KEY (partition, key))
      WITH (autovacuum_vacuum_scale_factor = 0.02);
  END IF;
  IF EXISTS (SELECT FROM pg_class WHERE oid IN ('fences'::regclass, 'items'::regclass, 'fence_copies'::regclass, 'key_copies'::regclass) AND relpersistence <> 'p') THEN
    RAISE 'refusing to run on unlogged tables, which can lose a commit';
  END IF;
  -- PostgreSQL empties an unlogged table in crash recovery, and leaves it out of
  -- base backups and standbys. All of those end every connection, too.
  IF to_regclass('nonce') IS NULL THEN
    CREATE UNLOGGED TABLE nonce (one boolean PRIMARY KEY CHECK (one), value uuid NOT NULL);
  END IF;
  INSERT INTO nonce VALUES (true, gen_random_uuid()) ON CONFLICT DO NOTHING;
END $$;

-- boot is a hash of things of which one at least changes whenever data could have
-- gone back in time. Naming the tables locks them, so no restore can replace them
-- between this and the end of the caller's transaction.
--
-- A reload can change a setting at any moment, so they are checked on every call.
CREATE OR REPLACE FUNCTION boot() RETURNS bigint STABLE LANGUAGE plpgsql AS $$
DECLARE
  unsafe text := CASE
    WHEN current_setting('fsync') = 'off' THEN 'fsync = off'
    WHEN current_setting('synchronous_commit') = 'off' THEN 'synchronous_commit = off'
    WHEN current_setting('full_page_writes') = 'off' THEN 'full_page_writes = off'
    WHEN current_setting('data_sync_retry') = 'on' THEN 'data_sync_retry = on'
    WHEN current_setting('zero_damaged_pages') = 'on' THEN 'zero_damaged_pages = on'
    WHEN current_setting('ignore_checksum_failure') = 'on' THEN 'ignore_checksum_failure = on'
  END;
  identity text;
BEGIN
  IF unsafe IS NOT NULL THEN
    RAISE 'refusing to run with %, which can lose a commit', unsafe;
  END IF;
  SELECT concat_ws(' ',
      value,                                          -- crash recovery, failover
      extract(epoch FROM pg_postmaster_start_time()), -- any start, so any restore of files
      xmin,                                           -- a restore from a dump
      pg_relation_filenode('fences'),                 -- a table reloaded on its own
      pg_relation_filenode('items'),
      pg_relation_filepath('nonce'))                  -- a copy of the database, renamed
    INTO STRICT identity FROM nonce
    WHERE NOT EXISTS (SELECT FROM fences, items WHERE false);
  RETURN ('x' || left(md5(identity), 15))::bit(60)::bigint + 1;
END $$;

-- make_copies follows this script. It copies a table that has no copy, as in format 2, and
-- forgets the copy of one that has been truncated. Either ends the boot, since rows may be missing.
CREATE OR REPLACE FUNCTION make_copies() RETURNS void LANGUAGE plpgsql AS $$
DECLARE changed boolean := false;
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext(current_setting('search_path')));
  IF pg_relation_size('items') = 0 THEN
    DELETE FROM key_copies WHERE NOT EXISTS (SELECT FROM items);
    changed := FOUND;
    DELETE FROM fence_copies WHERE NOT EXISTS (SELECT FROM fences);
    changed := changed OR FOUND;
  END IF;
  INSERT INTO fence_copies SELECT * FROM fences WHERE NOT EXISTS (SELECT FROM fence_copies);
  changed := changed OR FOUND;
  INSERT INTO key_copies SELECT partition, key FROM items WHERE NOT EXISTS (SELECT FROM key_copies);
  IF changed OR FOUND THEN
    UPDATE nonce SET value = gen_random_uuid();
  END IF;
END $$;

-- damaged fails a call that has found rows to be missing, or in another's place. See damage.go.
CREATE OR REPLACE FUNCTION damaged(what text, name bytea) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'in schema %, % of % cannot be found as written', current_schema(), what, encode(name, 'escape') USING ERRCODE = 'data_corrupted';
END $$;

-- counter_of returns a partition's counter. It is STABLE, and so sees both tables in one snapshot.
-- An index that has outlived a row leads to whichever has taken its place, and PostgreSQL does not check.
CREATE OR REPLACE FUNCTION counter_of(name bytea) RETURNS numeric STABLE LANGUAGE plpgsql AS $$
DECLARE own record; copy record;
BEGIN
  SELECT * INTO own FROM fences WHERE partition = name;
  SELECT * INTO copy FROM fence_copies WHERE partition = name;
  IF (own.partition, own.incarnation) IS DISTINCT FROM (copy.partition, copy.incarnation) OR own.partition <> name THEN
    PERFORM damaged('the fence', name);
  END IF;
  IF NOT FOUND THEN
    PERFORM damaged('the fence', name) FROM items WHERE partition = name;
  END IF;
  RETURN coalesce(own.incarnation, 0);
END $$;

CREATE OR REPLACE FUNCTION partitions() RETURNS bytea[] STABLE LANGUAGE plpgsql AS $$
DECLARE names bytea[] := ARRAY(SELECT partition FROM fences);
BEGIN
  PERFORM damaged('the fence', partition) FROM (SELECT partition FROM fence_copies EXCEPT SELECT unnest(names)) AS missing;
  RETURN names;
END $$;

-- A write holds its partition's lock shared, and a claim holds it alone, until
-- each has committed. Each looks at the fence only once it has the lock, and so
-- with a snapshot that shows every earlier claim. Unlike a row lock, this one is
-- fair to the claim and writes nothing.
CREATE OR REPLACE FUNCTION lock_of(name bytea) RETURNS bigint STABLE LANGUAGE sql AS $$
  SELECT hashtextextended(encode(name, 'hex'), 'fences'::regclass::oid::bigint)
$$;

-- claim returns the boot, or 0 if the bid loses. A bid that names another boot gets -1, and changes nothing.
CREATE OR REPLACE FUNCTION claim(name bytea, bid numeric, bidder numeric, bid_boot bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE present bigint;
BEGIN
  PERFORM pg_advisory_xact_lock(lock_of(name));
  LOCK TABLE fences IN ROW EXCLUSIVE MODE; -- as the insert would, but before the boot is read: see end_boot
  present := boot();
  IF bid_boot <> present THEN
    RETURN -1;
  END IF;
  PERFORM counter_of(name);
  INSERT INTO fences AS f SELECT name, bid, bidder WHERE bid > 0
    ON CONFLICT (partition) DO UPDATE SET incarnation = bid, token = bidder
    WHERE f.incarnation < bid OR (f.incarnation = bid AND f.token = bidder);
  IF NOT FOUND THEN
    RETURN 0;
  END IF;
  INSERT INTO fence_copies VALUES (name, bid, bidder) ON CONFLICT (partition) DO UPDATE SET incarnation = bid, token = bidder;
  RETURN present;
END $$;

-- end_boot ends a boot, if it is the present one. It first waits for the claims that
-- have read that boot, so none of them lands after it.
CREATE OR REPLACE FUNCTION end_boot(ending bigint) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  LOCK TABLE fences IN SHARE MODE;
  UPDATE nonce SET value = gen_random_uuid() WHERE boot() = ending;
  RETURN FOUND;
END $$;

-- write_under is a write whose boot has been checked. One that changes nothing needs no
-- lock, and a multi-write may hold more of those than the server has locks.
CREATE OR REPLACE FUNCTION write_under(name bytea, claim_incarnation numeric,
  put_keys bytea[], put_values bytea[], delete_keys bytea[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE written integer; deleted bytea[]; strayed boolean;
BEGIN
  IF cardinality(put_keys) > 0 OR cardinality(delete_keys) > 0 THEN
    PERFORM pg_advisory_xact_lock_shared(lock_of(name));
  END IF;
  IF (SELECT counter_of(name)) <> claim_incarnation OR claim_incarnation = 0 THEN
    RETURN 'fenced';
  END IF;
  IF cardinality(put_keys) > 0 THEN
    INSERT INTO items SELECT name, k, v FROM unnest(put_keys, put_values) AS put(k, v)
      ON CONFLICT (partition, key) DO UPDATE SET value = excluded.value WHERE (items.partition, items.key) = (name, excluded.key);
    GET DIAGNOSTICS written = ROW_COUNT;
    IF written < cardinality(put_keys) THEN
      PERFORM damaged('a row', name);
    END IF;
    -- A key's copy is changed only under the lock of its row, so the two change in the same order.
    INSERT INTO key_copies SELECT name, unnest(put_keys) ON CONFLICT DO NOTHING;
  END IF;
  IF cardinality(delete_keys) > 0 THEN
    WITH gone AS (DELETE FROM items WHERE partition = name AND key = ANY (delete_keys) RETURNING partition, key)
      SELECT coalesce(array_agg(key), '{}'), bool_or(partition <> name OR key <> ALL (delete_keys)) INTO deleted, strayed FROM gone;
    IF strayed THEN
      PERFORM damaged('a row', name);
    END IF;
    DELETE FROM key_copies WHERE partition = name AND key = ANY (deleted);
    IF cardinality(deleted) < cardinality(delete_keys) THEN -- the rest were never there, or have vanished
      PERFORM read_under(name, k, k || decode('00', 'hex'), true, true, 0) FROM unnest(delete_keys) AS k WHERE k <> ALL (deleted);
    END IF;
  END IF;
  RETURN 'ok';
END $$;

CREATE OR REPLACE FUNCTION write(name bytea, claim_boot bigint, claim_incarnation numeric,
  put_keys bytea[], put_values bytea[], delete_keys bytea[]) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  IF boot() <> claim_boot THEN
    RETURN 'restarted';
  END IF;
  RETURN write_under(name, claim_incarnation, put_keys, put_values, delete_keys);
END $$;

-- write_all is write for each part of a multi-write. All of those take their locks, and
-- then their rows, in one order, so that none waits for another in a ring.
CREATE OR REPLACE FUNCTION write_all(names bytea[], boots bigint[], incarnations numeric[],
  put_ends integer[], put_keys bytea[], put_values bytea[], delete_ends integer[], delete_keys bytea[])
RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  present bigint := boot();
  verdicts text[] := array_fill('restarted'::text, ARRAY[cardinality(names)]);
  i integer;
BEGIN
  FOR i IN SELECT part FROM generate_subscripts(names, 1) AS part WHERE boots[part] = present
    ORDER BY lock_of(names[part]),
      CASE WHEN put_ends[part + 1] > put_ends[part] THEN put_keys[put_ends[part] + 1] ELSE delete_keys[delete_ends[part] + 1] END
  LOOP
    verdicts[i] := write_under(names[i], incarnations[i],
      put_keys[put_ends[i] + 1 : put_ends[i + 1]], put_values[put_ends[i] + 1 : put_ends[i + 1]],
      delete_keys[delete_ends[i] + 1 : delete_ends[i + 1]]);
  END LOOP;
  RETURN verdicts;
END $$;

-- page_of is a read with no boot and no look at the copies. It and its callers are STABLE, so all of
-- a call sees one snapshot, taken after the call began. PostgreSQL shows a commit to others only
-- once it is flushed. Another partition's row, to which a damaged index has led, has no key.
CREATE OR REPLACE FUNCTION page_of(name bytea, low bytea, high bytea, last_only boolean, keys_only boolean, room integer,
  OUT page_incarnation numeric, OUT page_keys bytea[], OUT page_values bytea[], OUT more boolean)
STABLE LANGUAGE plpgsql AS $$
DECLARE item record;
BEGIN
  page_incarnation := coalesce((SELECT incarnation FROM fences WHERE partition = name), 0);
  more := false;
  IF last_only THEN
    SELECT ARRAY[CASE WHEN partition = name THEN key END], ARRAY[CASE WHEN keys_only THEN '' ELSE value END] INTO page_keys, page_values
      FROM items WHERE partition = name AND key >= low AND key < high ORDER BY key DESC LIMIT 1;
    RETURN;
  END IF;
  FOR item IN SELECT partition, key, CASE WHEN keys_only THEN '' ELSE value END AS value
    FROM items WHERE partition = name AND key >= low AND key < high ORDER BY key
  LOOP
    more := room <= 0;
    EXIT WHEN more;
    page_keys := array_append(page_keys, CASE WHEN item.partition = name THEN item.key END);
    page_values := array_append(page_values, item.value);
    room := room - length(item.key) - length(item.value);
  END LOOP;
END $$;

-- read_under is page_of, and fails unless the copies show the same fence and keys.
CREATE OR REPLACE FUNCTION read_under(name bytea, low bytea, high bytea, last_only boolean, keys_only boolean, room integer,
  OUT page_incarnation numeric, OUT page_keys bytea[], OUT page_values bytea[], OUT more boolean)
STABLE LANGUAGE plpgsql AS $$
DECLARE copies bytea[];
BEGIN
  SELECT counter_of(name), p.page_keys, p.page_values, p.more INTO page_incarnation, page_keys, page_values, more
    FROM page_of(name, low, high, last_only, keys_only, room) AS p;
  IF last_only THEN
    copies := ARRAY(SELECT key FROM key_copies WHERE partition = name AND key >= low AND key < high ORDER BY key DESC LIMIT 1);
  ELSE
    copies := ARRAY(SELECT key FROM key_copies WHERE partition = name AND key >= low AND key < high ORDER BY key
      LIMIT coalesce(cardinality(page_keys), 0) + (NOT more)::integer);
  END IF;
  IF copies <> coalesce(page_keys, '{}') THEN
    PERFORM damaged('a row', name);
  END IF;
END $$;

-- read_all is read_under for each part of a multi-read, with the pages' items end to end.
CREATE OR REPLACE FUNCTION read_all(names bytea[], lows bytea[], highs bytea[], last_only boolean[], keys_only boolean[], rooms integer[],
  OUT all_boot bigint, OUT incarnations numeric[], OUT mores boolean[], OUT counts integer[], OUT all_keys bytea[], OUT all_values bytea[])
STABLE LANGUAGE plpgsql AS $$
DECLARE page record;
BEGIN
  all_boot := boot();
  FOR i IN 1 .. cardinality(names) LOOP
    page := read_under(names[i], lows[i], highs[i], last_only[i], keys_only[i], rooms[i]);
    incarnations := array_append(incarnations, page.page_incarnation);
    mores := array_append(mores, page.more);
    counts := array_append(counts, coalesce(cardinality(page.page_keys), 0));
    all_keys := array_cat(all_keys, page.page_keys);
    all_values := array_cat(all_values, page.page_values);
  END LOOP;
END $$;

-- checked returns the hash of a statement's answer, or undoes the statement if its arguments are not those that were sent. See checksum.go.
CREATE OR REPLACE FUNCTION checked(as_sent boolean, hash bytea) RETURNS bytea LANGUAGE plpgsql AS $$
BEGIN
  IF as_sent THEN
    RETURN hash;
  END IF;
  RAISE 'the call was changed on its way to the server';
END $$;

-- arrangement says how the server is replicated, for standbys.go to judge.
CREATE OR REPLACE FUNCTION arrangement() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT json_build_object(
      'timeline', mayfly_server.timeline(),
      'cluster_name', current_setting('cluster_name'),
      'synchronous_commit', current_setting('synchronous_commit'),
      'synchronous_standby_names', current_setting('synchronous_standby_names'),
      'physical', array_agg(application_name ORDER BY application_name) FILTER (WHERE datid IS NULL),
      'senders', json_object_agg(sender.pid, application_name ORDER BY sender.pid) FILTER (WHERE datid IS NULL),
      'logical', array_agg(application_name ORDER BY application_name) FILTER (WHERE datid IS NOT NULL),
      'note', mayfly_server.note())
    FROM pg_stat_get_wal_senders() AS sender, pg_stat_get_activity(sender.pid));
END $$;

-- admit begins every call, and fails unless the arrangement is the one that was
-- judged safe. It returns the time of the last reload.
--
-- A transaction that writes nothing waits for no standby. It could then show a
-- commit that the standby lacks, whose own wait was cancelled or ended by a crash.
-- Or it could run on an old primary, and miss all that the new one has done. So
-- every call writes to the log. Once the standby has confirmed that, it has all
-- that the call saw, and it had not been promoted when the call looked.
CREATE OR REPLACE FUNCTION admit(approved text, waits boolean) RETURNS timestamptz LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(hashtext('mayfly_server'), 0);
  IF arrangement() <> approved THEN
    RAISE 'the server''s settings or standbys have changed' USING ERRCODE = 'MF001';
  END IF;
  -- A reload does not override this, so the commit waits as was approved.
  PERFORM set_config('synchronous_commit', current_setting('synchronous_commit'), true);
  IF waits THEN
    PERFORM pg_logical_emit_message(true, 'mayfly', '');
  END IF;
  RETURN pg_conf_load_time();
END $$;

-- take_note replaces the note, unless the arrangement has changed since it was
-- judged. The lock puts every call that was admitted under the old note before
-- the new one in the log.
CREATE OR REPLACE FUNCTION take_note(judged text, new_timeline bigint, new_names text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('mayfly_server'), 0);
  INSERT INTO mayfly_server.standbys SELECT true, new_timeline, new_names, mayfly_server.system() WHERE arrangement() = judged
    ON CONFLICT (one) DO UPDATE SET timeline = new_timeline, names = new_names, system = excluded.system;
END $$;

-- A server that refuses what every call needs is left as it was.
SELECT boot();

-- The note of the standbys that have been seen, which standbys.go explains. The
-- database's shards share it, so that it covers those that are idle too.
--
-- An operator deletes it to vouch for the server as it is now. That leaves an empty
-- note of the present timeline, so that it vouches for no copy that is promoted later.
DO $$ BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass('mayfly_server.standbys') AND tgname = 'renew_note')
    OR to_regproc('mayfly_server.note') IS NULL THEN
    PERFORM pg_advisory_xact_lock(hashtext('mayfly_server'), 0);
    BEGIN
      CREATE SCHEMA IF NOT EXISTS mayfly_server;
    EXCEPTION WHEN unique_violation THEN -- another has made it meanwhile: an advisory lock does not refresh the session's cache of names
    END;
    CREATE TABLE IF NOT EXISTS mayfly_server.standbys (
      one      boolean PRIMARY KEY CHECK (one),
      timeline bigint NOT NULL,
      names    text[] NOT NULL);
    ALTER TABLE mayfly_server.standbys ADD IF NOT EXISTS system bigint; -- which format 2 lacks
    CREATE OR REPLACE FUNCTION mayfly_server.system() RETURNS bigint LANGUAGE sql AS 'SELECT system_identifier FROM pg_control_system()';
    -- Every caller goes by the index, so that all agree on whether the note is lost.
    CREATE OR REPLACE FUNCTION mayfly_server.note() RETURNS json SET enable_seqscan = off LANGUAGE plpgsql AS $f$ BEGIN
      RETURN (SELECT to_json(standbys) FROM mayfly_server.standbys WHERE one);
    EXCEPTION WHEN data_corrupted OR index_corrupted OR io_error OR undefined_file THEN
      RETURN NULL;
    END $f$;
    CREATE OR REPLACE FUNCTION mayfly_server.timeline() RETURNS bigint LANGUAGE plpgsql AS $f$ BEGIN
      RETURN ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint;
    END $f$;
    CREATE OR REPLACE FUNCTION mayfly_server.renew_note() RETURNS trigger LANGUAGE plpgsql AS $f$ BEGIN
      INSERT INTO mayfly_server.standbys VALUES (true, mayfly_server.timeline(), '{}', mayfly_server.system()) ON CONFLICT DO NOTHING;
      RETURN NULL;
    END $f$;
    CREATE OR REPLACE TRIGGER renew_note AFTER DELETE OR TRUNCATE ON mayfly_server.standbys
      EXECUTE FUNCTION mayfly_server.renew_note();
    DELETE FROM mayfly_server.standbys WHERE false; -- for the first note
  END IF;
  PERFORM arrangement();
EXCEPTION WHEN insufficient_privilege OR feature_not_supported OR undefined_function OR object_not_in_prerequisite_state THEN
  RAISE 'refusing to run on a server that hides its timeline (pg_current_wal_lsn, pg_walfile_name) or its standbys, since a failover would go unseen: %', SQLERRM;
END $$;
