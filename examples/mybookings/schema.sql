CREATE TABLE IF NOT EXISTS routes (
    route    text PRIMARY KEY,
    position text NOT NULL
);

CREATE TABLE IF NOT EXISTS sailings (
    route     text REFERENCES routes ON DELETE CASCADE,
    sailing   text,
    timetable json NOT NULL,
    PRIMARY KEY (route, sailing)
);

-- A customer's text may have a NUL, which text and jsonb would refuse. That would stop the feed for good.
CREATE TABLE IF NOT EXISTS bookings (
    route    text REFERENCES routes ON DELETE CASCADE,
    sailing  text,
    booking  text,
    customer bytea NOT NULL,
    latest   json NOT NULL,
    -- The states that the feed has given since the route's last reset. A repeated change would show here.
    history  text[] NOT NULL,
    PRIMARY KEY (route, sailing, booking)
);

CREATE INDEX IF NOT EXISTS bookings_by_customer ON bookings (customer);
