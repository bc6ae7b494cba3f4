-- One shard's tables and functions, in the schema that search_path names. Every
-- new connection runs this, in one transaction, so it must be harmless to repeat.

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
    COMMENT ON TABLE fences IS 'mayfly format 2';
    -- Log values are deleted within seconds, so vacuum long before 20% are dead.
    CREATE TABLE items (
      partition bytea,
      key       bytea,
      value     bytea NOT NULL,
      PRIMARY KEY (partition, key))
      WITH (autovacuum_vacuum_scale_factor = 0.02);
    ALTER TABLE items ALTER value SET STORAGE EXTERNAL;
  END IF;
  IF obj_description('fences'::regclass, 'pg_class') <> 'mayfly format 2' THEN
    RAISE 'schema % is not in format 2, the one that this program reads', current_schema();
  END IF;
  IF EXISTS (SELECT FROM pg_class WHERE oid IN ('fences'::regclass, 'items'::regclass) AND relpersistence <> 'p') THEN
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

-- A write holds its partition's lock shared, and a claim holds it alone, until
-- each has committed. Each looks at the fence only once it has the lock, and so
-- with a snapshot that shows every earlier claim. Unlike a row lock, this one is
-- fair to the claim and writes nothing.
CREATE OR REPLACE FUNCTION lock_of(name bytea) RETURNS bigint STABLE LANGUAGE sql AS $$
  SELECT hashtextextended(encode(name, 'hex'), 'fences'::regclass::oid::bigint)
$$;

-- claim returns the boot, or 0 if the bid loses.
CREATE OR REPLACE FUNCTION claim(name bytea, bid numeric, bidder numeric) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE present bigint := boot();
BEGIN
  PERFORM pg_advisory_xact_lock(lock_of(name));
  INSERT INTO fences AS f SELECT name, bid, bidder WHERE bid > 0
    ON CONFLICT (partition) DO UPDATE SET incarnation = bid, token = bidder
    WHERE f.incarnation < bid OR (f.incarnation = bid AND f.token = bidder);
  RETURN CASE WHEN FOUND THEN present ELSE 0 END;
END $$;

CREATE OR REPLACE FUNCTION write(name bytea, claim_boot bigint, claim_incarnation numeric,
  put_keys bytea[], put_values bytea[], delete_keys bytea[]) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  IF boot() <> claim_boot THEN
    RETURN 'restarted';
  END IF;
  PERFORM pg_advisory_xact_lock_shared(lock_of(name));
  PERFORM FROM fences WHERE partition = name AND incarnation = claim_incarnation;
  IF NOT FOUND THEN
    RETURN 'fenced';
  END IF;
  IF cardinality(put_keys) > 0 THEN
    INSERT INTO items SELECT name, k, v FROM unnest(put_keys, put_values) AS put(k, v)
      ON CONFLICT (partition, key) DO UPDATE SET value = excluded.value;
  END IF;
  IF cardinality(delete_keys) > 0 THEN
    DELETE FROM items WHERE partition = name AND key = ANY (delete_keys);
  END IF;
  RETURN 'ok';
END $$;

-- read is STABLE, so all of it sees one snapshot, taken after the call began.
-- PostgreSQL shows a commit to others only once it is flushed.
CREATE OR REPLACE FUNCTION read(name bytea, low bytea, high bytea, last_only boolean, keys_only boolean, room integer,
  OUT page_boot bigint, OUT page_incarnation numeric, OUT page_keys bytea[], OUT page_values bytea[], OUT more boolean)
STABLE LANGUAGE plpgsql AS $$
DECLARE item record;
BEGIN
  page_boot := boot();
  page_incarnation := coalesce((SELECT incarnation FROM fences WHERE partition = name), 0);
  more := false;
  IF last_only THEN
    SELECT ARRAY[key], ARRAY[CASE WHEN keys_only THEN '' ELSE value END] INTO page_keys, page_values
      FROM items WHERE partition = name AND key >= low AND key < high ORDER BY key DESC LIMIT 1;
    RETURN;
  END IF;
  FOR item IN SELECT key, CASE WHEN keys_only THEN '' ELSE value END AS value
    FROM items WHERE partition = name AND key >= low AND key < high ORDER BY key
  LOOP
    more := room <= 0;
    EXIT WHEN more;
    page_keys := array_append(page_keys, item.key);
    page_values := array_append(page_values, item.value);
    room := room - length(item.key) - length(item.value);
  END LOOP;
END $$;
